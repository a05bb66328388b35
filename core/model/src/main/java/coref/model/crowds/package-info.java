/**
 * What the factors need to keep a crowd of strangers out of one entity: evidence that is not
 * independent, or is commoner than the fit's sample showed, counts for less. See docs/model.md.
 */
package coref.model.crowds;
