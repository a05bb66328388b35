package coref.replication.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import coref.coordination.zookeeper.FailureDetector;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.LineReader;
import coref.replication.bookkeeper.StreamPositions;
import coref.replication.bookkeeper.StreamPositions.StreamState;
import coref.replication.bookkeeper.UnreadableLedgerDetector;
import coref.replication.log.PositionForwarder;
import coref.replication.log.PositionUpdate;
import coref.replication.log.StreamAppender;
import coref.store.log.Cut;
import coref.store.log.Cut.StreamPosition;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.bookkeeper.client.api.ReadHandle;

/**
 * The ingest log: each stream's entries are in a ledger, and its length is in {@link
 * StreamPositions}.
 */
final class LedgerIngestLog implements IngestLog {
  /** After this long without an append, a stream's gateway is taken to be done with it, or dead. */
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

  private static final int FASTEST = 1;
  private static final int LONG_WINDOW_BITS = 22;

  private record LastCut(int changes, Cut cut) {}

  private final LazyLedgerClient ledgers;
  private final FailureDetector<StreamState> idle = new FailureDetector<>(ABANDONED_AFTER);
  private volatile LastCut last;

  LedgerIngestLog(LazyLedgerClient ledgers) {
    this.ledgers = ledgers;
  }

  @Override
  public StreamAppender appender() {
    return new LedgerAppender(
        ledgers, update -> CompletableFuture.completedFuture(false), /* notesMark= */ false);
  }

  StreamAppender appender(PositionForwarder positions) {
    return new LedgerAppender(ledgers, positions::offer, /* notesMark= */ true);
  }

  void record(List<PositionUpdate> updates) throws IOException {
    LedgerAppender.record(ledgers.get(), updates);
  }

  /** With nothing new, it is the previous cut itself, for the price of one round. */
  @Override
  public Cut cut(Cut previous) throws IOException {
    StreamPositions streams = ledgers.get().streams();
    int changes = streams.changeCount();
    if (new LastCut(changes, previous).equals(last)) {
      return previous;
    }
    SortedMap<Long, StreamPosition> positions = new TreeMap<>();
    for (StreamState stream : streams.all()) {
      if (stream.position().entries() < previous.of(stream.id()).entries()) {
        throw new IOException("The log has gone backwards: " + stream);
      }
      if (stream.position().entries() > 0) {
        positions.put(stream.id(), stream.position());
      }
    }
    boolean grown =
        positions.entrySet().stream().anyMatch(s -> !s.getValue().equals(previous.of(s.getKey())));
    Cut cut = grown ? new Cut(positions) : previous;
    last = new LastCut(changes, cut);
    return cut;
  }

  @Override
  public void read(long stream, long first, long end, Consumer<LogEntry> consumer)
      throws IOException {
    if (first < end) {
      ReadHandle ledger = ledgers.get().open(stream);
      try {
        ledgers.get().read(ledger, first, end, entry -> consumer.accept(decode(entry)));
      } finally {
        var unused = ledger.closeAsync();
      }
    }
  }

  @Override
  public void readSurvivors(
      long stream, long first, long end, List<String> goneNodes, Consumer<LogEntry> consumer)
      throws IOException {
    new UnreadableLedgerDetector(ledgers.get())
        .readSurvivors(
            stream,
            first,
            end,
            goneNodes::contains,
            (number, entry) -> consumer.accept(decode(entry)));
  }

  @Override
  public Set<Long> streams() throws IOException {
    StreamPositions streams = ledgers.get().streams();
    var unusedAfterQuorumRound = streams.changeCount();
    Set<Long> ids = new HashSet<>(ledgers.get().listStreams());
    streams.all().forEach(stream -> ids.add(stream.id()));
    return ids;
  }

  @Override
  public void seal(Set<Long> streams) throws IOException {
    for (long stream : streams) {
      var unused = ledgers.get().streams().seal(stream);
    }
  }

  /** A stream is either listed and sealed here, or is created later and so reads the mark. */
  @Override
  public void mark(long ticket) throws IOException {
    ledgers.get().streams().raiseMark(ticket);
    seal(streams());
  }

  /** Drops whole streams. Later cuts leave them out: a stream's id is never used again. */
  @Override
  public synchronized void trim(Cut published) throws IOException {
    StreamPositions streams = ledgers.get().streams();
    // Ledgers are listed before znodes, the reverse of the order in which they are made.
    Set<Long> orphans = new HashSet<>(ledgers.get().listStreams());
    List<StreamState> all = streams.all();
    all.forEach(stream -> orphans.remove(stream.id()));
    ledgers.get().delete(List.copyOf(orphans));
    List<StreamState> covered = all.stream().filter(s -> covers(published, s)).toList();
    Set<StreamState> abandoned = idle.timedOut(covered);
    List<StreamState> ended = new ArrayList<>();
    for (StreamState stream : covered) {
      if (stream.sealed()) {
        ended.add(stream);
      } else if (abandoned.contains(stream)) {
        streams.seal(stream.id()).filter(s -> covers(published, s)).ifPresent(ended::add);
      }
    }
    ledgers.get().delete(ended.stream().map(StreamState::id).toList());
    streams.delete(ended);
  }

  private static boolean covers(Cut cut, StreamState stream) {
    return cut.of(stream.id()).equals(stream.position());
  }

  /** An entry crosses the network four times, which costs more than halving it does. */
  static byte[] encode(LogEntry batch) {
    return new ByteWriter()
        .varint(batch.mentions())
        .varint(batch.bytes().length)
        .bytes(compress(batch.bytes()))
        .toBytes();
  }

  /**
   * A filing's entry may repeat a field of a whole line for each party. A bookie takes 5 MiB, so
   * the repeats have to be found.
   */
  private static byte[] compress(byte[] bytes) {
    if (bytes.length <= LineReader.MAX_LINE_BYTES) {
      return Zstd.compress(bytes, FASTEST);
    }
    try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
      return zstd.setLevel(FASTEST).setLong(LONG_WINDOW_BITS).compress(bytes);
    }
  }

  private static LogEntry decode(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    int mentions = in.count();
    int length = in.count();
    return new LogEntry(mentions, Zstd.decompress(in.bytes(), length));
  }
}
