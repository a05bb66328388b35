/**
 * Generates a synthetic register whose true entities are known, for tests and benchmarks. Begin at
 * {@link SyntheticCorpus}; {@code world} says who exists, and {@code filings} how they are written
 * down.
 */
package coref.tools.corpus;
