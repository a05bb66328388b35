/**
 * Analysts' decisions, as must-link and cannot-link constraints. A {@link DecisionEvent} comes
 * through the log, the {@link DecisionStore} keeps each decision's {@link DecisionState}, and those
 * in force become a factor in the summaries of their mentions. {@link SendDecisionsStage} and
 * {@link StoreDecisionsStage} store them, and the package {@code constraints} makes the entities
 * obey them.
 */
package coref.inference.stages.decisions;
