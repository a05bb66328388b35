package coref.distributor.disk;

import coref.dataflow.Workers;
import coref.inference.context.RefitDiskSpace;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.store.BlobStore;
import coref.store.BorrowedReserve;
import coref.store.DiskReserve;
import coref.store.RebuildReserve;
import coref.store.Redundancy;
import coref.store.compaction.CompactionLimits;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.SegmentStacks;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the free disk space, so that epochs keep coming however little there is.
 *
 * <p>Acknowledged mentions come first, and gateways acknowledge only {@linkplain
 * DiskReserve#mentionsThatFit as many as fit}. A refit may take half of what is left, since the
 * other half is for the mentions that arrive meanwhile. Compaction gets the rest, and frees it
 * again. The sizes are estimates, so each failed attempt halves the allowance, and the next one
 * leaves the refit out. One that has begun rescoring still has each epoch's changes written twice,
 * so it is given up if that attempt has no room either.
 */
public final class DiskBudget {
  private static final Logger LOG = LoggerFactory.getLogger(DiskBudget.class);

  /** The time from a publication until what it replaced has been deleted from the disks. */
  public static final Duration GC_DELAY = GarbageCollector.FULL_RETENTION.plusSeconds(20);

  /** It leaves an epoch without mentions the first chance. */
  private static final Duration FEED_MERGE_INTERVAL = GC_DELAY.plusSeconds(25);

  /** With a smaller {@link Allowance#freeRatio}, even mentions wait for merges that make room. */
  public static final double CRITICAL_SPACE_RATIO = 0.05;

  /** A refit that has had no space for so long is given up, which frees its tables. */
  public static final Duration REFIT_SPACE_TIMEOUT = Duration.ofMinutes(3);

  /**
   * So is one whose fit or slice has failed so often in a row. A bug or a lack of memory counts
   * twice.
   */
  private static final int MAX_FAILED_SLICES = 10;

  /** The attempt that may have taken a slice, and one that has not. */
  private static final int MAX_FAILURES_WITHOUT_ROOM = 2;

  /**
   * A mention's messages, and three copies of what it writes. Gateways allow for more, so that
   * compaction has space under the heaviest ingest.
   */
  private static final long BYTES_PER_MENTION = 7 << 10;

  /** For each mention of a refit's slice: its messages, and the copies of its new rows. */
  private static final long SLICE_BYTES_PER_MENTION = 2 << 10;

  /** Merges leave the room for so large a share of new mentions. */
  private static final double DAY_SHARE = 0.04;

  /** A node that has space for fewer may be refusing every request. */
  private static final long FEW_MENTIONS = 50_000;

  /** For each byte of the generation in use, before a refit may begin. */
  private static final double REFIT_SPACE_FACTOR = 1.5;

  /**
   * What an epoch may do besides taking its mentions in.
   *
   * @param mergedBytes how much compaction may write for each shard, in one copy
   * @param freeRatio the space on the disks beyond the reserve, as a share of what the snapshot
   *     takes; 0 while a refit waits for more
   */
  public record Allowance(RefitDiskSpace refit, long mergedBytes, double freeRatio) {
    /** A refit that is to be given up still is. */
    public Allowance withRefitPaused() {
      return refit == RefitDiskSpace.ENOUGH
          ? new Allowance(RefitDiskSpace.NOT_YET, mergedBytes, freeRatio)
          : this;
    }
  }

  private final Redundancy copies;
  private final boolean keepsReserve;
  private final LongSupplier clock;
  private final BorrowedReserve borrowed;
  private Long noSpaceSince;
  private long builtAt;

  /** When the last epoch was built that is more than a feed's. */
  private long largeEpochAt;

  /** The days that have put their merges off, less the epochs that have made up for one. */
  private int owedDays;

  private int failures;
  private int failuresWithoutRoom;
  private int failedSlices;
  private boolean refitFits = true;
  private boolean needsCompaction;
  private boolean owesMerges;
  private boolean hasTriedMerges;
  private long unmergedRevisions;

  /**
   * @param copies on how many disks each family is kept at present
   * @param keepsReserve whether ingest stops at the {@link RebuildReserve}
   * @param ownRoom that of this node. A cluster that is full sends its new distributor no mentions
   * @param clock monotonic, in nanoseconds
   */
  public DiskBudget(Redundancy copies, boolean keepsReserve, long ownRoom, LongSupplier clock) {
    this.keepsReserve = keepsReserve;
    this.copies = copies;
    this.clock = clock;
    this.borrowed = new BorrowedReserve(clock);
    needsCompaction = DiskReserve.mentionsThatFit(ownRoom) < FEW_MENTIONS;
    builtAt = clock.getAsLong();
    largeEpochAt = builtAt;
  }

  /**
   * Call it once for each pass of an attempt.
   *
   * @param room for each shard, as the pass began
   */
  public Allowance allocate(long room, Manifest base, long mentions) {
    int shards = base.sharding().shards();
    long spare = Math.max(0, room - mentions * BYTES_PER_MENTION / shards);
    RefitProgress refit = base.resolution().refit();
    long slice =
        isUnderWay(refit)
            ? base.resolution().mentions() / shards / refit.slice().of() * SLICE_BYTES_PER_MENTION
            : 0;
    double wanted =
        isUnderWay(refit)
            ? 2.0 * slice
            : REFIT_SPACE_FACTOR * onDisk(base, TableFamily::isGeneration, copies);
    refitFits = wanted <= spare;
    boolean lacksRoom = refit != null && refit.needsDiskSpace() && wanted > room;
    if (lacksRoom && (isUnderWay(refit) || missingForRefit(room, base, copies) <= 0)) {
      copies.borrowSpareCopies();
    }
    RefitDiskSpace diskSpace = decideRefit(refit, wanted <= room);
    long left = spare - (diskSpace == RefitDiskSpace.ENOUGH ? slice : 0);
    long reserve = keepsReserve ? RebuildReserve.freeOnEachDisk(base, copies, shards) : 0;
    // Files that are about to be deleted are no reason to merge in a hurry.
    long owed = keepsReserve ? borrowed.freeOnEachDisk(base, copies, shards) : 0;
    double freeRatio = Math.max(1, room - owed) / (onDisk(base, family -> true, copies) + 1);
    // While mentions are refused, an idle epoch may borrow the whole reserve.
    boolean digsOut = mentions == 0 && freeRatio < CRITICAL_SPACE_RATIO;
    long wholeReserve = keepsReserve ? RebuildReserve.onEachDisk(base, mostCopies(), shards) : 0;
    if (wholeReserve > 0 && !digsOut) {
      // What merges replace stays for a minute, and a day that came meanwhile would be refused.
      long day = roomForDay(base);
      left =
          Math.max(
              left - reserve - day,
              Math.min(left, (long) (BorrowedReserve.MAX_SHARE * wholeReserve)));
    }
    // Garbage that was tolerated while the disks had space must not keep a refit from running.
    boolean refitWaits = diskSpace == RefitDiskSpace.NOT_YET && noSpaceSince != null;
    return new Allowance(
        diskSpace,
        (left >> Math.min(failures, Long.SIZE - 1)) / mostCopies(),
        refitWaits ? 0 : freeRatio);
  }

  /** For each shard. */
  private static long roomForDay(Manifest base) {
    long mentions = (long) (DAY_SHARE * base.resolution().mentions());
    return mentions * BYTES_PER_MENTION / base.sharding().shards();
  }

  /** The room for each shard below which the gateways would refuse a part of a day. */
  public static long roomToAdmitDay(Manifest base, BlobStore blobs) {
    return roomForDay(base)
        + (blobs.keepsRebuildReserve()
            ? RebuildReserve.freeOnEachDisk(base, blobs, base.sharding().shards())
            : 0);
  }

  /** A refit that would fit without the epoch's mentions waits for as long as they keep coming. */
  private RefitDiskSpace decideRefit(RefitProgress refit, boolean fitsAlone) {
    long now = clock.getAsLong();
    boolean waits = !fitsAlone && refit != null && refit.needsDiskSpace();
    noSpaceSince = waits ? Objects.requireNonNullElse(noSpaceSince, now) : null;
    boolean rescoring = refit != null && refit.phase() == RefitPhase.RESCORING;
    boolean hopeless =
        (noSpaceSince != null && hasPassed(REFIT_SPACE_TIMEOUT, noSpaceSince))
            || (rescoring && failuresWithoutRoom >= MAX_FAILURES_WITHOUT_ROOM);
    if (!hopeless && failedSlices < MAX_FAILED_SLICES) {
      return refitFits && failures == 0 ? RefitDiskSpace.ENOUGH : RefitDiskSpace.NOT_YET;
    }
    if (refit != null && refit.needsDiskSpace()) {
      LOG.warn(
          "The refit is given up: {}",
          hopeless ? "the disks have no room for it. Add nodes or disk" : "its epochs fail");
    }
    return RefitDiskSpace.NONE;
  }

  private static boolean isUnderWay(RefitProgress refit) {
    return refit != null
        && (refit.phase() == RefitPhase.RESCORING || refit.phase() == RefitPhase.REVIEWING);
  }

  public FreeSpaceMeasuringWorkers measuring(Workers workers) {
    return new FreeSpaceMeasuringWorkers(workers, mostCopies());
  }

  private int mostCopies() {
    return copies.copiesOf(TableFamily.RECORD);
  }

  public static long freeBytesForEachShard(Workers workers, int replicationFactor) {
    FreeSpaceMeasuringWorkers measuring = new FreeSpaceMeasuringWorkers(workers, replicationFactor);
    return measuring.forEachShard(measuring);
  }

  /** Twice what the copies take, since a few shards are not spread over all disks. */
  public static long roomForCopy(long bytes, int replicationFactor) {
    return 2 * bytes * replicationFactor;
  }

  /** Fails unless a refit could begin with so much room for each shard. */
  public static void requireRoomForRefit(long room, Manifest snapshot, Redundancy copies)
      throws IOException {
    long missing = missingForRefit(room, snapshot, copies);
    if (missing > 0) {
      throw new IOException(
          "A purge needs %d MiB of free disk for each shard, and there are %d. Add nodes or disk."
              .formatted((room + missing) >> 20, room >> 20));
    }
  }

  /** The room that a shard would lack to begin a refit, even without the spare copies. */
  private static long missingForRefit(long room, Manifest snapshot, Redundancy copies) {
    Redundancy fewest = family -> copies.copiesOf(family) - copies.spareCopies();
    long needed = (long) (REFIT_SPACE_FACTOR * onDisk(snapshot, TableFamily::isGeneration, fewest));
    long freed = RebuildReserve.inSpareCopies(snapshot, copies) / snapshot.sharding().shards();
    return needed - room - freed;
  }

  /** What all replicas of an average shard take. A file that several shards share counts once. */
  private static double onDisk(
      Manifest snapshot, Predicate<TableFamily> families, Redundancy copies) {
    SegmentStacks stacks = snapshot.stacks();
    long bytes =
        Stream.of(TableFamily.values())
            .filter(families)
            .mapToLong(it -> copies.copiesOf(it) * stacks.bytes(it))
            .sum();
    return (double) bytes / stacks.shards();
  }

  /**
   * The attempt from this snapshot has failed.
   *
   * @param ofCode false if a machine may be at fault
   * @param ofSpace whether the error says that a disk is full, which in a cluster it seldom does
   */
  public void failed(Manifest base, boolean ofCode, boolean ofSpace) {
    failuresWithoutRoom += ofSpace || (!ofCode && !refitFits) ? 1 : 0;
    RefitProgress refit = base.resolution().refit();
    boolean fitting = refit != null && refit.phase() == RefitPhase.FITTING;
    if (failures++ == 0 && refitFits && (fitting || isUnderWay(refit))) {
      failedSlices += ofCode ? 2 : 1;
    }
  }

  /** The attempt has succeeded. */
  public void built(Allowance allowance, MergeTiming merging, Manifest next) {
    borrowed.note(next);
    failures = 0;
    failuresWithoutRoom = 0;
    failedSlices = allowance.refit == RefitDiskSpace.NOT_YET ? failedSlices : 0;
    needsCompaction =
        allowance.freeRatio < CompactionLimits.LOW_SPACE_RATIO && merging.mayLeaveGarbage(next);
    owesMerges = merging.leavesMerges(owesMerges, next);
    hasTriedMerges |= merging.catchesUp();
    unmergedRevisions = owesMerges ? unmergedRevisions : 0;
    owedDays += merging == MergeTiming.DEFERRED ? 1 : merging.catchesUp() ? -1 : 0;
    owedDays = owesMerges ? Math.max(0, owedDays) : 0;
    builtAt = clock.getAsLong();
    if (merging.catchesUp() || merging.isOfDay() || MergeTiming.isLarge(next)) {
      largeEpochAt = builtAt;
    }
  }

  /**
   * Whether an epoch without mentions would advance the search now. When room is short, it has to
   * wait for the collector.
   */
  public boolean hasBackgroundWork(Manifest base) {
    boolean collected = hasPassed(GC_DELAY, builtAt);
    RefitProgress refit = base.resolution().refit();
    boolean needsRoom = refit != null && refit.needsDiskSpace();
    return !base.resolution().settled() && (noSpaceSince == null || !needsRoom || collected);
  }

  /**
   * Whether an epoch should be built only to merge: for room, or because a day has put that off.
   * What an earlier distributor put off is not recorded, so one such epoch is tried on any snapshot
   * that is large enough to have old segments. It is published only if it has merged some.
   */
  public boolean isCompactionDue(Manifest base) {
    return wantsMerges(base) && hasPassed(GC_DELAY, largeEpochAt);
  }

  /** Whether a feed has kept such an epoch out for so long that its own has to do the merges. */
  public boolean isCompactionOverdue(Manifest base) {
    return failures == 0
        && base.resolution().refit() == null
        && base.erasures().purge() == null
        && wantsMerges(base)
        && hasPassed(FEED_MERGE_INTERVAL, largeEpochAt);
  }

  private boolean wantsMerges(Manifest base) {
    boolean inherited =
        !hasTriedMerges
            && onDisk(base, family -> true, family -> 1) >= CompactionLimits.DEFAULT.youngBytes();
    return needsCompaction || owesMerges || inherited;
  }

  /**
   * Whether a day has to merge, since days leave no time between them. The fuller the disks, the
   * fewer days may put that off: merges take room for some days before they free any.
   */
  public boolean pacesMerges(Allowance allowance) {
    return allowance.freeRatio
        < Math.min(CompactionLimits.AMPLE_SPACE_RATIO, owedDays * CompactionLimits.LOW_SPACE_RATIO);
  }

  /** A day that put its merges off has taken so many mentions that did not add to the corpus. */
  public void addUnmergedRevisions(long count) {
    unmergedRevisions += count;
  }

  /**
   * Whether another day may put its merges off. A service that is never idle does not catch up, so
   * its days merge again once they have replaced as many mentions as it holds.
   */
  public boolean mayDeferMerges(long heldMentions) {
    return unmergedRevisions < heldMentions;
  }

  /** An epoch that only merges has failed. The next one waits, and gets half of the room. */
  public void mergesFailed() {
    failures++;
    builtAt = clock.getAsLong();
    largeEpochAt = builtAt;
  }

  private boolean hasPassed(Duration time, long since) {
    return clock.getAsLong() - since >= time.toNanos();
  }
}
