/** How sure an answer is, from the exact gains of the moves that the search has not made. */
package coref.inference.confidence;
