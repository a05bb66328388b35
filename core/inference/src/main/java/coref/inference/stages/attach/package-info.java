/**
 * The second phase of an epoch, which gives each new mention an entity. {@link
 * SummarizeMentionsStage} summarizes it, {@link LookUpKeysStage} finds its candidates, and {@link
 * RouteMentionsStage} sends it to the one that stands out or else to the shard of its name. There
 * {@link InitialClusteringStage} attaches it, or samples it into a new entity.
 *
 * <p>An epoch that doubles the corpus looks for no candidates, and sends all mentions by name.
 */
package coref.inference.stages.attach;
