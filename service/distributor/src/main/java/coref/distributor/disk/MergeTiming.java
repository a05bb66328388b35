package coref.distributor.disk;

import coref.store.compaction.CompactionLimits;
import coref.store.snapshot.Manifest;
import coref.store.worker.WriteSegmentsStage;

/**
 * When an epoch's merges of old segments are made. A day puts them off, and short epochs without
 * mentions make them once the service is idle. See journal/merges-between-days.md.
 */
public enum MergeTiming {
  /** The epoch merges in proportion to what it writes, and on nearly full disks all that it can. */
  ORDINARY,

  /** Mentions wait for it, so it merges only in proportion. */
  HURRIED,

  /** It is a day's, and merges only what cannot wait. */
  DEFERRED,

  /** It has no mentions, and makes some of the merges that are owed. */
  CATCHING_UP;

  public CompactionLimits adapt(CompactionLimits limits) {
    return switch (this) {
      case ORDINARY -> limits;
      case HURRIED -> limits.inProportion();
      case DEFERRED -> limits.forDay();
      case CATCHING_UP -> limits.betweenDays();
    };
  }

  /** Whether merges may be owed after such an epoch: it is a day, or has added an old segment. */
  boolean leavesMerges(boolean owedBefore, Manifest built) {
    long bytesPerShard = built.report().bytesWritten() / built.sharding().shards();
    return this == CATCHING_UP
        ? hasMerged(built)
        : owedBefore || this == DEFERRED || bytesPerShard >= CompactionLimits.DEFAULT.youngBytes();
  }

  /** An epoch that only merges writes a few rows too, which are no reason for another. */
  boolean mayLeaveGarbage(Manifest built) {
    return this == CATCHING_UP ? hasMerged(built) : built.report().bytesWritten() > 0;
  }

  /** Whether the epoch has merged any old segments. */
  public static boolean hasMerged(Manifest built) {
    return built.report().totals().getOrDefault(WriteSegmentsStage.COMPACTED_BYTES, 0L) > 0;
  }
}
