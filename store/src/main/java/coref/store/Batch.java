package coref.store;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Checked mentions in their binary form, back to back: one entry of the ingest log. */
public record Batch(int mentions, byte[] bytes) {
  private static final int TARGET_BYTES = 256 << 10;

  /** The mentions as batches, none much larger than {@value #TARGET_BYTES} bytes plus one line. */
  public static List<Batch> of(Iterable<Mention> mentions) {
    List<Batch> batches = new ArrayList<>();
    ByteWriter out = new ByteWriter();
    int count = 0;
    for (Mention mention : mentions) {
      mention.writeTo(out);
      count++;
      if (out.size() >= TARGET_BYTES) {
        batches.add(new Batch(count, out.toBytes()));
        out.clear();
        count = 0;
      }
    }
    if (count > 0) {
      batches.add(new Batch(count, out.toBytes()));
    }
    return batches;
  }

  public void forEach(Consumer<Mention> consumer) {
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      consumer.accept(Mention.readFrom(in));
    }
  }
}
