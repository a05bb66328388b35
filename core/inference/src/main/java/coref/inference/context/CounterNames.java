package coref.inference.context;

import coref.dataflow.Counters;
import coref.inference.moves.WorkCounter;

/** The names of the counters that stages report. */
public final class CounterNames {
  /** Mentions whose id is new. */
  public static final String ADDED = "added";

  public static final String REVISED = "revised";

  /** Ids that are erased for the first time. */
  public static final String ERASED = "erased";

  /** Mentions that a withdrawal takes out of the snapshot. */
  public static final String WITHDRAWN = "withdrawn";

  /** Bodies that were put in a withdrawal's row, whether or not a snapshot has had them. */
  public static final String WITHHELD = "withheld";

  /** Ids that were erased earlier, and for which a body or a decision came since. */
  public static final String RESENT_ERASED = "resent_erased";

  public static final String CONFLICTS = "conflicts";

  /** The change in the number of entities. */
  public static final String ENTITIES = "entities";

  /** The change in the score. */
  public static final String GAIN = "gain";

  public static final String PROPOSALS = "proposals";
  public static final String ACCEPTED = "accepted";
  public static final String WORK = "work";

  /** Pairs of entities that share a key, once for each key. */
  public static final String PAIRS = "pairs";

  /** Pairs that were scored. */
  public static final String SCORED_PAIRS = "offers";

  /** Pairs with something to gain. */
  public static final String EDGES = "edges";

  /** Mentions whose entity was sent to another shard for a round. */
  public static final String MOVED_MENTIONS = "moved_mentions";

  /** Collapsed mentions that were marked to be sampled again, one by one. */
  public static final String EXPANDED = "unsealed";

  /** Of those, how many the pass that marked them has sampled again itself. */
  public static final String EXPANDED_AT_ONCE = "expanded_at_once";

  /** How many times the pass has done so. */
  public static final String EXPANSIONS = "expansions";

  /** Collapsed mentions that the pass has put in the queue of large expansions, or left in it. */
  public static final String QUEUED = "queued_for_expansion";

  /** The shards on which it has released or dropped what earlier passes had queued. */
  public static final String QUEUES_TAKEN = "expansion_queues_taken";

  /**
   * Candidate pairs that were not scored, since the merged entity would exceed the limit in bytes.
   */
  public static final String OVERSIZED_PAIRS = "oversized_offers";

  /** Entities whose rows have grown so large that they call for a refit. */
  public static final String OUTGROWN = "outgrown";

  /** Mentions that the next epoch moves, as a step in the merge of two large entities. */
  public static final String TRANSFERRING = "transferring";

  /** Of those that the last epoch marked so: how many have moved. */
  public static final String TRANSFERRED = "transferred";

  /** The change in the number of mentions of companies. */
  public static final String COMPANIES = "companies";

  /** The mentions in large entities that have a scored edge which the round did not follow. */
  public static final String LARGE_WAITING = "large_waiting";

  public static final String UNSETTLED = "restless";

  /** Entities whose probes wait for the next epoch, but are not worth an epoch of their own. */
  public static final String POSTPONED = "postponed";

  /** The passes that have followed a feed's short plan. */
  public static final String SHORT_PASSES = "short_passes";

  /** The shards that have taken up only some of the probes that earlier epochs have left. */
  public static final String SHARDS_WITH_OLD_PROBES = "shards_with_old_probes";

  /** Entities that a round has changed, and that have yet to look for candidates. */
  public static final String PROBING = "probing";

  public static final String PAGES_MOVED = "pages_moved";

  private CounterNames() {}

  public static void add(WorkCounter work, Counters counters) {
    counters.add(PROPOSALS, work.proposals());
    counters.add(ACCEPTED, work.accepted());
    counters.add(WORK, work.work());
  }
}
