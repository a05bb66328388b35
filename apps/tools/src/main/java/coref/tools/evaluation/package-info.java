/**
 * Measures how close an assignment is to the truth, by pairwise and B-cubed precision and recall.
 * {@link SearchLossMeter} tells the recall that the search lost from that which the model lost.
 */
package coref.tools.evaluation;
