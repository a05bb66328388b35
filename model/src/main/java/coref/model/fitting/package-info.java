/** Estimates the weights from a sample and a guess at its entities. There are no labels. */
package coref.model.fitting;
