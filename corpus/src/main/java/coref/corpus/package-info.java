/**
 * A made-up register with planted truth, and the evaluation. Start at {@link coref.corpus.Corpus};
 * {@code world} says who exists, and {@code filings} how they are written down.
 */
package coref.corpus;
