package coref.inference.rounds;

import coref.model.Mention;
import java.io.Serializable;
import java.util.function.Consumer;

/** The mentions of one epoch: files, or a stretch of the ingest log. Repeats do no harm. */
public interface Source extends Serializable {
  /** Reads one of {@code parts} shares, the same each time. Together they hold every mention. */
  void read(int part, int parts, Consumer<Mention> consumer);

  /** One of so many sources that together hold this one's mentions, dealt one by one. */
  default Source share(long index, long of) {
    return (part, parts, consumer) -> {
      long[] dealt = {part};
      read(
          part,
          parts,
          mention -> {
            if (dealt[0]++ % of == index) {
              consumer.accept(mention);
            }
          });
    };
  }
}
