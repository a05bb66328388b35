package coref.store.epoch;

import coref.inference.decisions.Ruling;
import coref.inference.rounds.Source;
import coref.model.Mention;
import coref.store.Cut;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The mentions between two cuts of the ingest log, shared out by entries. */
record LogSource(List<Stretch> stretches) implements Source.WithRulings {
  /** A stream's entries from first up to end, and how many mentions they hold. */
  record Stretch(long stream, long first, long end, long mentions) implements Serializable {
    /** Where to divide it so that about this many of its mentions come before. */
    long entryAfter(long count) {
      if (count >= mentions) {
        return end;
      }
      return count <= 0 ? first : first + (long) ((double) count / mentions * (end - first));
    }
  }

  static LogSource between(Cut previous, Cut cut) {
    List<Stretch> stretches = new ArrayList<>();
    cut.streams()
        .forEach(
            (stream, to) -> {
              Cut.Position from = previous.of(stream);
              if (to.entries() > from.entries()) {
                // At least one, so that a stretch is read whatever the log has counted.
                long mentions = Math.max(1, to.mentions() - from.mentions());
                stretches.add(new Stretch(stream, from.entries(), to.entries(), mentions));
              }
            });
    return new LogSource(stretches);
  }

  boolean isEmpty() {
    return stretches.isEmpty();
  }

  @Override
  public void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings) {
    long total = stretches.stream().mapToLong(Stretch::mentions).sum();
    long before = 0;
    for (Stretch stretch : stretches) {
      long first = stretch.entryAfter(total * part / parts - before);
      long end = stretch.entryAfter(total * (part + 1) / parts - before);
      if (first < end) {
        try {
          Site.current()
              .storage()
              .log()
              .read(stretch.stream, first, end, batch -> batch.forEach(mentions, rulings));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      before += stretch.mentions;
    }
  }
}
