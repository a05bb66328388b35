/**
 * Counts the mentions of each source, in an entity and in all. See journal/sources-in-answers.md.
 */
package coref.query.sources;
