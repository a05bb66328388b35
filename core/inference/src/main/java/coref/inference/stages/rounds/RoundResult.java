package coref.inference.stages.rounds;

import coref.dataflow.Counters;
import coref.inference.context.CounterNames;

/**
 * What the stages of one round have returned, summed over the shards. The first sampling counts as
 * a round, and so does an expansion.
 *
 * @param edges the scored pairs that have something to gain
 * @param gain the change in the score
 * @param probing the changed entities that have yet to look for candidates
 * @param largeWaiting the mentions in large entities that have an edge which was not followed
 * @param pagesMoved the pages of mentions that have changed their entity
 * @param isExpansion whether it has sampled the mentions that were marked for expansion
 */
record RoundResult(
    long edges, long gain, long probing, long largeWaiting, long pagesMoved, boolean isExpansion) {
  static RoundResult of(Counters round) {
    return new RoundResult(
        round.get(CounterNames.EDGES),
        round.get(CounterNames.GAIN),
        round.get(CounterNames.PROBING),
        round.get(CounterNames.LARGE_WAITING),
        round.get(CounterNames.PAGES_MOVED),
        round.get(CounterNames.EXPANDED_AT_ONCE) > 0);
  }
}
