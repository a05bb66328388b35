package coref.store.backup;

import coref.store.BlobStore;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Entries that a restored epoch reads beside the service's own log. They are blobs of that epoch,
 * and are never appended to the log, so a restore that is aborted leaves none of them behind. Each
 * blob passes for a stream with a negative id.
 */
public final class ReplayedLog {
  private static final int ENTRIES_PER_BLOB = 4096;

  private ReplayedLog() {}

  /** Reads from such a blob, or else from the log. It has to be called in a task. */
  public static void read(long stream, long first, long end, Consumer<LogEntry> consumer)
      throws IOException {
    TaskEnvironment environment = TaskEnvironment.current();
    if (stream >= 0) {
      environment.storage().log().read(stream, first, end, consumer);
      return;
    }
    try (SegmentCache.TemporaryFile file = environment.segments().temporaryFile()) {
      environment.storage().blobs().fetch(~stream, file.path());
      LogPiece.read(file.path(), first, end, consumer);
    } catch (IOException e) {
      throw new BlobStore.UnreadableBlobException(~stream, e);
    }
  }

  /** Gives the stream's entries from first up to end, once the whole piece has been checked. */
  public static void fetch(
      LogPiece piece,
      Backup backup,
      long first,
      long end,
      SegmentCache folder,
      Consumer<LogEntry> consumer)
      throws IOException {
    try (SegmentCache.TemporaryFile file = folder.temporaryFile();
        InputStream in = backup.get(piece.file())) {
      Files.copy(in, file.path());
      piece.requireIntact(file.path());
      LogPiece.read(file.path(), first - piece.first(), end - piece.first(), consumer);
    }
  }

  /**
   * Stores the piece's mentions, and gives its decisions to the consumer. Returns the stream and
   * its end. It has to be called in a task.
   */
  static Map.Entry<Long, Cut.StreamPosition> store(
      LogPiece piece, Backup backup, long epoch, Consumer<LogEntry> decisions) throws IOException {
    TaskEnvironment environment = TaskEnvironment.current();
    LongSummaryStatistics stored = new LongSummaryStatistics();
    LogPiece.EntrySource mentions =
        out ->
            fetch(
                piece,
                backup,
                piece.first(),
                piece.end(),
                environment.segments(),
                entry -> {
                  if (entry.hasMentions()) {
                    stored.accept(entry.mentions());
                    out.accept(entry);
                  } else {
                    decisions.accept(entry);
                  }
                });
    try (SegmentCache.TemporaryFile file = environment.segments().temporaryFile()) {
      LogPiece.write(mentions, file.path());
      return Map.entry(
          ~environment.storage().blobs().put(file.path(), epoch),
          new Cut.StreamPosition(stored.getCount(), stored.getSum()));
    }
  }

  /** Returns the streams that hold these entries. */
  public static Map<Long, Cut.StreamPosition> store(
      List<LogEntry> entries, TaskEnvironment environment, long epoch) throws IOException {
    Map<Long, Cut.StreamPosition> streams = new TreeMap<>();
    for (int from = 0; from < entries.size(); from += ENTRIES_PER_BLOB) {
      List<LogEntry> some =
          entries.subList(from, Math.min(entries.size(), from + ENTRIES_PER_BLOB));
      try (SegmentCache.TemporaryFile file = environment.segments().temporaryFile()) {
        LogPiece.write(some::forEach, file.path());
        streams.put(
            ~environment.storage().blobs().put(file.path(), epoch),
            new Cut.StreamPosition(some.size(), some.stream().mapToLong(LogEntry::mentions).sum()));
      }
    }
    return streams;
  }
}
