package coref.distributor.maintenance;

import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.Segment;
import coref.store.snapshot.SegmentStacks;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Doubles the shards, on request or when the cores have outgrown them. The epoch runs on the old
 * shards as any other does, and only its manifest is then {@linkplain Manifest#split divided}.
 */
public final class SplitTask implements MaintenanceTask {
  private static final Logger LOG = LoggerFactory.getLogger(SplitTask.class);

  /** With fewer, some cores get twice the work of others. */
  private static final int MIN_SHARDS_PER_CORE = 2;

  /**
   * A node keeps the whole of a file that one of its shards shares with others. So no split is made
   * unasked while the average byte is in more shards than this. Compaction lowers that.
   */
  private static final int MAX_SHARING = 2;

  private final OperatorRequests requests;
  private final IntSupplier cores;
  private final long minMentions;

  /**
   * @param cores of the workers that answer
   * @param minMentions how many a shard must have to be split unasked
   */
  public SplitTask(OperatorRequests requests, IntSupplier cores, long minMentions) {
    this.requests = requests;
    this.cores = cores;
    this.minMentions = minMentions;
  }

  @Override
  public boolean isDue(Turn turn) throws IOException {
    Manifest published = turn.published();
    return canSplit(published)
        && (2 * published.sharding().shards() <= requests.shardsFor(published)
            || isOutgrown(published));
  }

  /** The slices of a refit's review are shares of each shard, so it would miss some entities. */
  private static boolean canSplit(Manifest snapshot) {
    RefitProgress refit = snapshot.resolution().refit();
    boolean reviewing =
        refit != null && refit.phase() == RefitPhase.REVIEWING && refit.slice().index() > 0;
    return snapshot.sharding().canDouble() && !reviewing;
  }

  /** A base that is being loaded counts with the size that it will have. */
  private boolean isOutgrown(Manifest snapshot) {
    int shards = snapshot.sharding().shards();
    long mentions = snapshot.resolution().mentions() + snapshot.resolution().mentionsAwaited();
    return mentions / shards >= minMentions
        && shards < MIN_SHARDS_PER_CORE * cores.getAsInt()
        && !sharesTooMuch(snapshot.stacks());
  }

  private static boolean sharesTooMuch(SegmentStacks stacks) {
    long stored = Stream.of(TableFamily.values()).mapToLong(stacks::bytes).sum();
    return stacks.segments().stream().mapToLong(Segment::bytesOf).sum() > MAX_SHARING * stored;
  }

  @Override
  public Manifest step(Turn turn, NextEpoch epoch) throws IOException, InterruptedException {
    Manifest built = epoch.buildOn(turn.published());
    if (!canSplit(built)) {
      return built;
    }
    LOG.info("epoch {}: doubling the {} shards", built.epoch(), built.sharding().shards());
    return built.split();
  }
}
