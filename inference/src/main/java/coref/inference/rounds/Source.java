package coref.inference.rounds;

import coref.model.Mention;
import java.io.Serializable;
import java.util.function.Consumer;

/** The mentions of one epoch: files, or a stretch of the ingest log. Repeats do no harm. */
public interface Source extends Serializable {
  /** Reads one of {@code parts} shares, the same each time. Together they hold every mention. */
  void read(int part, int parts, Consumer<Mention> consumer);
}
