package coref.store.local;

import coref.common.ThreadPools;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The ingest log as numbered files, each a stream. One thread writes the newest, with one fsync for
 * all the batches that are waiting. The newest file is never trimmed, so no number is used twice.
 */
final class LocalIngestLog implements IngestLog, AutoCloseable {
  private record QueuedBatch(
      LogEntry batch, Precondition precondition, CompletableFuture<Void> done)
      implements Precondition.Pending {}

  private final Path folder;
  private final long fileBytes;
  private final NavigableMap<Long, LogFile> streams = new ConcurrentSkipListMap<>();
  private final Queue<QueuedBatch> waiting = new ConcurrentLinkedQueue<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(ThreadPools.background("log-writer"));
  private long nextStream;

  /** Null until the first append, and after a failed one. */
  private LogFile open;

  /** The stream before {@code firstUnused} is known to have been begun. */
  LocalIngestLog(Path folder, long firstUnused, long fileBytes) throws IOException {
    this.folder = folder;
    this.fileBytes = fileBytes;
    for (long stream : LogFile.numbers(folder, "log")) {
      streams.put(stream, LogFile.recover(fileOf(stream)));
      nextStream = stream + 1;
    }
    if (nextStream < firstUnused) {
      throw new IOException(
          fileOf(firstUnused - 1)
              + " is missing, and may have held acknowledged mentions, erasures and decisions. Put the log back, or create that file empty and send the recent ones again");
    }
  }

  @Override
  public Appender appender() {
    return new Appender() {
      @Override
      public CompletableFuture<Void> append(LogEntry batch, Precondition precondition) {
        QueuedBatch entry = new QueuedBatch(batch, precondition, new CompletableFuture<>());
        waiting.add(entry);
        try {
          writer.execute(LocalIngestLog.this::writeWaiting);
        } catch (RejectedExecutionException e) {
          entry.done.completeExceptionally(new IOException("the log is closed"));
        }
        return entry.done;
      }

      @Override
      public long backlog(Cut published) {
        return cut(published).mentionsSince(published);
      }

      @Override
      public void close() {}
    };
  }

  private void writeWaiting() {
    List<QueuedBatch> polled = new ArrayList<>();
    long bytes = 0;
    for (QueuedBatch next; bytes < fileBytes && (next = waiting.poll()) != null; ) {
      polled.add(next);
      bytes += next.batch.bytes().length;
    }
    List<QueuedBatch> group = Precondition.admit(polled);
    if (group.isEmpty()) {
      return;
    }
    try {
      if (open == null || open.bytes() >= fileBytes) {
        beginStream();
      }
      open.append(group.stream().map(QueuedBatch::batch).toList());
      group.forEach(entry -> entry.done.complete(null));
    } catch (IOException | RuntimeException e) {
      // After a failed fsync, nobody knows what the file holds beyond its last good entry.
      open = null;
      group.forEach(entry -> entry.done.completeExceptionally(e));
    }
  }

  private void beginStream() throws IOException {
    long stream = nextStream++;
    open = LogFile.create(fileOf(stream));
    streams.put(stream, open);
  }

  @Override
  public Set<Long> streams() {
    return Set.copyOf(streams.keySet());
  }

  /** All but the newest have ended anyway. */
  @Override
  public void seal(Set<Long> ending) throws IOException {
    Callable<Void> roll =
        () -> {
          beginStream();
          return null;
        };
    ThreadPools.runAll(writer, List.of(roll));
  }

  @Override
  public Cut cut(Cut previous) {
    SortedMap<Long, Cut.StreamPosition> positions = new TreeMap<>();
    streams.forEach(
        (stream, file) -> {
          Cut.StreamPosition now = file.position();
          Cut.StreamPosition before = previous.of(stream);
          positions.put(stream, now.entries() >= before.entries() ? now : before);
        });
    return new Cut(positions);
  }

  @Override
  public void read(long stream, long first, long end, Consumer<LogEntry> consumer)
      throws IOException {
    stream(stream).read(first, end, consumer);
  }

  @Override
  public void readSurvivors(
      long stream, long first, long end, List<String> goneNodes, Consumer<LogEntry> consumer)
      throws IOException {
    LogFile file = stream(stream);
    long stored = file.position().entries();
    file.read(Math.min(first, stored), Math.min(end, stored), consumer, () -> {});
  }

  private LogFile stream(long stream) throws IOException {
    LogFile file = streams.get(stream);
    if (file == null) {
      throw new IOException(fileOf(stream) + " has been trimmed");
    }
    return file;
  }

  /** The streams that are known to be damaged where this cut does not hold them. */
  List<Long> damagedAfter(Cut published) {
    streams.values().forEach(LogFile::noticeRepair);
    return streams.entrySet().stream()
        .filter(it -> it.getValue().isDamagedFrom(published.of(it.getKey()).entries()))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public void trim(Cut published) throws IOException {
    Map.Entry<Long, LogFile> newest = streams.lastEntry();
    if (newest == null) {
      return;
    }
    for (Map.Entry<Long, LogFile> stream : streams.headMap(newest.getKey()).entrySet()) {
      if (stream.getValue().position().entries() <= published.of(stream.getKey()).entries()) {
        stream.getValue().delete();
        streams.remove(stream.getKey());
      }
    }
  }

  private Path fileOf(long stream) {
    return folder.resolve(stream + ".log");
  }

  /** Finishes the appends that are waiting. */
  @Override
  public void close() {
    writer.shutdown();
    try {
      writer.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
