package coref.store.log;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One entry of the ingest log: checked mentions in their binary form, back to back. Or else one
 * decision event, after a zero byte, with which no mention begins. The log counts it as a mention.
 */
public record LogEntry(int mentions, byte[] bytes) {
  private static final int TARGET_BYTES = 256 << 10;

  /** The mentions as batches, none much larger than {@value #TARGET_BYTES} bytes plus one line. */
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
    private final ByteWriter out = new ByteWriter();
    private int count;

    public Batcher(Consumer<LogEntry> batches) {
      this.batches = batches;
    }

    public void add(Mention mention) {
      mention.writeTo(out);
      count++;
      if (out.size() >= TARGET_BYTES) {
        flush();
      }
    }

    /** Hands over the mentions that are in no batch yet. */
    public void flush() {
      if (count > 0) {
        batches.accept(new LogEntry(count, out.toBytes()));
        out.clear();
        count = 0;
      }
    }
  }

  public static LogEntry of(DecisionEvent event) {
    ByteWriter out = new ByteWriter().varint(0);
    event.writeTo(out);
    return new LogEntry(1, out.toBytes());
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
