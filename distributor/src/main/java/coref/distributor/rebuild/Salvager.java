package coref.distributor.rebuild;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.distributor.backup.BackupRepair;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.LossList;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.rebuild.ErasureRepair;
import coref.inference.stages.rebuild.RecordRepair;
import coref.model.mentions.Mention;
import coref.query.index.QueryIndex;
import coref.store.Orders;
import coref.store.compaction.LostSegment;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DataLoss.Kind;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a snapshot that names no lost ledger, from all that survives. Like a rebuild it publishes
 * nothing: the next epoch is built on its result, so the loss takes effect with that epoch or not
 * at all.
 */
public final class Salvager {
  private static final Logger LOG = LoggerFactory.getLogger(Salvager.class);

  private static final int MANIFEST_ATTEMPTS = 3;

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory workers;
  private final InferenceSettings settings;
  private final SnapshotRebuilder rebuilder;

  public Salvager(
      TaskEnvironment environment,
      EpochWorkers.Factory workers,
      InferenceSettings settings,
      SnapshotRebuilder rebuilder) {
    this.environment = environment;
    this.workers = workers;
    this.settings = settings;
    this.rebuilder = rebuilder;
  }

  /** The part of the loss that no backup of this service makes good. */
  public DataLoss withoutBackedUp(Manifest published, DataLoss dataLoss) throws IOException {
    return new BackupRepair(environment.storage(), workers, published).remainderOf(dataLoss);
  }

  /**
   * As {@link #salvage}, for a loss to which nobody has agreed. It fails rather than give anything
   * up.
   */
  public Manifest repair(Manifest published, DataLoss dataLoss) throws IOException {
    BackupRepair backups = new BackupRepair(environment.storage(), workers, published);
    DataLoss remainder = backups.remainderOf(dataLoss);
    if (!remainder.irreplaceable().isEmpty()) {
      throw new IOException("The backups no longer give all of the lost segments");
    }
    return withoutLosses(backups.repair(dataLoss), remainder, backups);
  }

  /** The log has to be cut again afterwards, since what survives of it has been appended anew. */
  public Manifest salvage(Manifest published, DataLoss dataLoss) throws IOException {
    // An upload that waits would be dropped once the log's survivors are published.
    Optional<SnapshotRebuilder.RebuildJob> restore =
        published.isEmpty() ? rebuilder.jobFor(published, true) : Optional.empty();
    Manifest base = restore.isEmpty() ? published : restore.get().run();
    BackupRepair backups = new BackupRepair(environment.storage(), workers, base);
    return withoutLosses(backups.repair(dataLoss), backups.remainderOf(dataLoss), backups);
  }

  private Manifest withoutLosses(Manifest published, DataLoss dataLoss, BackupRepair backups)
      throws IOException {
    if (dataLoss.ledgers().isEmpty() && !published.needsUpgrade()) {
      return published;
    }
    LOG.warn("epoch {}: going on without {}", published.epoch() + 1, dataLoss.ledgers());
    Set<Long> lostBlobs =
        dataLoss.ledgers().stream()
            .filter(ledger -> ledger.kind() != Kind.LOG)
            .map(DataLoss.LostLedger::id)
            .collect(toSet());
    if (dataLoss.irreplaceable().isEmpty()) {
      return rebuilder.rebuildMakingRoom(published, lostBlobs::contains);
    }
    Counters parts = new Counters();
    long salt = new SecureRandom().nextLong();
    environment.storage().access().appendAudit(Orders.startOfSalvage(salt));
    Orders orders = Orders.read(environment.storage().access(), published.provenance());
    if (!orders.gaps().isEmpty()) {
      backups.addOrdersTo(orders);
    }
    // After the orders, each of which is therefore in this cut or in the snapshot.
    Cut cut = environment.storage().log().cut(published.cut());
    dropWaiting(orders, published.cut(), cut, dataLoss);
    Manifest base = published;
    if (dataLoss.count(Kind.RECORD) > 0) {
      base =
          rebuilder.makingRoom(
              published,
              TableFamily.DIRECTORY::equals,
              () ->
                  rebuilder.rebuild(
                      repairRecord(published, dataLoss, lostBlobs, orders, backups, parts),
                      lostBlobs::contains));
    } else if (!lostBlobs.isEmpty() || base.needsUpgrade()) {
      base = rebuilder.rebuildMakingRoom(base, lostBlobs::contains);
    }
    ResolutionState resolution = base.resolution();
    if (dataLoss.count(Kind.RECORD) > 0
        && published.resolution().restless() > 0
        && resolution.model() != null) {
      // The damaged shards have dropped the search that was left, and a refit's review does it all.
      resolution =
          resolution.with(resolution.model(), new RefitProgress(RefitPhase.OWED, null, null, 0));
    }

    LossList ledgers = new LossList();
    SortedMap<Long, Cut.StreamPosition> taken = new TreeMap<>(published.cut().streams());
    long unpublished = 0;
    for (DataLoss.LostLedger ledger : dataLoss.irreplaceable()) {
      if (ledger.kind() == Kind.LOG) {
        long gone = appendSurvivors(ledger, published.cut(), cut);
        taken.put(ledger.id(), cut.of(ledger.id()));
        unpublished += gone;
        ledgers.add("log", ledger.id(), gone);
      } else {
        ledgers.add("segment", ledger.id(), ledger.shard());
      }
    }
    if (!orders.gaps().isEmpty()) {
      ledgers.add("orders", orders.gaps().size());
    }
    if (dataLoss.count(Kind.LOG) > 0) {
      appendAgain(orders);
    }
    Counters list = new Counters();
    ledgers.addTo(list);
    list.add(parts);

    // Their bodies were written anew, so a purge is due for them again.
    ErasureState erasures =
        base.erasures()
            .afterEpoch(parts.get(ErasureRepair.REVIVED), 0, 0, System.currentTimeMillis());
    ResolutionState before = published.resolution();
    Provenance.SalvageInfo salvage =
        new Provenance.SalvageInfo(
            published.epoch() + 1,
            store(list.payloads(), published.epoch() + 1),
            unpublished,
            before.mentions() - resolution.mentions(),
            Math.max(0, before.decisions() - resolution.decisions()),
            salt);
    return new Manifest(
        base.epoch(),
        base.publishedAt(),
        new Cut(taken),
        resolution,
        base.refitRequests(),
        base.stacks(),
        base.report(),
        base.provenance().after(salvage).with(erasures));
  }

  /** Leaves out the decision events that the next epoch reads anyway, with their notes. */
  private void dropWaiting(Orders orders, Cut published, Cut cut, DataLoss dataLoss)
      throws IOException {
    IngestLog log = environment.storage().log();
    Set<DecisionEvent> waiting = new HashSet<>();
    for (long stream : orders.decisions().isEmpty() ? Set.<Long>of() : cut.streams().keySet()) {
      long first = published.of(stream).entries();
      long end = cut.of(stream).entries();
      if (first < end) {
        log.readSurvivors(
            stream,
            first,
            end,
            dataLoss.awaitedNodes(),
            batch -> batch.forEach(mention -> {}, it -> waiting.add(it.withoutText())));
      }
    }
    orders.decisions().removeIf(waiting::contains);
    waiting.forEach(event -> orders.requestedDecisions().remove(event.decision().id()));
  }

  /** Which of them were in the lost entries is not known, and a repeat changes nothing. */
  private void appendAgain(Orders orders) throws IOException {
    List<LogEntry> entries =
        new ArrayList<>(LogEntry.of(orders.erasures().stream().map(Mention::tombstone).toList()));
    orders.decisions().forEach(event -> entries.add(LogEntry.of(event)));
    try (IngestLog.Appender appender = environment.storage().log().appender()) {
      entries.stream().map(appender::append).toList().forEach(CompletableFuture::join);
    }
  }

  /** Returns how many of the stream's waiting mentions did not survive. */
  private long appendSurvivors(DataLoss.LostLedger ledger, Cut published, Cut cut)
      throws IOException {
    long stream = ledger.id();
    Cut.StreamPosition from = published.of(stream);
    Cut.StreamPosition to = cut.of(stream);
    long[] gone = {to.mentions() - from.mentions()};
    try (IngestLog.Appender appender = environment.storage().log().appender()) {
      environment
          .storage()
          .log()
          .readSurvivors(
              stream,
              from.entries(),
              to.entries(),
              ledger.downNodes(),
              batch -> {
                appender.append(batch).join();
                gone[0] -= batch.mentions();
              });
    }
    return gone[0];
  }

  private Manifest repairRecord(
      Manifest published,
      DataLoss dataLoss,
      Set<Long> lost,
      Orders orders,
      BackupRepair backups,
      Counters listParts)
      throws IOException {
    boolean allEntitiesSurvive = true;
    Map<Integer, List<Segment>> damaged = new TreeMap<>();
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
      }
      // An earlier attempt may have taken the directory's room. In the first format it has history.
      boolean keepsDirectory = published.provenance().format().equals(FormatVersions.FIRST);
      stacks.add(
          stack.stream()
              .filter(it -> !broken.contains(it.family()))
              .filter(it -> keepsDirectory || it.family() != TableFamily.DIRECTORY)
              .toList());
    }

    Manifest readable = published.withSegments(stacks);
    List<List<Segment>> rewritten;
    try (EpochWorkers running = workers.begin(readable, settings.sliceMentions())) {
      Counters notes =
          running.run(
              new RewriteRecordStage(
                  published.epoch() + 1,
                  damaged,
                  backups.withOlderRecords(
                      lostSegments(environment.storage().pointer(), published, dataLoss),
                      earliestUsable(published)),
                  Set.of()));
      rewritten = WriteSegmentsStage.rewrittenStacks(notes);
      notes.payloads().forEach(note -> listParts.addPayload(RewriteRecordStage.listIn(note)));
    }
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
    RecordRepair repair = new RecordRepair(published.resolution(), Set.copyOf(damaged.keySet()));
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
              return repair.run(pipeline, erasures, decisions, asked);
            }));
    return passes.result(published.resolution(), published.provenance());
  }

  /**
   * Looks back for the last snapshot without each lost segment. Not past a purge or a salvage,
   * which have left out on purpose what those before them hold. A manifest may have been lost with
   * the segment, and is passed over then.
   */
  static Map<Long, LostSegment> lostSegments(
      EpochPointer pointer, Manifest published, DataLoss dataLoss) throws IOException {
    long earliest = earliestUsable(published);
    List<DataLoss.LostLedger> sought =
        new ArrayList<>(dataLoss.only(Kind.RECORD::equals).ledgers());
    Map<Long, LostSegment> lost = new TreeMap<>();
    sought.forEach(it -> lost.put(it.id(), new LostSegment(it.downNodes(), List.of())));
    Map<Long, Long> firstKeys =
        published.segments().stream()
            .flatMap(List::stream)
            .filter(segment -> lost.containsKey(segment.blob()))
            .collect(toMap(Segment::blob, Segment::firstKey, Math::min));
    for (long epoch = published.epoch() - 1; epoch >= earliest && !sought.isEmpty(); epoch--) {
      Optional<List<List<Segment>>> older;
      try {
        older = stacksAt(pointer, epoch, published.provenance().format());
      } catch (IOException e) {
        var unused =
            pointer.progress().attempts(); // Fails if it is the pointer that is out of reach.
        LOG.warn("The salvage cannot read epoch {}: {}", epoch, e.toString());
        continue;
      }
      if (older.isEmpty()) {
        break;
      }
      for (DataLoss.LostLedger ledger : List.copyOf(sought)) {
        // The shards may have been split since.
        int shard =
            new Sharding(older.get().size()).shardOf(firstKeys.getOrDefault(ledger.id(), 0L));
        List<Segment> record = Segment.recordOf(older.get().get(shard));
        if (record.stream().noneMatch(segment -> segment.blob() == ledger.id())) {
          lost.put(ledger.id(), new LostSegment(ledger.downNodes(), record));
          sought.remove(ledger);
        }
      }
    }
    return lost;
  }

  private static long earliestUsable(Manifest published) {
    Provenance.SalvageInfo last = published.provenance().salvage();
    return Math.max(published.erasures().rewrittenEpoch(), last == null ? 0 : last.epoch());
  }

  /** Empty unless that epoch is retained, and in this format. */
  private static Optional<List<List<Segment>>> stacksAt(
      EpochPointer pointer, long epoch, FormatVersions format) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return pointer
            .at(epoch)
            .filter(it -> it.provenance().format().equals(format))
            .map(Manifest::segments);
      } catch (IOException | UncheckedIOException e) {
        if (attempt == MANIFEST_ATTEMPTS) {
          throw new IOException(e);
        }
      }
    }
  }

  private long store(List<byte[]> parts, long epoch) throws IOException {
    Path file = environment.segments().temporary();
    try {
      try (OutputStream out = Files.newOutputStream(file)) {
        for (byte[] part : parts) {
          out.write(part);
        }
      }
      return environment.storage().blobs().put(file, epoch);
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
