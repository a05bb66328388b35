package coref.distributor.rebuild;

import static java.util.stream.Collectors.toSet;

import coref.dataflow.Counters;
import coref.dataflow.codec.Hashes;
import coref.distributor.backup.BackedUpLog;
import coref.distributor.backup.BackupRepair;
import coref.distributor.checkpoint.Checkpoint;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.LossList;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.rebuild.RecordRepair;
import coref.model.mentions.Mention;
import coref.store.Orders;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DataLoss.Kind;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a snapshot that names no lost ledger, from all that survives. Like a rebuild it publishes
 * nothing: the next epoch is built on its result, so the loss takes effect with that epoch or not
 * at all.
 */
public final class Salvager {
  private static final Logger LOG = LoggerFactory.getLogger(Salvager.class);

  /** Makes one for an attempt. */
  public interface Factory {
    Salvager lasting();

    /** It abandons any stage once the condition holds. */
    Salvager stoppingIf(BooleanSupplier condition);
  }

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

  private BackupRepair fromBackups(Manifest published, DataLoss dataLoss) throws IOException {
    return new BackupRepair(environment, workers, published, dataLoss, rebuilder.checkpoint());
  }

  /** The part of the loss that no backup of this service makes good. */
  public DataLoss withoutBackedUp(Manifest published, DataLoss dataLoss) throws IOException {
    return fromBackups(published, dataLoss).remainder();
  }

  /**
   * The base of the next epoch, after a loss to which nobody has agreed. It fails rather than give
   * anything up.
   */
  public Manifest repair(Manifest published, DataLoss dataLoss) throws IOException {
    BackupRepair fromBackups = fromBackups(published, dataLoss);
    if (!fromBackups.remainder().irreplaceable().isEmpty()) {
      throw new IOException("The backups no longer give all that is lost");
    }
    return withBackedUpLog(withoutLosses(fromBackups, new HashSet<>()), fromBackups.log());
  }

  /** Builds the next epoch. It has to cut the log again, since survivors were appended anew. */
  public interface NextEpoch {
    Manifest buildOn(Manifest base) throws IOException, InterruptedException;
  }

  /** What an earlier attempt has finished is used only if it could read the same. */
  public void dependOn(ReadableParts readable) throws IOException {
    rebuilder.checkpoint().dependOn("survivors " + readable.fingerprint());
  }

  /** Returns the next epoch, with the list of what it has given up. */
  public Manifest salvage(Manifest published, DataLoss dataLoss, NextEpoch epoch)
      throws IOException, InterruptedException {
    // An upload that waits would be dropped once the log's survivors are published.
    Optional<SnapshotRebuilder.RebuildJob> restore =
        published.isEmpty() ? rebuilder.jobFor(published, true) : Optional.empty();
    Manifest base = restore.isEmpty() ? published : restore.get().run();
    BackupRepair fromBackups = fromBackups(base, dataLoss);
    boolean repairsRecord = fromBackups.remainder().count(Kind.RECORD) > 0;
    Set<DecisionEvent> waiting = new HashSet<>();
    Manifest next =
        epoch.buildOn(withBackedUpLog(withoutLosses(fromBackups, waiting), fromBackups.log()));
    return repairsRecord || !waiting.isEmpty() ? withListCompleted(next, waiting) : next;
  }

  /** Adds what is known only once the salvage's epoch has been built. */
  private Manifest withListCompleted(Manifest next, Set<DecisionEvent> waiting) throws IOException {
    Provenance.SalvageInfo salvage = next.provenance().salvage();
    Set<String> ids =
        waiting.stream().filter(it -> !it.revokes()).map(it -> it.decision().id()).collect(toSet());
    Counters list = new Counters();
    list.report(LossList.PARTS, environment.storage().blobs().read(salvage.listBlob()));
    try (EpochWorkers running = workers.begin(next, 0)) {
      list.add(running.run(new ListWaitingDecisionsStage(ids, salvage.mentions() > 0)));
      list.add(running.run(new ListMovesStage(next.resolution().generation(), next.epoch())));
    }
    return next.with(
        next.provenance()
            .after(
                new Provenance.SalvageInfo(
                    salvage.epoch(),
                    store(list.reports(LossList.PARTS), salvage.epoch()),
                    salvage.unpublishedMentions(),
                    salvage.mentions(),
                    salvage.decisions() + list.get(ListWaitingDecisionsStage.ENDED),
                    salvage.salt())));
  }

  /** Appends anew what waits in the lost streams that the backups have whole, and skips those. */
  private Manifest withBackedUpLog(Manifest base, BackedUpLog log) throws IOException {
    for (var stream : log.completeStreams().entrySet()) {
      var unused = appendSurvivors(log, stream.getKey(), base.cut(), stream.getValue(), List.of());
    }
    return base.covering(log.completeStreams());
  }

  /**
   * If it gives anything up, it adds the decision events that the log still has to {@code waiting}.
   */
  private Manifest withoutLosses(BackupRepair fromBackups, Set<DecisionEvent> waiting)
      throws IOException {
    DataLoss dataLoss = fromBackups.remainder();
    if (!dataLoss.irreplaceable().isEmpty()) {
      fromBackups.backups().requireAllRead();
    }
    Manifest published = fromBackups.repair();
    if (dataLoss.ledgers().isEmpty() && !published.needsUpgrade()) {
      return published;
    }
    LOG.warn("epoch {}: going on without {}", published.epoch() + 1, dataLoss.ledgers());
    Set<Long> lostBlobs = dataLoss.blobs();
    if (dataLoss.irreplaceable().isEmpty()) {
      return rebuilder.rebuildMakingRoom(published, lostBlobs::contains);
    }
    Counters parts = new Counters();
    long salt = new SecureRandom().nextLong();
    environment.storage().access().appendAudit(Orders.startOfSalvage(salt));
    Orders orders = Orders.read(environment.storage().access(), published.provenance());
    if (!orders.gaps().isEmpty()) {
      fromBackups.backups().addOrdersTo(orders);
      fromBackups.backups().requireAllRead();
    }
    // After the orders, each of which is therefore in this cut or in the snapshot.
    Cut cut = environment.storage().log().cut(published.cut());
    waiting.addAll(dropWaiting(orders, fromBackups.log(), published.cut(), cut, dataLoss));
    Manifest base = published;
    if (dataLoss.count(Kind.RECORD) > 0) {
      base =
          rebuilder.makingRoom(
              published,
              TableFamily.DIRECTORY::equals,
              () ->
                  rebuilder.rebuild(
                      salvageRecord(published, fromBackups, orders, cut, parts),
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
    Map<Long, Cut.StreamPosition> taken = new TreeMap<>();
    long unpublished = 0;
    for (DataLoss.LostLedger ledger : dataLoss.irreplaceable()) {
      if (ledger.kind() == Kind.LOG) {
        long gone =
            appendSurvivors(
                fromBackups.log(),
                ledger.id(),
                published.cut(),
                cut.of(ledger.id()),
                ledger.downNodes());
        taken.put(ledger.id(), cut.of(ledger.id()));
        unpublished += gone;
        ledgers.add("log", ledger.id(), gone);
      } else if (ledger.kind() == Kind.WEIGHTS) {
        ledgers.add("weights", ledger.id());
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
    ResolutionState before = published.resolution();
    long listed = parts.get(RecordRepair.LISTED_MENTIONS);
    // An older snapshot may also bring back mentions, which must not hide the lost ones.
    long lostMentions = Math.max(listed, before.mentions() - resolution.mentions());
    long unknown = lostMentions - listed - parts.get(EntityLosses.MISSING);
    if (unknown > 0) {
      ledgers.add("unknown-entity", unknown);
    }
    Counters list = new Counters();
    ledgers.addTo(list);
    list.add(parts);

    Provenance.SalvageInfo salvage =
        new Provenance.SalvageInfo(
            published.epoch() + 1,
            store(list.reports(LossList.PARTS), published.epoch() + 1),
            unpublished,
            lostMentions,
            Math.max(0, before.decisions() - resolution.decisions()),
            salt);
    return base.covering(taken).with(resolution).with(base.provenance().after(salvage));
  }

  /** The snapshot as bytes, and the parts of the list. */
  private record SalvagedRecord(byte[] snapshot, Counters parts) implements Serializable {}

  /** It is one step, which holds for as long as the loss and the orders stay the same. */
  private Manifest salvageRecord(
      Manifest published, BackupRepair fromBackups, Orders orders, Cut cut, Counters parts)
      throws IOException {
    DataLoss dataLoss = fromBackups.remainder();
    String inputs =
        Stream.of(
                dataLoss.ledgers(),
                Checkpoint.hashOf(published.segments()),
                new TreeSet<>(orders.erasures()),
                new TreeSet<>(orders.requestedErasures()),
                orders.decisions(),
                new TreeMap<>(orders.requestedDecisions()),
                new TreeSet<>(orders.gaps()))
            .toList()
            .toString();
    SalvagedRecord salvaged =
        rebuilder
            .checkpoint()
            .step(
                "salvage " + Hashes.of(inputs),
                () -> {
                  Counters found = new Counters();
                  Manifest repaired =
                      new RecordSalvager(environment, workers, settings, fromBackups)
                          .run(published, dataLoss, orders, cut, found);
                  return new SalvagedRecord(repaired.toBytes(), found);
                },
                (result, steps) -> steps.keep(Manifest.fromBytes(result.snapshot).blobs()));
    parts.add(salvaged.parts);
    return Manifest.fromBytes(salvaged.snapshot);
  }

  /**
   * Leaves out the decision events that the next epoch reads anyway, with their notes, and returns
   * them.
   */
  private static Set<DecisionEvent> dropWaiting(
      Orders orders, BackedUpLog log, Cut published, Cut cut, DataLoss dataLoss)
      throws IOException {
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
    return waiting;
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
  private long appendSurvivors(
      BackedUpLog log, long stream, Cut published, Cut.StreamPosition to, List<String> goneNodes)
      throws IOException {
    Cut.StreamPosition from = published.of(stream);
    long[] gone = {to.mentions() - from.mentions()};
    try (IngestLog.Appender appender = environment.storage().log().appender()) {
      log.readSurvivors(
          stream,
          from.entries(),
          to.entries(),
          goneNodes,
          batch -> {
            appender.append(batch).join();
            gone[0] -= batch.mentions();
          });
    }
    return gone[0];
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
