package coref.distributor.backup;

import static java.util.stream.Collectors.toSet;

import coref.distributor.checkpoint.Checkpoint;
import coref.store.backup.Backup;
import coref.store.backup.DownloadStage;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores, from the service's own backups, what a salvage would otherwise give up or rebuild. It
 * serves one attempt at the epoch after a snapshot.
 */
public final class BackupRepair {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRepair.class);

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory workers;
  private final Manifest published;
  private final DataLoss loss;
  private final Checkpoint checkpoint;
  private final OwnBackups backups;
  private final BackedUpLog log;

  /** The lost models that a backup has, by their addresses. */
  private final Map<String, byte[]> models = new HashMap<>();

  private final List<Segment> lostSegments;

  /** By blob, for those that were looked for. */
  private final Map<Long, Optional<Backup>> holders = new HashMap<>();

  /** A segment is copied once, so that all stacks which had it still agree that they do. */
  private final DownloadStage.Downloads copied = new DownloadStage.Downloads();

  public BackupRepair(
      TaskEnvironment environment,
      EpochWorkers.Factory workers,
      Manifest published,
      DataLoss loss,
      Checkpoint checkpoint)
      throws IOException {
    this.checkpoint = checkpoint;
    this.environment = environment;
    this.workers = workers;
    this.published = published;
    this.loss = loss;
    this.backups =
        new OwnBackups(environment.storage().pointer().requests(), published.provenance());
    this.log = new BackedUpLog(environment, backups, published, loss);
    Set<Long> lost = loss.blobs();
    this.lostSegments =
        published.segments().stream()
            .flatMap(List::stream)
            .filter(it -> lost.contains(it.blob()))
            .toList();
    for (String address : published.resolution().modelAddresses()) {
      if (lost.contains(Manifest.blobOfModel(address))) {
        backups.model(address).ifPresent(bytes -> models.put(address, bytes));
      }
    }
  }

  public OwnBackups backups() {
    return backups;
  }

  public BackedUpLog log() {
    return log;
  }

  /** The part of the loss of which no backup has an intact copy. */
  public DataLoss remainder() {
    Set<Long> blobs =
        Stream.concat(
                lostSegments.stream().filter(this::has).map(Segment::blob),
                models.keySet().stream().map(Manifest::blobOfModel))
            .collect(toSet());
    Set<Long> streams = log.completeStreams().keySet();
    return new DataLoss(
        loss.epoch(),
        loss.ledgers().stream()
            .filter(it -> !(it.kind() == DataLoss.Kind.LOG ? streams : blobs).contains(it.id()))
            .toList());
  }

  /** The snapshot with a copy in place of each lost segment and model that a backup has. */
  public Manifest repair() throws IOException {
    copy(lostSegments);
    return published
        .withSegments(copied.substitutedIn(published.segments()))
        .with(
            BlobModelStore.withCopies(
                published.resolution(),
                models,
                environment.storage().blobs(),
                published.epoch() + 1));
  }

  /** Whether a backup has the segment intact. */
  public boolean has(Segment segment) {
    return holderOf(segment).isPresent();
  }

  private Optional<Backup> holderOf(Segment segment) {
    return holders.computeIfAbsent(segment.blob(), blob -> backups.holderOf(segment));
  }

  /** The stack with a copy in place of each segment that {@link #has} has found in a backup. */
  public List<Segment> withCopies(List<Segment> stack) throws IOException {
    copy(stack.stream().filter(it -> holders.containsKey(it.blob())).toList());
    return copied.substitutedIn(List.of(stack)).get(0);
  }

  /** Stores those of the segments that a backup has. */
  private void copy(List<Segment> segments) throws IOException {
    Map<String, List<Segment>> wanted = new TreeMap<>();
    for (Segment segment : segments) {
      if (!copied.copies().containsKey(segment.blob())) {
        holderOf(segment)
            .ifPresent(
                backup ->
                    wanted
                        .computeIfAbsent(backup.address(), absent -> new ArrayList<>())
                        .add(segment));
      }
    }
    // A task opens its shard's segments, and some of those are lost.
    Manifest bare =
        published.withSegments(Collections.nCopies(published.sharding().shards(), List.of()));
    for (var from : wanted.entrySet()) {
      LOG.warn(
          "epoch {}: taking {} segments from {}",
          published.epoch() + 1,
          from.getValue().size(),
          from.getKey());
      try (EpochWorkers running = workers.begin(bare, published.resolution().mentions())) {
        DownloadStage files =
            new DownloadStage(from.getKey(), published.epoch() + 1, from.getValue(), List.of());
        copied.copies().putAll(checkpoint.download(files, running).copies());
      }
    }
  }
}
