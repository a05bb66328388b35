/**
 * Screens or reconciles the rows of a list against a snapshot, and stores nothing. Both get their
 * candidates from {@link CandidateFinder}, and cut them to a {@link Shortlist}.
 */
package coref.query.screening;
