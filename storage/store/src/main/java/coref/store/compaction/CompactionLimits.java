package coref.store.compaction;

import java.io.Serializable;

/**
 * How much the {@link Compactor} may merge in an epoch, and how much garbage it tolerates.
 *
 * @param youngBytes the size from which a segment is old
 * @param fileBytes the size beyond which a segment is divided, if it spans several slices
 * @param ratio a layer is merged once those above it are so many, and this many times its size
 * @param maxGarbage the share of the old segments' bytes that is of no use when full merges get
 *     half of their budget. They begin at half of that
 * @param freeBytes the most that merges may write, on average
 * @param minBudget the budget of merges however small the delta. On nearly full disks, all the
 *     space
 */
public record CompactionLimits(
    long youngBytes,
    long fileBytes,
    double ratio,
    double maxGarbage,
    long freeBytes,
    long minBudget)
    implements Serializable {
  /**
   * Disks are low on space if their free space is less than this share of what the snapshot takes.
   */
  public static final double LOW_SPACE_RATIO = 0.15;

  /** From this share on, more free space is no reason to tolerate more garbage. */
  public static final double AMPLE_SPACE_RATIO = 2.0 / 3;

  private static final int IDLE_BUDGET_FILES = 3;

  /** The default limits suit so many shards on one core. */
  private static final int USUAL_SHARDS_PER_CORE = 4;

  /** A day's epoch lets a tier grow to so many times its usual number of layers. */
  static final int DAY_RATIO_FACTOR = 2;

  /** Its limit to garbage on nearly full disks, so that none of its merges frees under a fifth. */
  private static final double DAY_GARBAGE = 0.45;

  /** Days in a row tolerate this share of the usual garbage, since they never catch up. */
  private static final double PACED_GARBAGE_SHARE = 1.0 / 3;

  public static final CompactionLimits DEFAULT = new CompactionLimits(2 << 20, 8 << 20, 12, 0.6);

  /** With ample room. */
  public CompactionLimits(long youngBytes, long fileBytes, double ratio, double mostGarbage) {
    this(youngBytes, fileBytes, ratio, mostGarbage, Long.MAX_VALUE, 0);
  }

  /**
   * The fuller the disks, the less garbage is tolerated, down to a quarter of the usual.
   *
   * @param slack the free space on the disks, as a share of what the snapshot takes
   */
  public CompactionLimits within(long room, double slack) {
    double garbage = maxGarbage * Math.max(0.25, Math.min(1, slack / AMPLE_SPACE_RATIO));
    return new CompactionLimits(
        Math.min(youngBytes, room),
        fileBytes,
        ratio,
        garbage,
        room,
        slack < LOW_SPACE_RATIO ? room : 0);
  }

  /**
   * With more shards to a core, each has less of a day. That must not pass for a small epoch's
   * writes, which the next epochs would write again.
   *
   * @param cores 0 if they are not known
   */
  public CompactionLimits forShards(int shards, int cores) {
    double share = cores == 0 ? 1 : USUAL_SHARDS_PER_CORE * cores / (double) shards;
    long young = (long) (youngBytes * Math.max(0.25, Math.min(1, share)));
    return new CompactionLimits(young, fileBytes, ratio, maxGarbage, freeBytes, minBudget);
  }

  /** For an epoch that no mention waits for: it makes merges that a later one would have to. */
  public CompactionLimits forIdleEpoch() {
    return withMinBudget(IDLE_BUDGET_FILES * fileBytes);
  }

  /**
   * For a day's epoch, which leaves its merges to those {@linkplain #betweenDays between the days}.
   * It merges only a very deep stack, or much garbage on nearly full disks.
   */
  public CompactionLimits forDay() {
    double garbage = minBudget > 0 ? DAY_GARBAGE : Double.POSITIVE_INFINITY;
    return new CompactionLimits(
        youngBytes, fileBytes, DAY_RATIO_FACTOR * ratio, garbage, freeBytes, 0);
  }

  /** For one of many days without a pause, which cannot leave its merges to any later time. */
  public CompactionLimits forDayInARow() {
    return new CompactionLimits(
        youngBytes,
        fileBytes,
        DAY_RATIO_FACTOR * ratio,
        maxGarbage * PACED_GARBAGE_SHARE,
        freeBytes,
        0);
  }

  /** For an epoch that merges only in proportion to what it writes, even on nearly full disks. */
  public CompactionLimits inProportion() {
    return new CompactionLimits(youngBytes, fileBytes, ratio, maxGarbage, freeBytes, 0);
  }

  /** For an epoch that is only there to merge. It takes little room, which a day may need. */
  public CompactionLimits betweenDays() {
    return withMinBudget(fileBytes);
  }

  private CompactionLimits withMinBudget(long budget) {
    return new CompactionLimits(
        youngBytes, fileBytes, ratio, maxGarbage, freeBytes, Math.max(minBudget, budget));
  }

  /** For a writer that has not measured the disks: half of the usual garbage is tolerated. */
  public CompactionLimits withUnknownFreeSpace() {
    return within(Long.MAX_VALUE, AMPLE_SPACE_RATIO / 2);
  }
}
