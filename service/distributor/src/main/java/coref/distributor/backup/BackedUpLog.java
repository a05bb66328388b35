package coref.distributor.backup;

import static java.util.stream.Collectors.toMap;

import coref.distributor.backup.OwnBackups.SavedPiece;
import coref.store.backup.ReplayedLog;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What the backups have of the entries that wait in lost streams of the log. */
public final class BackedUpLog {
  private final TaskEnvironment environment;
  private final Cut published;
  private final Cut acknowledged;

  /** By stream: intact pieces in the order of their entries, each of which adds some. */
  private final Map<Long, List<SavedPiece>> pieces = new HashMap<>();

  private final Set<Long> complete = new TreeSet<>();

  BackedUpLog(TaskEnvironment environment, OwnBackups backups, Manifest snapshot, DataLoss loss)
      throws IOException {
    this.environment = environment;
    this.published = snapshot.cut();
    List<DataLoss.LostLedger> lost = loss.only(DataLoss.Kind.LOG::equals).ledgers();
    this.acknowledged = lost.isEmpty() ? published : environment.storage().log().cut(published);
    List<SavedPiece> saved =
        new ArrayList<>(lost.isEmpty() ? List.of() : backups.logAfter(snapshot.epoch()));
    saved.sort(Comparator.comparingLong(it -> it.piece().first()));
    lost.forEach(stream -> choosePieces(stream.id(), saved, backups));
  }

  private void choosePieces(long stream, List<SavedPiece> saved, OwnBackups backups) {
    List<SavedPiece> chosen = new ArrayList<>();
    long reached = published.of(stream).entries();
    boolean hasGap = false;
    for (SavedPiece one : saved) {
      if (one.piece().stream() == stream && one.piece().end() > reached && isIntact(one, backups)) {
        chosen.add(one);
        hasGap |= one.piece().first() > reached;
        reached = one.piece().end();
      }
    }
    pieces.put(stream, chosen);
    if (!chosen.isEmpty() && !hasGap && reached == acknowledged.of(stream).entries()) {
      complete.add(stream);
    }
  }

  private boolean isIntact(SavedPiece one, OwnBackups backups) {
    OwnBackups.Read<Boolean> check =
        () -> {
          read(one, one.piece().end(), one.piece().end(), entry -> {});
          return true;
        };
    return backups.read(one.backup(), check).isPresent();
  }

  private void read(SavedPiece from, long first, long end, Consumer<LogEntry> consumer)
      throws IOException {
    ReplayedLog.fetch(from.piece(), from.backup(), first, end, environment.segments(), consumer);
  }

  /** The ends of the lost streams of which the backups have every entry that waits. */
  public Map<Long, Cut.StreamPosition> completeStreams() {
    return complete.stream().collect(toMap(stream -> stream, acknowledged::of));
  }

  /** As {@link IngestLog#readSurvivors}, with the entries that only a backup has. */
  public void readSurvivors(
      long stream, long first, long end, List<String> goneNodes, Consumer<LogEntry> consumer)
      throws IOException {
    IngestLog log = environment.storage().log();
    long next = first;
    for (SavedPiece one : pieces.getOrDefault(stream, List.of())) {
      long from = Math.max(next, one.piece().first());
      long to = Math.min(end, one.piece().end());
      if (from < to) {
        if (next < from) {
          log.readSurvivors(stream, next, from, goneNodes, consumer);
        }
        read(one, from, to, consumer);
        next = to;
      }
    }
    if (next < end) {
      log.readSurvivors(stream, next, end, goneNodes, consumer);
    }
  }
}
