/** Tells the correction of a mention from a stranger under the same id. */
package coref.model.corrections;
