package coref.distributor.maintenance;

import coref.inference.context.CounterNames;
import coref.inference.pass.PassKind;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.store.snapshot.Manifest;

/**
 * Decides which of a feed's epochs follow the {@linkplain PassKind.Feed short plan}. Their
 * snapshots are not settled, so after a few of them an ordinary epoch searches to the end. See
 * journal/short-epochs.md.
 */
public final class ShortEpochSchedule {
  static final int MAX_IN_A_ROW = 3;

  /** For each shard. A larger epoch spends its time on tasks, and not at barriers. */
  static final int MAX_MENTIONS = 500;

  /** Attaching places few mentions unless the corpus has many times as many. */
  private static final int MIN_CORPUS_FACTOR = 10;

  private long lastShortEpoch = -1;
  private int inARow;

  /**
   * Whether the epoch after this snapshot is to be short. Ask only if its mentions were waiting
   * already when that snapshot was published: a lone request is settled soonest by one epoch.
   */
  public boolean takeIfDue(Manifest base, long mentions) {
    boolean continues = base.epoch() == lastShortEpoch && !base.resolution().settled();
    if (!isSmall(mentions, base)
        || base.resolution().refit() != null
        || (continues ? inARow == MAX_IN_A_ROW : !mayBegin(base))) {
      return false;
    }
    inARow = continues ? inARow + 1 : 1;
    lastShortEpoch = base.epoch() + 1;
    return true;
  }

  /**
   * The epoch that ends a series takes up every stored probe. So a series waits until those that a
   * day has left are done, which ordinary epochs take up a few at a time.
   */
  private static boolean mayBegin(Manifest base) {
    return base.resolution().settled()
        && isSmall(total(base, ReadMentionsStage.READ), base)
        && total(base, CounterNames.SHARDS_WITH_OLD_PROBES) == 0;
  }

  private static boolean isSmall(long mentions, Manifest base) {
    return mentions > 0
        && mentions <= (long) MAX_MENTIONS * base.sharding().shards()
        && mentions * MIN_CORPUS_FACTOR <= base.resolution().mentions();
  }

  private static long total(Manifest snapshot, String counter) {
    return snapshot.report().totals().getOrDefault(counter, 0L);
  }
}
