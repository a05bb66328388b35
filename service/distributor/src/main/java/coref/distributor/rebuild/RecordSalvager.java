package coref.distributor.rebuild;

import static java.util.stream.Collectors.toSet;

import coref.common.WallClock;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.distributor.backup.ArrivalOrder;
import coref.distributor.backup.BackupRepair;
import coref.distributor.backup.OwnBackups;
import coref.distributor.backup.PublishedLog;
import coref.distributor.backup.ReplayedMentions;
import coref.distributor.rebuild.OlderRecords.OlderSnapshot;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.filings.NumberNotes;
import coref.inference.stages.rebuild.ErasureRepair;
import coref.inference.stages.rebuild.RecordRepair;
import coref.inference.stages.rebuild.ReplacedBodyCheck;
import coref.model.mentions.PartyId;
import coref.query.index.QueryIndex;
import coref.store.Orders;
import coref.store.compaction.LostSegment;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** One attempt to write the record anew without its lost segments. A rebuild must follow. */
final class RecordSalvager {
  private final TaskEnvironment environment;
  private final EpochWorkers.Factory workers;
  private final InferenceSettings settings;
  private final BackupRepair fromBackups;

  /** The segments of older snapshots on which it counts. */
  private final List<Segment> retained = new ArrayList<>();

  RecordSalvager(
      TaskEnvironment environment,
      EpochWorkers.Factory workers,
      InferenceSettings settings,
      BackupRepair fromBackups) {
    this.environment = environment;
    this.workers = workers;
    this.settings = settings;
    this.fromBackups = fromBackups;
  }

  /**
   * @param cut of the log as it is now
   * @param listParts takes the parts of the {@link LossList}, and the repair's counts
   */
  Manifest run(Manifest published, DataLoss dataLoss, Orders orders, Cut cut, Counters listParts)
      throws IOException {
    Set<Long> lost = dataLoss.blobs();
    OwnBackups backups = fromBackups.backups();
    OlderRecords older = new OlderRecords(published, dataLoss, this::isIntact);
    older.search(environment.storage().pointer(), backups.epochs(), backups::snapshot);
    PublishedLog.Stored logged =
        new PublishedLog(environment, backups, published, dataLoss)
            .storeAfter(older.completeEpoch(), cut);
    backups.requireAllRead();

    boolean allEntitiesSurvive = true;
    Map<Integer, List<Segment>> damaged = new TreeMap<>();
    Map<Integer, Table> liveIds = new TreeMap<>();
    List<List<Segment>> stacks = new ArrayList<>();
    for (List<Segment> stack : published.segments()) {
      // With one of its segments lost, a family may give rows that are out of date.
      Set<TableFamily> broken =
          stack.stream()
              .filter(it -> lost.contains(it.blob()))
              .map(Segment::family)
              .collect(toSet());
      allEntitiesSurvive &= broken.stream().noneMatch(TableFamily::isGeneration);
      if (broken.contains(TableFamily.RECORD)) {
        damaged.put(stacks.size(), Segment.recordOf(stack));
        if (broken.stream().noneMatch(TableFamily::isGeneration)) {
          liveIds.put(
              stacks.size(), InferenceTables.of(published.resolution().generation()).entities());
        }
      }
      if (broken.stream().anyMatch(TableFamily::isGeneration)
          && !broken.contains(TableFamily.DIRECTORY)
          && hasDirectory(stack)) {
        liveIds.put(stacks.size(), IndexTables.PROFILES);
      }
      // An earlier attempt may have taken the directory's room. In the first format it has history.
      boolean keepsDirectory =
          IndexTables.PROFILES.equals(liveIds.get(stacks.size()))
              || published.provenance().format().equals(FormatVersions.FIRST);
      stacks.add(
          stack.stream()
              .filter(it -> !broken.contains(it.family()))
              .filter(it -> keepsDirectory || it.family() != TableFamily.DIRECTORY)
              .toList());
    }

    RewriteRecordStage rewriting =
        new RewriteRecordStage(
            published.epoch() + 1,
            damaged,
            lostSegments(older),
            Set.of(),
            logged.isProvenWhole() && older.lastEpochOfOtherRule() == 0);
    List<List<Segment>> rewritten = rewrite(published.withSegments(stacks), rewriting, listParts);
    List<List<Segment>> whole =
        IntStream.range(0, stacks.size())
            .mapToObj(
                shard -> {
                  List<Segment> stack = new ArrayList<>(rewritten.get(shard));
                  stack.addAll(stacks.get(shard));
                  return List.copyOf(stack);
                })
            .toList();

    RebuildPassExecutor passes =
        new RebuildPassExecutor(environment, workers, settings, published.withSegments(whole));
    RecordRepair repair =
        new RecordRepair(
            published.resolution(),
            published.epoch(),
            Set.copyOf(damaged.keySet()),
            liveIds,
            bodyCheck(published, lost, passes));
    if (!logged.streams().equals(Cut.EMPTY)) {
      var admission =
          new ResumeAdmissionStage(
              rewriting,
              olderSnapshots(older),
              logged.gaplessUpTo(),
              older.lastEpochOfOtherRule(),
              published.changeLog().since());
      listParts.add(admit(logged.streams(), older, published.sharding(), admission, passes));
    }
    var sides = RebindFromSnapshotsStage.sidesOf(orders.decisions(), older.snapshots());
    if (!sides.isEmpty()) {
      var rebinding = new RebindFromSnapshotsStage(rewriting, olderSnapshots(older), sides);
      listParts.add(passes.run(pipeline -> pipeline.run(rebinding)));
    }
    if (!environment.storage().blobs().hasAll(retained.stream().map(List::of).toList())) {
      throw new IOException("An older snapshot has expired, so the salvage begins again");
    }
    Set<String> requested = new TreeSet<>(orders.requestedErasures());
    requested.removeAll(orders.erasures());
    ErasureRepair erasures =
        new ErasureRepair(
            orders.erasures(), requested, allEntitiesSurvive, !orders.gaps().isEmpty());
    boolean decisionsDamaged =
        damaged.containsKey(published.sharding().shardOf(DecisionStore.FIRST_KEY));
    List<DecisionEvent> decisions = decisionsDamaged ? orders.decisions() : List.of();
    Map<String, Boolean> asked = decisionsDamaged ? orders.requestedDecisions() : Map.of();
    listParts.add(
        passes.run(
            pipeline -> {
              QueryIndex.recoverRedirects(pipeline, repair.damaged());
              Counters lines = repair.run(pipeline, erasures, decisions, asked);
              lines.add(
                  EntityLosses.list(
                      pipeline, published.resolution().generation(), repair.withOnlyProfiles()));
              return lines;
            }));
    ErasureState state =
        published
            .erasures()
            .afterSalvage(
                listParts.get(ErasureRepair.REVIVED),
                older.oldestEpoch(),
                WallClock.OF_PROCESS.millis());
    return passes.result(published.resolution(), published.provenance().with(state));
  }

  private ReplacedBodyCheck bodyCheck(
      Manifest published, Set<Long> lost, RebuildPassExecutor passes) {
    ResolutionState resolution = published.resolution();
    return resolution.model() == null
            || published.provenance().format().needsRebuild()
            || lost.contains(Manifest.blobOfModel(resolution.model().address()))
        ? ReplacedBodyCheck.NONE
        : new ReplacedBodyCheck(RoundContext.after(resolution, settings, passes.models()));
  }

  /** A backup's copy is preferred, since an older snapshot may expire meanwhile. */
  private boolean isIntact(Segment segment) throws IOException {
    return fromBackups.has(segment) || isStoredIntact(segment);
  }

  private boolean hasDirectory(List<Segment> stack) throws IOException {
    for (Segment segment : stack) {
      if (segment.family() == TableFamily.DIRECTORY && !isStoredIntact(segment)) {
        return false;
      }
    }
    return true;
  }

  private boolean isStoredIntact(Segment segment) throws IOException {
    if (!environment.storage().blobs().hasAll(List.of(List.of(segment)))) {
      return false;
    }
    try {
      environment.segments().withIntactFile(segment, file -> retained.add(segment));
      return true;
    } catch (IOException e) {
      return false; // What survives of it is still read. This only has older snapshots added.
    }
  }

  /** By blob, with copies of the older segments that only a backup has. */
  private Map<Long, LostSegment> lostSegments(OlderRecords older) throws IOException {
    Map<Long, LostSegment> lost = older.found();
    for (var one : lost.entrySet()) {
      one.setValue(
          new LostSegment(
              one.getValue().goneNodes(), fromBackups.withCopies(one.getValue().before())));
    }
    return lost;
  }

  /** With the same copies. */
  private Map<Long, List<OlderSnapshot>> olderSnapshots(OlderRecords older) throws IOException {
    Map<Long, List<OlderSnapshot>> all = new TreeMap<>();
    for (var lost : older.snapshots().entrySet()) {
      List<OlderSnapshot> copies = new ArrayList<>();
      for (OlderSnapshot it : lost.getValue()) {
        copies.add(
            new OlderSnapshot(
                it.epoch(),
                it.loggedSince(),
                it.generation(),
                fromBackups.withCopies(it.intact()),
                it.damaged()));
      }
      all.put(lost.getKey(), copies);
    }
    return all;
  }

  /** For each shard, the segments that replace its record, or none if that is not damaged. */
  private List<List<Segment>> rewrite(
      Manifest readable, RewriteRecordStage stage, Counters listParts) throws IOException {
    Counters notes;
    try (EpochWorkers running = workers.begin(readable, settings.sliceMentions())) {
      notes = running.run(stage);
    }
    notes.reports(LossList.PARTS).forEach(part -> listParts.report(LossList.PARTS, part));
    return WriteSegmentsStage.rewrittenStacks(notes);
  }

  /**
   * Stores the damaged shards' mentions, and returns parts of the list. The orders have the
   * erasures, so a tombstone is replayed only for the numbering of a filing's parties.
   */
  private Counters admit(
      Cut saved,
      OlderRecords older,
      Sharding sharding,
      ResumeAdmissionStage admission,
      RebuildPassExecutor passes) {
    Set<Integer> damaged = Set.copyOf(admission.rewritten().records().keySet());
    ReplayedMentions mentions =
        new ReplayedMentions(
            saved,
            it ->
                it.isTombstone()
                    ? PartyId.parse(it.id()).isPresent()
                    : PartyId.ofUnnumbered(it).isPresent()
                        || NumberNotes.neededBy(it).isPresent()
                        || damaged.contains(sharding.shardOf(MentionInput.keyOf(it))),
            ArrivalOrder.endOf(older.lastEpochOfPastNumbering()));
    int shares = settings.passes(saved.mentionsSince(Cut.EMPTY), sharding.shards());
    Counters listParts = new Counters();
    for (int share = 0; share < shares; share++) {
      var read =
          new ReadMentionsStage(
              mentions.split(share, shares), settings.taskBytes(), /* modelToCheck= */ null);
      listParts.add(
          passes.run(
              pipeline -> {
                read.runOn(pipeline);
                return pipeline.run(admission);
              }));
    }
    return listParts;
  }
}
