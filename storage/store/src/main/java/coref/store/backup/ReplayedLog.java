package coref.store.backup;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import coref.store.BlobStore;
import coref.store.backup.BackupPoint.PublishedCut;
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
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;

/**
 * Entries that a restored epoch reads beside the service's own log. They are blobs of that epoch,
 * and are never appended to the log, so a restore that is aborted leaves none of them behind. Each
 * blob passes for a stream with a negative id. A <em>mark</em> gives the epoch that first took the
 * entries after it, or another number that puts them in that order.
 */
public final class ReplayedLog {
  private static final int ENTRIES_PER_BLOB = 4096;

  /** What a mark has in place of a count of mentions. */
  private static final int MARK = -1;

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

  /** Gives the mentions of a blob's first entries, each with the epoch that first took it, or 0. */
  public static void readWithEpochs(long stream, long end, ObjLongConsumer<Mention> consumer)
      throws IOException {
    long[] epoch = {0};
    read(
        stream,
        0,
        end,
        entry -> {
          if (isMark(entry)) {
            epoch[0] = new ByteReader(entry.bytes()).varint();
          } else {
            entry.forEach(mention -> consumer.accept(mention, epoch[0]), event -> {});
          }
        });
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

  /** Takes a stream's entries from the first on, and hands each on after a mark. */
  public static Consumer<LogEntry> marking(
      long first, LongUnaryOperator markOfEntry, Consumer<LogEntry> out) {
    long[] next = {first};
    return entry -> {
      out.accept(mark(markOfEntry.applyAsLong(next[0]++)));
      out.accept(entry);
    };
  }

  public static LogEntry mark(long epoch) {
    return new LogEntry(MARK, new ByteWriter().varint(epoch).toBytes());
  }

  /** The first epoch that is known to have taken an entry of the log, or else the next one. */
  private static long epochOf(List<PublishedCut> cuts, long stream, long entry) {
    return cuts.stream()
        .filter(it -> it.cut().of(stream).entries() > entry)
        .findFirst()
        .map(PublishedCut::epoch)
        .orElse(cuts.get(cuts.size() - 1).epoch() + 1);
  }

  private static boolean isMark(LogEntry entry) {
    return entry.mentions() == MARK;
  }

  private static long mentionsIn(LogEntry entry) {
    return isMark(entry) ? 0 : entry.mentions();
  }

  /**
   * Stores the piece's mentions, and gives its decisions to the consumer. Returns the stream and
   * its end. It has to be called in a task.
   */
  static Map.Entry<Long, Cut.StreamPosition> store(
      LogPiece piece, BackupPoint point, Backup backup, long epoch, Consumer<LogEntry> decisions)
      throws IOException {
    TaskEnvironment environment = TaskEnvironment.current();
    LogPiece.EntrySource mentions =
        out ->
            fetch(
                piece,
                backup,
                piece.first(),
                piece.end(),
                environment.segments(),
                marking(
                    piece.first(),
                    entry -> epochOf(point.epochs(), piece.stream(), entry),
                    entry -> {
                      if (entry.hasMentions() || isMark(entry)) {
                        out.accept(entry);
                      } else {
                        decisions.accept(entry);
                      }
                    }));
    return store(mentions, environment, epoch);
  }

  /** Returns the one stream that holds these entries, and its end. */
  public static Map.Entry<Long, Cut.StreamPosition> store(
      LogPiece.EntrySource entries, TaskEnvironment environment, long epoch) throws IOException {
    LongSummaryStatistics stored = new LongSummaryStatistics();
    try (SegmentCache.TemporaryFile file = environment.segments().temporaryFile()) {
      LogPiece.write(
          out -> entries.forEach(out.andThen(entry -> stored.accept(mentionsIn(entry)))),
          file.path());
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
      var stream = store(some::forEach, environment, epoch);
      streams.put(stream.getKey(), stream.getValue());
    }
    return streams;
  }
}
