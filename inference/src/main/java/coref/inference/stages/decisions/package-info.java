/**
 * Analysts' decisions, as must-link and cannot-link constraints. A {@link DecisionEvent} comes
 * through the log, the {@link DecisionStore} keeps each decision's {@link DecisionState}, and those
 * in force become a factor in the summaries of their mentions.
 *
 * <p>The search is not trusted to find its way to a decision. So an epoch takes the mentions
 * concerned out of their entities, and starts them in groups that obey it; no move may break a
 * constraint. The stages are {@link SendDecisionsStage}, {@link StoreDecisionsStage}, {@link
 * LocateMentionsStage}, {@link ResolveConstraintsStage}, {@link ExtractConstrainedStage} and {@link
 * RegroupConstrainedStage}. Where decisions on entities are concerned, {@link FindBoundStage},
 * {@link SendHoldersStage} and {@link GatherBoundStage} move their mentions by the class. {@link
 * ConstraintResolver} alone says which mentions belong together.
 */
package coref.inference.stages.decisions;
