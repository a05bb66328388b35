/** The generator and the evaluation. */
package coref.corpus;
