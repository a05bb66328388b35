package coref.distributor.rebuild;

import static java.util.stream.Collectors.toSet;

import coref.common.BadInputException;
import coref.common.WallClock;
import coref.dataflow.Counters;
import coref.dataflow.plan.Pipeline;
import coref.distributor.checkpoint.Checkpoint;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ShardOverflowException;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.stages.ids.BackdateIdsStage;
import coref.inference.stages.rebuild.BodyImporter;
import coref.inference.stages.rebuild.DerivedTableRebuild;
import coref.inference.stages.rebuild.MarkAmbiguousFilingsStage;
import coref.inference.stages.rebuild.NoteFilingGaps;
import coref.inference.stages.refit.CorpusSize;
import coref.model.Model;
import coref.model.tuning.Tuning;
import coref.store.backup.ReplayedLog;
import coref.store.export.ConfirmedOrders;
import coref.store.export.ExportFile;
import coref.store.export.LastFit;
import coref.store.export.LoadFlags;
import coref.store.export.SnapshotClaim;
import coref.store.export.WithdrawalLine;
import coref.store.log.Cut;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to fill an empty service's record from a staged export, and to rebuild the rest. */
final class Restorer {
  private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);

  /** About so many ordinary mentions are in a chunk. */
  private static final int CHUNK_MENTIONS = StagedChunk.TARGET_BYTES / 256;

  /** The uploaded lines are not the snapshot that they were said to be. No retry can mend that. */
  static final class InconsistentExportException extends IOException {
    private static final long serialVersionUID = 1L;

    InconsistentExportException(String problem) {
      super("The export is inconsistent: " + problem + ". Nothing was restored.");
    }
  }

  private final TaskEnvironment environment;
  private final InferenceSettings settings;
  private final List<RestoreSubmission> slices;
  private final List<RestoreSubmission> submissions;
  private final Manifest empty;
  private final long epoch;
  private final RebuildPassExecutor passes;
  private long lastTicket;
  private long erased;
  private boolean hasMergeSides;
  private boolean hasIdHistories;
  private int modelFormat;
  private Tuning tuning = Tuning.NONE;

  Restorer(
      TaskEnvironment environment,
      EpochWorkers.Factory workers,
      InferenceSettings settings,
      Manifest empty,
      RestoreStaging.StagingState staged,
      Checkpoint checkpoint) {
    this.environment = environment;
    this.settings = settings;
    this.slices = staged.slices();
    this.submissions = staged.submissions();
    this.empty = empty;
    long floor = slices.stream().mapToLong(RestoreSubmission::floor).max().orElseThrow();
    this.epoch = Math.max(empty.epoch(), floor) + 1;
    Manifest base =
        new Manifest(
            epoch - 1,
            empty.publishedAt(),
            empty.cut(),
            ResolutionState.EMPTY,
            empty.refitRequests(),
            empty.stacks(),
            empty.report(),
            Provenance.NEW);
    this.passes = new RebuildPassExecutor(environment, workers, settings, base, checkpoint);
  }

  private SnapshotClaim claim() {
    return slices.get(0).snapshot();
  }

  /** The snapshot on which the first epoch with the export's mentions is built. */
  Manifest run() throws IOException {
    String export = slices.get(0).export();
    LOG.info("epoch {}: restoring the export of {}", epoch, export);
    Model model = exportedModel();
    ConfirmedOrders orders = confirmedOrders();
    tuning = orders.tuning().orElse(tuning);
    lastTicket = orders.lastTicket();
    for (ExportFile kind : ExportFile.values()) {
      load(kind);
    }
    orders.dropRevocationsOf(
        passes
            .run(workers -> workers.run(new RowImporter.ListRevokedStage()))
            .reports(RowImporter.REVOKED)
            .stream()
            .collect(toSet()));
    if (!hasIdHistories) {
      passes.addIdHistories(ResolutionState.EMPTY, hasMergeSides);
    }
    if (claim().epoch() >= epoch) {
      var backdating =
          new BackdateIdsStage(ResolutionState.EMPTY.generation(), claim().epoch() + 1);
      passes.run(workers -> workers.run(backdating));
    }
    if (!FormatVersions.namesSourcesOfFilings(modelFormat)) {
      passes.run(workers -> workers.run(new MarkAmbiguousFilingsStage()));
    }
    if (!FormatVersions.numbersPartiesAsToday(modelFormat)) {
      passes.run(NoteFilingGaps::run);
    }
    ResolutionState restored;
    try {
      restored =
          new DerivedTableRebuild(passes.models(), settings, passes, tuning)
              .run(ResolutionState.EMPTY, model);
    } catch (DerivedTableRebuild.IncompleteRecordException e) {
      throw new InconsistentExportException(e.getMessage());
    }
    if (restored.mentions() != claim().mentions() || restored.entities() != claim().entities()) {
      throw new InconsistentExportException(
          "it claims %d mentions in %d entities, and holds %d in %d"
              .formatted(
                  claim().mentions(),
                  claim().entities(),
                  restored.mentions(),
                  restored.entities()));
    }
    if (slices.get(0).unsettled() && restored.model() != null) {
      // An export lacks the work that was left, and a refit's review does all of that again.
      restored = restored.with(restored.model(), new RefitProgress(RefitPhase.OWED, null, null, 0));
    } else if (slices.get(0).fit() != null && restored.model() != null) {
      restored = restored.with(resume(restored, model, slices.get(0).fit()), restored.refit());
    }
    long revision = passes.run(workers -> new BodyImporter(workers, settings).highestRevision());
    Provenance.RestoreInfo restore =
        new Provenance.RestoreInfo(export, empty.epoch(), epoch, lastTicket, revision)
            .after(new RestoredAccess(environment.storage()).storedEarlier(submissions))
            .replaying(
                new Provenance.Replay(
                    Cut.EMPTY,
                    new Cut(new TreeMap<>(ReplayedLog.store(orders.entries(), environment, epoch))),
                    /* isExact= */ false));
    // The export's model may have been fitted to mentions that were erased since.
    ErasureState erasures =
        empty.erasures().afterEpoch(erased, 0, 0, WallClock.OF_PROCESS.millis());
    return passes.result(
        restored,
        new Provenance(FormatVersions.CURRENT, restore)
            .with(erasures)
            .withEarlierGaps(slices.get(0).inheritedGaps())
            .wanting(tuning));
  }

  /** Of a slice that came twice, those of both hold. */
  private ConfirmedOrders confirmedOrders() throws IOException {
    ConfirmedOrders orders = new ConfirmedOrders();
    for (RestoreSubmission slice : submissions) {
      for (StagedChunk chunk : slice.chunksOf(StagedChunk.ORDERS)) {
        orders.add(chunk.read(environment.storage().blobs()));
      }
    }
    return orders;
  }

  /** Goes on counting towards the next refit where the exported service had got to. */
  private static ModelRef resume(ResolutionState restored, Model exported, LastFit fit) {
    ModelRef model = restored.model();
    if (exported == null) {
      return NewSourceDetector.inherit(model, model.withArrived(fit.arrived()));
    }
    Map<Integer, Long> arrived = new TreeMap<>(fit.arrived());
    arrived.keySet().removeIf(kind -> kind > Model.UNFAMILIAR && !exported.hasKind(kind));
    ModelRef counted =
        new ModelRef(
            model.version(), model.address(), fit.mentions(), fit.companies(), model.madeFor());
    // No settled snapshot has such figures, and they could change the restored epoch by a refit.
    boolean outgrown =
        new CorpusSize(restored.mentions(), restored.companies()).hasOutgrown(counted);
    return (outgrown ? model : counted).withArrived(arrived);
  }

  /** Null if this build cannot read it, and has to fit one. */
  private Model exportedModel() throws IOException {
    Optional<StagedChunk> chunk = chunks(StagedChunk.MODEL).stream().findFirst();
    byte[] bytes = chunk.isEmpty() ? new byte[0] : chunk.get().read(environment.storage().blobs());
    try {
      modelFormat = Model.formatOf(bytes);
      if (modelFormat <= Model.format()) {
        tuning = Model.tuningOf(bytes);
      }
      return Model.formatOf(bytes) == Model.format() ? Model.fromBytes(bytes) : null;
    } catch (BadInputException e) {
      throw new InconsistentExportException(e.getMessage());
    }
  }

  private List<StagedChunk> chunks(String kind) {
    return slices.stream()
        .flatMap(slice -> slice.chunks().stream())
        .filter(chunk -> chunk.kind().equals(kind))
        .toList();
  }

  /** A pass takes about a slice's worth for each shard. All decisions go to one shard. */
  private void load(ExportFile kind) throws IOException {
    int shards = kind == ExportFile.DECISIONS ? 1 : empty.sharding().shards();
    int atOnce = (int) Math.max(1, settings.sliceMentions() * shards / CHUNK_MENTIONS);
    Deque<List<StagedChunk>> groups = new ArrayDeque<>(groupsOf(chunks(kind.label()), atOnce));
    if (!groups.isEmpty() && kind == ExportFile.WITHDRAWALS) {
      lastTicket = Math.max(lastTicket, WithdrawalLine.RESTORED_TICKET);
    } else if (!groups.isEmpty() && kind == ExportFile.LOADED) {
      lastTicket = Math.max(lastTicket, LoadFlags.RESTORED_LOAD);
    }
    while (!groups.isEmpty()) {
      List<StagedChunk> group = groups.pop();
      try {
        note(passes.run(/* bounded= */ group.size() > 1, workers -> load(workers, kind, group)));
      } catch (ShardOverflowException e) {

        groupsOf(group, (group.size() + 1) / 2).forEach(groups::push);
      }
    }
  }

  private static List<List<StagedChunk>> groupsOf(List<StagedChunk> chunks, int size) {
    List<List<StagedChunk>> groups = new ArrayList<>();
    for (int from = 0; from < chunks.size(); from += size) {
      groups.add(List.copyOf(chunks.subList(from, Math.min(chunks.size(), from + size))));
    }
    return groups;
  }

  private Counters load(Pipeline workers, ExportFile kind, List<StagedChunk> chunks) {
    BodyImporter bodies = new BodyImporter(workers, settings);
    StagedChunkInput staged = new StagedChunkInput(chunks);
    switch (kind) {
      case ERASURES, MENTIONS, WITHDRAWALS -> {
        return bodies.mentions(staged);
      }
      case CONFLICTS -> bodies.conflicts(staged);
      case SUPERSEDED -> bodies.superseded(staged);
      case LOADED -> {
        workers.run(new RowImporter.SendRowsStage(kind, staged));
        workers.run(new RowImporter.MarkLoadedStage());
      }
      case ASSIGNMENTS, DECISIONS, REDIRECTS, QUARANTINE, BINDINGS, FORMER_IDS, ID_HISTORIES -> {
        workers.run(new RowImporter.SendRowsStage(kind, staged));
        return workers.run(new RowImporter.StoreRowsStage());
      }
    }
    return new Counters();
  }

  private void note(Counters stored) throws InconsistentExportException {
    if (stored.get(RowImporter.BAD_ASSIGNMENTS) > 0) {
      throw new InconsistentExportException(
          stored.get(RowImporter.BAD_ASSIGNMENTS) + " assignments are repeated, or of no mention");
    }
    hasMergeSides |= stored.get(RowImporter.MERGE_SIDES) > 0;
    hasIdHistories |= stored.get(RowImporter.HISTORIES) > 0;
    erased += stored.get(CounterNames.ERASED);
    for (long ticket : stored.reports(RowImporter.HIGHEST_TICKET)) {
      lastTicket = Math.max(lastTicket, ticket);
    }
  }
}
