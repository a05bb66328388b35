/**
 * Analysts' decisions, as must-link and cannot-link constraints. A {@link Ruling} comes through the
 * log, the {@link Docket} keeps each decision's {@link Verdict}, and those in force become a factor
 * in the summaries of their mentions.
 *
 * <p>The search is not trusted to find its way to a decision. So an epoch takes the mentions
 * concerned out of their entities, and starts them in groups that obey it; no move that breaks a
 * constraint gains. The stages are {@link Submit}, {@link Hear}, {@link Locate}, {@link Rule},
 * {@link Lift} and {@link Regroup}.
 */
package coref.inference.stages.decisions;
