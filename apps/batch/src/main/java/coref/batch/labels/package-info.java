/** The tables that analysts fill in: answers to questions, and labels to evaluate by. */
package coref.batch.labels;
