package coref.distributor.disk;

import coref.inference.context.RefitDiskSpace;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.store.DiskReserve;
import coref.store.compaction.Compactor;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares out the room on the disks, so that epochs keep coming however little there is.
 *
 * <p>Acknowledged mentions come first, and gateways acknowledge only {@linkplain
 * DiskReserve#mentionsThatFit as many as fit}. A refit may take half of what is left, since the
 * other half is for the mentions that arrive meanwhile. Compaction gets the rest, and gives it
 * back. The sizes are estimates, so each failed attempt halves its share, and the next leaves the
 * refit out.
 */
public final class DiskBudget {
  private static final Logger LOG = LoggerFactory.getLogger(DiskBudget.class);

  /** From a publication until the disks are rid of what it replaced. */
  public static final Duration COLLECTION = GarbageCollector.WHOLE_FOR.plusSeconds(20);

  /** A refit that has had no room for so long is given up, which frees its tables. */
  public static final Duration PATIENCE = Duration.ofMinutes(3);

  /** So is one whose slice has failed so often, for whatever reason. */
  private static final int MOST_FAILED_SLICES = 5;

  /**
   * A mention's mail, and three copies of what it writes. Gateways allow for more, so that
   * compaction has room under the heaviest ingest.
   */
  private static final long BYTES_PER_MENTION = 7 << 10;

  /** For each mention of a refit's slice: its mail, and the copies of its new rows. */
  private static final long SLICE_BYTES_PER_MENTION = 2 << 10;

  /** A node that has room for fewer may be refusing every request. */
  private static final long FEW_MENTIONS = 50_000;

  /** For each byte of the generation in use, before a refit may begin. */
  private static final double REFIT_ROOM = 1.5;

  /**
   * What an epoch may do besides taking its mentions in.
   *
   * @param mergedBytes how much compaction may write for each shard, in one copy
   * @param slack the room on the disks, as a share of what the snapshot takes; 0 while a refit
   *     waits for more
   */
  public record Allowance(RefitDiskSpace refit, long mergedBytes, double slack) {}

  private final int copies;
  private final LongSupplier clock;
  private Long noRoomSince;
  private long builtAt;
  private int failures;
  private int failedSlices;
  private boolean refitFits = true;
  private boolean untidy;

  /**
   * @param ownRoom that of this node. A cluster that is full sends its new distributor no mentions
   * @param clock monotonic, in nanoseconds
   */
  public DiskBudget(int copies, long ownRoom, LongSupplier clock) {
    this.copies = copies;
    this.clock = clock;
    untidy = DiskReserve.mentionsThatFit(ownRoom) < FEW_MENTIONS;
    builtAt = clock.getAsLong();
  }

  /**
   * Call it once for each pass of an attempt.
   *
   * @param room for each shard, as the pass began
   */
  public Allowance draw(long room, Manifest base, long mentions) {
    int shards = base.sharding().shards();
    long spare = Math.max(0, room - mentions * BYTES_PER_MENTION / shards);
    RefitProgress refit = base.resolution().refit();
    long slice =
        isUnderWay(refit)
            ? base.resolution().mentions() / shards / refit.slice().of() * SLICE_BYTES_PER_MENTION
            : 0;
    double wanted =
        isUnderWay(refit) ? 2.0 * slice : REFIT_ROOM * onDisk(base, TableFamily::isGeneration);
    refitFits = wanted <= spare;
    RefitDiskSpace verdict = judge(refit, wanted <= room);
    long left = spare - (verdict == RefitDiskSpace.ENOUGH ? slice : 0);
    // Garbage that was borne while the disks had room must not cost a refit its own.
    boolean refitWaits = verdict == RefitDiskSpace.NOT_YET && noRoomSince != null;
    return new Allowance(
        verdict,
        (left >> Math.min(failures, Long.SIZE - 1)) / copies,
        refitWaits ? 0 : room / (onDisk(base, family -> true) + 1));
  }

  /** A refit that would fit without the epoch's mentions waits for as long as they keep coming. */
  private RefitDiskSpace judge(RefitProgress refit, boolean fitsAlone) {
    long now = clock.getAsLong();
    boolean waits = !fitsAlone && refit != null && refit.needsRoom();
    noRoomSince = waits ? Objects.requireNonNullElse(noRoomSince, now) : null;
    boolean hopeless = noRoomSince != null && hasPassed(PATIENCE, noRoomSince);
    if (!hopeless && failedSlices < MOST_FAILED_SLICES) {
      return refitFits && failures == 0 ? RefitDiskSpace.ENOUGH : RefitDiskSpace.NOT_YET;
    }
    if (refit != null && refit.needsRoom()) {
      LOG.warn(
          "The refit is given up: {}",
          hopeless
              ? "the disks have no room for it. Add nodes, and ask for another"
              : "its epochs fail");
    }
    return RefitDiskSpace.NONE;
  }

  private static boolean isUnderWay(RefitProgress refit) {
    return refit != null
        && (refit.phase() == RefitPhase.RESCORING || refit.phase() == RefitPhase.REVIEWING);
  }

  /** Of all copies of the first shard, which is like any other. */
  private double onDisk(Manifest snapshot, Predicate<TableFamily> families) {
    List<Segment> stack = snapshot.segments().get(0);
    return (double) copies
        * Segment.bytesOf(stack.stream().filter(one -> families.test(one.family())).toList());
  }

  /** The attempt from this snapshot has failed. */
  public void failed(Manifest base) {
    if (failures++ == 0 && refitFits && isUnderWay(base.resolution().refit())) {
      failedSlices++;
    }
  }

  /**
   * The attempt has succeeded.
   *
   * @param wrote whether it wrote any segment
   */
  public void built(Allowance ration, boolean wrote) {
    failures = 0;
    failedSlices = ration.refit == RefitDiskSpace.NOT_YET ? failedSlices : 0;
    untidy = ration.slack < Compactor.CRAMPED && wrote;
    builtAt = clock.getAsLong();
  }

  /**
   * Whether an epoch without mentions would do any good now. When room is short, it has to wait for
   * the collector. Such epochs then compact until no garbage is left, since a cluster that refuses
   * mentions would have no others.
   */
  public boolean isWorthAnEpoch(Manifest base) {
    boolean collected = hasPassed(COLLECTION, builtAt);
    RefitProgress refit = base.resolution().refit();
    boolean needsRoom = refit != null && refit.needsRoom();
    return base.resolution().settled()
        ? untidy && collected
        : noRoomSince == null || !needsRoom || collected;
  }

  private boolean hasPassed(Duration time, long since) {
    return clock.getAsLong() - since >= time.toNanos();
  }
}
