/**
 * The second phase of an epoch, which gives each new mention an entity. {@link
 * SummarizeMentionsStage} summarizes it, the first three stages of a round find and score its
 * candidates, and {@link RouteMentionsStage} sends it to the best of them or else to the shard of
 * its name. There {@link InitialClusteringStage} attaches it, or samples it into a new entity.
 *
 * <p>An epoch that doubles the corpus looks for no candidates, and sends all mentions by name.
 */
package coref.inference.stages.attach;
