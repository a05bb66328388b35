package coref.cluster.storage;

import com.github.luben.zstd.Zstd;
import coref.cluster.bookkeeper.Streams;
import coref.cluster.bookkeeper.Streams.Stream;
import coref.cluster.bookkeeper.UnreadableLedgers;
import coref.cluster.zookeeper.Absences;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.store.log.Batch;
import coref.store.log.Cut;
import coref.store.log.Cut.Position;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.bookkeeper.client.api.ReadHandle;

/** The ingest log: each stream's entries are in a ledger, and its length is in {@link Streams}. */
final class LedgerLog implements IngestLog {
  /** After this long without an append, a stream's gateway is taken to be done with it, or dead. */
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

  private static final int FASTEST = 1;

  private record Taken(int changes, Cut cut) {}

  private final LazyLedgers ledgers;
  private final Absences<Stream> idle = new Absences<>(ABANDONED_AFTER);
  private volatile Taken last;

  LedgerLog(LazyLedgers ledgers) {
    this.ledgers = ledgers;
  }

  @Override
  public Appender appender() {
    return new LedgerAppender(ledgers);
  }

  /** With nothing new, it is the previous cut itself, for the price of one round. */
  @Override
  public Cut cut(Cut previous) throws IOException {
    Streams streams = ledgers.get().streams();
    int changes = streams.changes();
    if (new Taken(changes, previous).equals(last)) {
      return previous;
    }
    SortedMap<Long, Position> positions = new TreeMap<>();
    for (Stream stream : streams.all()) {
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
    last = new Taken(changes, cut);
    return cut;
  }

  @Override
  public void read(long stream, long first, long end, Consumer<Batch> consumer) throws IOException {
    read(stream, LongStream.range(first, end).toArray(), consumer);
  }

  @Override
  public void read(long stream, long[] entries, Consumer<Batch> consumer) throws IOException {
    if (entries.length > 0) {
      ReadHandle ledger = ledgers.get().open(stream);
      try {
        ledgers.get().read(ledger, entries, entry -> consumer.accept(decode(entry)));
      } finally {
        var unused = ledger.closeAsync();
      }
    }
  }

  @Override
  public void readSurvivors(
      long stream, long first, long end, List<String> goneNodes, Consumer<Batch> consumer)
      throws IOException {
    new UnreadableLedgers(ledgers.get())
        .readSurvivors(stream, first, end, goneNodes, entry -> consumer.accept(decode(entry)));
  }

  /** Drops whole streams. Later cuts leave them out: a stream's id is never used again. */
  @Override
  public synchronized void trim(Cut published) throws IOException {
    Streams streams = ledgers.get().streams();
    // Ledgers are listed before znodes, the reverse of the order in which they are made.
    Set<Long> orphans = new HashSet<>(ledgers.get().listStreams());
    List<Stream> all = streams.all();
    all.forEach(stream -> orphans.remove(stream.id()));
    ledgers.get().delete(List.copyOf(orphans));
    List<Stream> covered = all.stream().filter(s -> covers(published, s)).toList();
    Set<Stream> abandoned = idle.tooLong(covered);
    List<Stream> ended = new ArrayList<>();
    for (Stream stream : covered) {
      if (stream.sealed()) {
        ended.add(stream);
      } else if (abandoned.contains(stream)) {
        streams.seal(stream.id()).filter(s -> covers(published, s)).ifPresent(ended::add);
      }
    }
    ledgers.get().delete(ended.stream().map(Stream::id).toList());
    streams.delete(ended);
  }

  private static boolean covers(Cut cut, Stream stream) {
    return cut.of(stream.id()).equals(stream.position());
  }

  /** An entry crosses the network four times, which costs more than halving it does. */
  static byte[] encode(Batch batch) {
    return new ByteWriter()
        .varint(batch.mentions())
        .varint(batch.bytes().length)
        .bytes(Zstd.compress(batch.bytes(), FASTEST))
        .toBytes();
  }

  private static Batch decode(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    int mentions = in.count();
    int length = in.count();
    return new Batch(mentions, Zstd.decompress(in.bytes(), length));
  }
}
