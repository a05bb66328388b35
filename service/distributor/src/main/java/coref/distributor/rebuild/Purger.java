package coref.distributor.rebuild;

import coref.dataflow.Table;
import coref.distributor.disk.DiskBudget;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.commonvalues.RefillValueSketches;
import coref.query.index.TermIndexRefill;
import coref.store.BlobStore;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.ErasureState.PurgePhase;
import coref.store.snapshot.ErasureState.PurgeProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the bytes of erased mentions out of the snapshot, one step before each epoch: see {@link
 * PurgePhase}. At the end the snapshot has no blob from before a known epoch, and no blob from that
 * epoch on has the bytes, so collecting the older ones does the rest.
 */
public final class Purger {
  private static final Logger LOG = LoggerFactory.getLogger(Purger.class);

  /** A step writes this share of the shards, or more if they are small. */
  private static final int STEPS = 8;

  /** Its nodes may only be restarting, so it is tried for over half a minute. */
  private static final int LIST_ATTEMPTS = 3;

  /** For tests, whose shards are all small. */
  public static final String STEP_BYTES_PROPERTY = "coref.purgeStepBytes";

  /** They keep hashes of values that no mention has any more. All are filled anew. */
  private static final Set<Table> DROPPED =
      Set.of(
          InferenceTables.VALUE_SKETCHES,
          InferenceTables.SHARED_IDENTIFIERS,
          IndexTables.TERM_INDEX);

  /** Each search replaces the carried probes, but none runs once every mention is erased. */
  private static final Set<Table> DROPPED_WITHOUT_MODEL =
      Set.of(
          InferenceTables.VALUE_SKETCHES,
          InferenceTables.SHARED_IDENTIFIERS,
          IndexTables.TERM_INDEX,
          InferenceTables.UNSETTLED);

  /** The disks have no room for the next shard, perhaps because they still hold replaced ones. */
  private static final class NoRoomException extends IOException {
    private static final long serialVersionUID = 1L;

    NoRoomException(long needed, long free) {
      super(
          "A purge needs %d MiB of free disk for its next shard, and there are %d. Add nodes or disk."
              .formatted(needed >> 20, free >> 20));
    }
  }

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory workers;
  private final InferenceSettings settings;
  private final long smallStepBytes = Long.getLong(STEP_BYTES_PROPERTY, 8 << 20);

  public Purger(
      TaskEnvironment environment, EpochWorkers.Factory workers, InferenceSettings settings) {
    this.environment = environment;
    this.workers = workers;
    this.settings = settings;
  }

  /**
   * Whether the purge has to wait for a refit: its own, or before it begins one whose model has
   * seen the erased mentions.
   */
  public static boolean waitsForRefit(Manifest published) {
    PurgeProgress purge = published.erasures().purge();
    RefitProgress refit = published.resolution().refit();
    return (purge == null || purge.phase() == PurgePhase.REFITTING)
        && refit != null
        && refit.needsDiskSpace();
  }

  /**
   * The same epoch, cut and entities, one step on. No blob may have been written for the next epoch
   * yet.
   *
   * @param makeRoom frees what earlier steps have replaced. It is run if the disks have too little
   *     room for this step and a day
   */
  public Manifest step(Manifest base, Runnable makeRoom) throws IOException {
    ErasureState erasures = base.erasures();
    ResolutionState resolution = base.resolution();
    PurgeProgress purge = erasures.purge();
    if (purge == null) {
      LOG.info(
          "epoch {}: purging {} erasures",
          base.epoch() + 1,
          erasures.applied() - erasures.rewritten());
      purge =
          new PurgeProgress(
              erasures.applied(),
              base.publishedAt(),
              resolution.generation(),
              PurgePhase.REFITTING,
              0,
              0);
    }
    if (purge.phase() != PurgePhase.REFITTING) {
      return writeShards(base, purge, makeRoom);
    }
    if (resolution.model() == null || resolution.generation() != purge.generation()) {
      return writeShards(base, purge.at(PurgePhase.REWRITING, 0, 0), makeRoom);
    }
    DiskBudget.requireRoomForRefit(freeBytes(base), base, blobs());
    // If the purge has begun already, its refit was given up.
    int failures = erasures.purge() == null ? 0 : erasures.purgeFailures() + 1;
    return executor(base)
        .result(
            resolution.with(resolution.model(), RefitProgress.FOR_PURGE),
            base.provenance().with(erasures.with(purge, failures)));
  }

  private Manifest writeShards(Manifest base, PurgeProgress purge, Runnable makeRoom)
      throws IOException {
    long epoch = base.epoch() + 1;
    int first = purge.shard();
    int end = endOfStep(base, first, makeRoom);
    long since = first == 0 ? epoch : purge.since();
    boolean rewriting = purge.phase() == PurgePhase.REWRITING;
    LOG.info(
        "epoch {}: {} the shards {} to {} for a purge",
        epoch,
        rewriting ? "rewriting" : "copying",
        first,
        end - 1);
    Set<Table> dropped = base.resolution().model() == null ? DROPPED_WITHOUT_MODEL : DROPPED;
    RebuildPassExecutor passes =
        executor(base.withSegments(rewrite(base, first, end, rewriting ? dropped : Set.of())));
    if (rewriting) {
      passes.run(
          pipeline -> {
            TermIndexRefill.run(pipeline, first, end);
            return null;
          });
      refillSketches(passes, base, first, end);
    }
    ErasureState erasures = base.erasures();
    if (end < base.sharding().shards() || (rewriting && first > 0)) {
      PurgeProgress next =
          end < base.sharding().shards()
              ? purge.at(purge.phase(), end, since)
              : purge.at(PurgePhase.COPYING, 0, 0);
      return passes.result(base.resolution(), base.provenance().with(erasures.with(next, 0)));
    }
    ErasureState purged = erasures.afterPurge(purge.at(purge.phase(), end, since), epoch);
    return passes.result(
        withCopiesOfModels(base.resolution(), epoch),
        withCopyOfLossList(base.provenance(), epoch).with(purged));
  }

  private void refillSketches(RebuildPassExecutor passes, Manifest base, int first, int end) {
    ModelRef model = base.resolution().model();
    long mentions = base.resolution().mentions();
    Slice next = Slice.firstOf(mentions, settings.sliceMentions() * base.sharding().shards());
    for (; model != null && next != null; next = next.next()) {
      Slice slice = next;
      passes.run(
          pipeline ->
              RefillValueSketches.run(
                  pipeline, passes.models(), model.address(), mentions, slice, first, end));
    }
  }

  /** Takes as many shards as are a step, and as the disks have room for. */
  private int endOfStep(Manifest base, int first, Runnable makeRoom) throws IOException {
    int shards = base.sharding().shards();
    long free = freeBytes(base) * shards;
    long besideDay = free - DiskBudget.roomToAdmitDay(base, blobs()) * shards;
    long bytes = 0;
    for (int end = first; end < shards; end++) {
      bytes += Segment.bytesOf(base.segments().get(end));
      long needed = DiskBudget.roomForCopy(bytes, blobs().replicationFactor());
      if ((end - first) * STEPS >= shards && bytes > smallStepBytes) {
        return end;
      }
      if (needed > besideDay) {
        makeRoom.run();
      }
      if (needed > free && end == first) {
        blobs().borrowSpareCopies();
        throw new NoRoomException(needed, free);
      }
      if (needed > free) {
        return end;
      }
    }
    return shards;
  }

  private long freeBytes(Manifest base) throws IOException {
    try (EpochWorkers running = workers.begin(base, 0)) {
      return DiskBudget.freeBytesForEachShard(running, blobs().replicationFactor());
    }
  }

  private List<List<Segment>> rewrite(Manifest base, int first, int end, Set<Table> dropped)
      throws IOException {
    try (EpochWorkers running = workers.begin(base, settings.sliceMentions())) {
      List<List<Segment>> stacks = new ArrayList<>(base.segments());
      Map<Integer, List<Segment>> taken = new TreeMap<>();
      IntStream.range(first, end).forEach(shard -> taken.put(shard, stacks.get(shard)));
      List<List<Segment>> written =
          new RewriteShardsStage(base.epoch() + 1, taken, dropped).runOn(running);
      taken.keySet().forEach(shard -> stacks.set(shard, written.get(shard)));
      return stacks;
    }
  }

  /** The models are clean by now, but the nodes will delete every older blob. */
  private ResolutionState withCopiesOfModels(ResolutionState resolution, long epoch)
      throws IOException {
    RefitProgress refit = resolution.refit();
    return resolution.with(
        copy(resolution.model(), epoch),
        refit == null ? null : refit.with(copy(refit.model(), epoch)));
  }

  private ModelRef copy(ModelRef model, long epoch) throws IOException {
    if (model == null) {
      return null;
    }
    long blob = blobs().write(BlobModelStore.bytesOf(blobs(), model.address()), epoch);
    return model.withAddress(blob + ":" + model.version());
  }

  /**
   * The same for the list of a salvage, which has only ids. It is only a report, so it may be lost.
   */
  private Provenance withCopyOfLossList(Provenance provenance, long epoch) throws IOException {
    Provenance.SalvageInfo last = provenance.salvage();
    if (last == null) {
      return provenance;
    }
    byte[] list;
    try {
      list = blobs().read(last.listBlob());
    } catch (IOException e) {
      if (provenance.erasures().purgeFailures() < LIST_ATTEMPTS) {
        throw new IOException(
            "A purge cannot read the last salvage's list of losses, and will soon go on without it",
            e);
      }
      LOG.warn("The list of the salvage of epoch {} is given up: {}", last.epoch(), e.toString());
      LossList replacement = new LossList();
      replacement.add("list-lost", last.epoch());
      list = replacement.toBytes();
    }
    long copy = blobs().write(list, epoch);
    return provenance.after(
        new Provenance.SalvageInfo(
            last.epoch(),
            copy,
            last.unpublishedMentions(),
            last.mentions(),
            last.decisions(),
            last.salt()));
  }

  private RebuildPassExecutor executor(Manifest base) {
    return new RebuildPassExecutor(environment, workers, settings, base);
  }

  private BlobStore blobs() {
    return environment.storage().blobs();
  }
}
