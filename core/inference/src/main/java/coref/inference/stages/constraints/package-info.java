/**
 * Makes the entities obey the decisions. The search is not trusted to find its way to that. So an
 * epoch starts the mentions concerned in groups that obey them, and no move may break a constraint.
 *
 * <p>{@link FindBoundStage} and {@link LocateMentionsStage} find the mentions, and {@link
 * ConstraintResolver} alone says which belong together. A {@link RegroupPlan} then gives single
 * mentions their constraints and a new start, and a {@link GatherPlan} puts each group into one
 * entity. {@link ConstraintStages} runs the stages, and journal/one-solver.md has the reasons.
 */
package coref.inference.stages.constraints;
