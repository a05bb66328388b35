/**
 * The rounds of the distributed search, which {@link Rounds} repeats until the {@link StoppingRule}
 * says that they no longer pay. Each round has five stages, with a shuffle after each:
 *
 * <ol>
 *   <li>{@link BlockingStage} updates the blocking index, and pairs the entities that share a key.
 *   <li>{@link SelectCandidatesStage} sends a copy of each entity to its best few candidates.
 *   <li>{@link ScoreCandidatesStage} computes what the two would gain, from their summaries.
 *   <li>{@link coref.inference.superentities.FormSuperEntitiesStage} forms super-entities along the
 *       best edges.
 *   <li>{@link SampleSuperEntitiesStage} samples each super-entity on one worker.
 * </ol>
 */
package coref.inference.stages.rounds;
