package coref.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.FilingBoundaries;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One entry of the ingest log: checked mentions in their binary form, back to back. Or else one
 * decision event, after a zero byte, with which no mention begins. The log counts it as a mention.
 */
public record LogEntry(int mentions, byte[] bytes) {
  private static final int TARGET_BYTES = 256 << 10;

  /**
   * The parties of a filing repeat its fields, which the log compresses. No line has this much that
   * is not repeated, so a longer run of parties is no line, and may be divided.
   */
  private static final int MAX_UNREPEATED_BYTES = 3 * LineReader.MAX_LINE_BYTES;

  /**
   * The mentions as batches, none much larger than {@value #TARGET_BYTES} bytes plus one line. A
   * filing on one line lies in one batch, so it is stored whole or not at all.
   */
  public static List<LogEntry> of(Iterable<Mention> mentions) {
    List<LogEntry> batches = new ArrayList<>();
    Batcher batcher = new Batcher(batches::add);
    mentions.forEach(batcher::add);
    batcher.flush();
    return batches;
  }

  /** Makes such batches of mentions that come one by one. */
  public static final class Batcher {
    private final Consumer<LogEntry> batches;
    private final LongConsumer memory;
    private final FilingBoundaries lines = new FilingBoundaries();
    private final ByteWriter out = new ByteWriter();

    /** What the batch has before {@link #out}. One array would be copied as it grows. */
    private final List<byte[]> chunks = new ArrayList<>();

    private int count;
    private long unrepeated;
    private Mention last;

    public Batcher(Consumer<LogEntry> batches) {
      this(batches, bytes -> {});
    }

    /**
     * @param memory is charged with the bytes of the batches as they grow
     */
    public Batcher(Consumer<LogEntry> batches, LongConsumer memory) {
      this.batches = batches;
      this.memory = memory;
    }

    public void add(Mention mention) {
      boolean continuesLine = lines.continuesLine(mention);
      if (out.size() >= TARGET_BYTES) {
        endChunk();
      }
      if (!chunks.isEmpty() && (!continuesLine || unrepeated > MAX_UNREPEATED_BYTES)) {
        flush();
      }
      int before = out.size();
      mention.writeTo(out);
      unrepeated += out.size() - before - (continuesLine ? repeatedBytes(mention) : 0);
      last = mention;
      count++;
    }

    /** Those of its id, its filing and its further fields that the last mention has too. */
    private int repeatedBytes(Mention mention) {
      int bytes = 0;
      if (mention.doc() != null && mention.doc().equals(last.doc())) {
        bytes += utf8Length(mention.doc()) * (mention.id().startsWith(mention.doc()) ? 2 : 1);
      }
      for (Map.Entry<String, String> field : mention.extra().entrySet()) {
        if (field.getValue().equals(last.extra().get(field.getKey()))) {
          bytes += utf8Length(field.getKey()) + utf8Length(field.getValue());
        }
      }
      return bytes;
    }

    private static int utf8Length(String text) {
      return text.getBytes(UTF_8).length;
    }

    private void endChunk() {
      if (out.size() > 0) {
        memory.accept(out.size());
        chunks.add(out.toBytes());
        out.clear();
      }
    }

    private byte[] joinedChunks() {
      ByteBuffer joined = ByteBuffer.allocate(chunks.stream().mapToInt(it -> it.length).sum());
      chunks.forEach(joined::put);
      return joined.array();
    }

    /** Hands over the mentions that are in no batch yet. */
    public void flush() {
      if (count > 0) {
        endChunk();
        LogEntry batch = new LogEntry(count, chunks.size() == 1 ? chunks.get(0) : joinedChunks());
        chunks.clear();
        count = 0;
        unrepeated = 0;
        batches.accept(batch);
      }
    }
  }

  public static LogEntry of(DecisionEvent event) {
    ByteWriter out = new ByteWriter().varint(0);
    event.writeTo(out);
    return new LogEntry(1, out.toBytes());
  }

  /** The same, in which each body has an {@link Mention#afterTicket} of at least this one. */
  public LogEntry after(long ticket) {
    if (ticket == 0 || !hasMentions()) {
      return this;
    }
    ByteWriter out = new ByteWriter(bytes.length + Long.BYTES * mentions);
    forEach(
        it -> {
          boolean isBody = !it.isTombstone() && !it.isWithdrawal();
          (isBody && it.afterTicket() < ticket ? it.withAfterTicket(ticket) : it).writeTo(out);
        },
        event -> {});
    return new LogEntry(mentions, out.toBytes());
  }

  /** False for a decision event. The bytes of entries that have mentions may be joined. */
  public boolean hasMentions() {
    return bytes.length > 0 && bytes[0] != 0;
  }

  public void forEach(Consumer<Mention> consumer, Consumer<DecisionEvent> decisions) {
    if (bytes.length > 0 && bytes[0] == 0) {
      decisions.accept(
          DecisionEvent.readFrom(new ByteReader(Arrays.copyOfRange(bytes, 1, bytes.length))));
      return;
    }
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      consumer.accept(Mention.readFrom(in));
    }
  }
}
