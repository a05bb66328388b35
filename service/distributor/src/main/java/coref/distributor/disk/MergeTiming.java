package coref.distributor.disk;

import coref.store.compaction.CompactionLimits;
import coref.store.snapshot.Manifest;
import coref.store.worker.WriteSegmentsStage;

/**
 * When an epoch's merges of old segments are made. A day puts them off, and short epochs without
 * mentions make them once the service is idle. If it never is, a feed's epochs or the days take
 * them on. See journal/merges-between-days.md and journal/days-in-a-row.md.
 */
public enum MergeTiming {
  /** The epoch merges in proportion to what it writes, and on nearly full disks all that it can. */
  ORDINARY,

  /** Mentions wait for it, so it merges only in proportion. */
  HURRIED,

  /** It is a day's, and merges only what cannot wait. */
  DEFERRED,

  /** It is one of many days in a row, and merges about as much as a day leaves to be merged. */
  PACED,

  /**
   * It is a feed's, and makes some of the merges that are owed, since the service is never idle.
   */
  BESIDE_FEED,

  /** It has no mentions, and makes some of the merges that are owed. */
  CATCHING_UP;

  public CompactionLimits adapt(CompactionLimits limits) {
    return switch (this) {
      case ORDINARY -> limits;
      case HURRIED -> limits.inProportion();
      case DEFERRED -> limits.forDay();
      case PACED -> limits.forDayInARow();
      case BESIDE_FEED -> limits.inProportion().betweenDays();
      case CATCHING_UP -> limits.betweenDays();
    };
  }

  /** Whether merges may be owed after such an epoch: it is a day, or has added an old segment. */
  boolean leavesMerges(boolean owedBefore, Manifest built) {
    return catchesUp() ? hasMerged(built) : owedBefore || isOfDay() || isLarge(built);
  }

  boolean catchesUp() {
    return this == CATCHING_UP || this == BESIDE_FEED;
  }

  boolean isOfDay() {
    return this == DEFERRED || this == PACED;
  }

  static boolean isLarge(Manifest built) {
    long bytesPerShard = built.report().bytesWritten() / built.sharding().shards();
    return bytesPerShard >= CompactionLimits.DEFAULT.youngBytes();
  }

  /** An epoch that only merges writes a few rows too, which are no reason for another. */
  boolean mayLeaveGarbage(Manifest built) {
    return catchesUp() ? hasMerged(built) : built.report().bytesWritten() > 0;
  }

  /** Whether the epoch has merged any old segments. */
  public static boolean hasMerged(Manifest built) {
    return built.report().totals().getOrDefault(WriteSegmentsStage.COMPACTED_BYTES, 0L) > 0;
  }
}
