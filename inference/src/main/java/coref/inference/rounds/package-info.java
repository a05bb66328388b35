/**
 * An epoch of distributed inference, as stages. {@link coref.inference.rounds.Distributor} runs
 * them in this order:
 *
 * <pre>
 * Read      the source's mentions go to the shards of their ids
 * Admit     repeats are dropped, revisions and conflicts settled, the text stored
 * Dispatch  they are summarized, and probe the key index for old entities
 * Probe, Offer, Score  as in a round, but with the mentions as visitors
 * Route     each goes to the entity that it would gain most by joining, or to a home chosen by name
 * Gather    they are attached to those entities, or sampled into new ones
 * Probe     the key index takes changed entities' keys, and pairs those that share one  &lt;-+
 * Offer     the smaller of a pair sends a copy of itself to the larger                    |
 * Score     the edge between them is scored from their summaries                          | a round
 * Place     super-entities form along the best edges, and travel to their owners          |
 * Own       each owner samples its super-entities                                       --+
 * Finish    what is left over is kept for the next epoch
 * </pre>
 *
 * <p>In an epoch that doubles the corpus, Dispatch sends the mentions straight to Gather.
 *
 * <p>An entity's home is the shard of its id. It leaves only for a round, and its owner sends the
 * outcome back.
 */
package coref.inference.rounds;
