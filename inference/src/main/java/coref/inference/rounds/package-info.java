/**
 * An epoch of distributed inference, as stages. {@link coref.inference.rounds.Distributor} runs
 * them in this order:
 *
 * <pre>
 * Read      the source's mentions go to the shards of their ids
 * Admit     repeats are dropped, revisions and conflicts settled, the text stored
 * Dispatch  their summaries go to a home chosen by name
 * Gather    each name's mentions are sampled into entities
 * Probe     the key index takes changed entities' keys, and pairs those that share one  &lt;-+
 * Offer     the smaller of a pair sends a copy of itself to the larger                    |
 * Score     the edge between them is scored from their summaries                          | a round
 * Place     super-entities form along the best edges, and travel to their owners          |
 * Own       each owner samples its super-entities                                       --+
 * Finish    what is left over is kept for the next epoch
 * </pre>
 *
 * <p>An entity's home is the shard of its id. It leaves only for a round, and its owner sends the
 * outcome back.
 */
package coref.inference.rounds;
