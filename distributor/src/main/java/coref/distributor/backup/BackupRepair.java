package coref.distributor.backup;

import static java.util.stream.Collectors.toSet;

import coref.store.Orders;
import coref.store.Storage;
import coref.store.backup.AccessRestore;
import coref.store.backup.Backup;
import coref.store.backup.BackupState;
import coref.store.backup.DownloadStage;
import coref.store.backup.PointName;
import coref.store.backup.TargetState;
import coref.store.compaction.LostSegment;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes from the service's own backups what a salvage would otherwise give up or rebuild. Nothing
 * of the record is given up while a backup cannot be read.
 */
public final class BackupRepair {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRepair.class);

  private final Storage storage;
  private final EpochWorkers.Factory workers;
  private final Manifest published;
  private final List<Backup> backups = new ArrayList<>();

  /** By blob, for those that were looked for. */
  private final Map<Long, Optional<Backup>> holders = new HashMap<>();

  /** A segment is copied once, so that all stacks which had it still agree that they do. */
  private final DownloadStage.Downloads copied =
      new DownloadStage.Downloads(new HashMap<>(), new TreeMap<>());

  /** The last failure to read a backup, or null. */
  private IOException unreadable;

  /** For one attempt at the epoch after this snapshot. */
  public BackupRepair(Storage storage, EpochWorkers.Factory workers, Manifest published)
      throws IOException {
    this.storage = storage;
    this.workers = workers;
    this.published = published;
    BackupState state = BackupState.read(storage.pointer().requests());
    for (TargetState target : state.targets().stream().filter(TargetState::hasBackup).toList()) {
      try {
        Backup backup = Backup.open(target.address());
        if (backup.owner().startsWith(state.ownerPrefix(published.provenance()))) {
          backups.add(backup);
        }
      } catch (IOException e) {
        passOver(target.address(), e);
      }
    }
  }

  private void passOver(String address, IOException failure) {
    // Any user can read this in the status, so it does not name the target.
    unreadable =
        new IOException(
            "A backup may have what is lost, and cannot be read. Mend its target, or give it up with `coref backup --forget`");
    LOG.warn("The salvage cannot read the backup in {}: {}", address, failure.toString());
  }

  /** The part of the loss of which no backup has an intact copy. */
  public DataLoss remainderOf(DataLoss loss) {
    Set<Long> saved =
        segmentsIn(loss).stream()
            .filter(it -> holderOf(it).isPresent())
            .map(Segment::blob)
            .collect(toSet());
    return new DataLoss(
        loss.epoch(),
        loss.ledgers().stream()
            .filter(it -> it.kind() == DataLoss.Kind.LOG || !saved.contains(it.id()))
            .toList());
  }

  /** The snapshot with a copy in place of each lost segment that a backup has. */
  public Manifest repair(DataLoss loss) throws IOException {
    copy(segmentsIn(loss));
    return published.withSegments(copied.substitutedIn(published.segments()));
  }

  private List<Segment> segmentsIn(DataLoss loss) {
    Set<Long> lost =
        loss.only(kind -> kind != DataLoss.Kind.LOG).ledgers().stream()
            .map(DataLoss.LostLedger::id)
            .collect(toSet());
    return published.segments().stream()
        .flatMap(List::stream)
        .filter(it -> lost.contains(it.blob()))
        .toList();
  }

  /**
   * A segment that is newer than the backups may be a merge of files that they have. So its holes
   * are filled from the newest backup, if more can be read of that than of the snapshot before the
   * segment.
   *
   * @param earliest no older epoch may be used
   */
  public Map<Long, LostSegment> withOlderRecords(Map<Long, LostSegment> lost, long earliest)
      throws IOException {
    Optional<Manifest> saved =
        newestSnapshot()
            .filter(
                it ->
                    it.epoch() >= earliest
                        && it.provenance().format().equals(published.provenance().format()));
    Map<Long, LostSegment> better = saved.isEmpty() ? lost : withRecordsOf(saved.get(), lost);
    if (unreadable != null) {
      throw unreadable;
    }
    return better;
  }

  private Map<Long, LostSegment> withRecordsOf(Manifest saved, Map<Long, LostSegment> lost)
      throws IOException {
    List<Segment> current = published.segments().stream().flatMap(List::stream).toList();
    Set<Long> sound =
        current.stream().map(Segment::blob).filter(it -> !lost.containsKey(it)).collect(toSet());
    Map<Long, LostSegment> better = new TreeMap<>();
    for (Segment segment : current) {
      LostSegment known = lost.get(segment.blob());
      if (known != null && !better.containsKey(segment.blob())) {
        List<Segment> then =
            Segment.recordOf(saved.segments().get(saved.sharding().shardOf(segment.firstKey())));
        List<Segment> before =
            readableBytes(then, sound) > readableBytes(known.before(), sound)
                ? then
                : known.before();
        copy(before.stream().filter(it -> !sound.contains(it.blob())).toList());
        better.put(
            segment.blob(),
            new LostSegment(known.goneNodes(), copied.substitutedIn(List.of(before)).get(0)));
      }
    }
    return better;
  }

  private long readableBytes(List<Segment> record, Set<Long> sound) throws IOException {
    List<Segment> readable = new ArrayList<>();
    for (Segment segment : record) {
      if (sound.contains(segment.blob())
          || holderOf(segment).isPresent()
          || storage.blobs().hasAll(List.of(List.of(segment)))) {
        readable.add(segment);
      }
    }
    return Segment.bytesOf(readable);
  }

  private Optional<Manifest> newestSnapshot() {
    List<Manifest> newest = new ArrayList<>();
    for (Backup backup : backups) {
      try {
        List<PointName> points = backup.catalog().points();
        if (!points.isEmpty()) {
          newest.add(backup.manifest(points.get(points.size() - 1).epoch()));
        }
      } catch (IOException e) {
        passOver(backup.address(), e);
      }
    }
    return newest.stream().max(Comparator.comparingLong(Manifest::epoch));
  }

  /** Adds the erasures, decisions and revocations of the backups, for a trail that has gaps. */
  public void addOrdersTo(Orders orders) {
    for (Backup backup : backups) {
      try {
        Orders saved = new AccessRestore(backup, 0).orders(published.provenance());
        orders.erasures().addAll(saved.erasures());
        orders.decisions().addAll(saved.decisions());
        saved
            .decisions()
            .forEach(event -> orders.requestedDecisions().remove(event.decision().id()));
      } catch (IOException e) {
        passOver(backup.address(), e);
      }
    }
  }

  private Optional<Backup> holderOf(Segment segment) {
    return holders.computeIfAbsent(
        segment.blob(),
        blob -> List.copyOf(backups).stream().filter(it -> has(it, segment)).findFirst());
  }

  private boolean has(Backup backup, Segment segment) {
    try {
      return backup.hasIntact(segment);
    } catch (IOException e) {
      passOver(backup.address(), e);
      backups.remove(backup);
      return false;
    }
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
        copied
            .copies()
            .putAll(
                new DownloadStage(from.getKey(), published.epoch() + 1, from.getValue(), List.of())
                    .runOn(running)
                    .copies());
      }
    }
  }
}
