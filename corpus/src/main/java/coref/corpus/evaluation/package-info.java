/** How close an assignment is to the truth. */
package coref.corpus.evaluation;
