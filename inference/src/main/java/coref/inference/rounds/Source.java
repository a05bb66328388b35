package coref.inference.rounds;

import coref.inference.decisions.Ruling;
import coref.model.Hashes;
import coref.model.Mention;
import java.io.Serializable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The mentions of one epoch: files, or a stretch of the ingest log. Repeats do no harm. */
public interface Source extends Serializable {
  /** Reads one of {@code parts} shares, the same each time. Together they hold every mention. */
  void read(int part, int parts, Consumer<Mention> consumer);

  /** The same, with the analysts' rulings among them, if it has any. */
  default void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings) {
    read(part, parts, mentions);
  }

  /** Whether these are the first mentions of a load, of which about as many again are waiting. */
  default boolean beginsLoad() {
    return false;
  }

  /** The same mentions, of which {@link #beginsLoad} is true. */
  default Source beginningLoad() {
    record Beginning(Source source) implements WithRulings {
      @Override
      public void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings) {
        source.read(part, parts, mentions, rulings);
      }

      @Override
      public boolean beginsLoad() {
        return true;
      }
    }
    return new Beginning(this);
  }

  /**
   * One of so many sources that together hold what this one does. Items are dealt by a hash of
   * their part and place, so that halving a share again and again parts any two.
   */
  default Source share(long index, long of) {
    return (WithRulings)
        (part, parts, mentions, rulings) -> {
          long[] dealt = {0};
          BooleanSupplier ours = () -> Math.floorMod(Hashes.of(part, dealt[0]++), of) == index;
          read(part, parts, onlyIf(ours, mentions), onlyIf(ours, rulings));
        };
  }

  private static <T> Consumer<T> onlyIf(BooleanSupplier wanted, Consumer<T> consumer) {
    return item -> {
      if (wanted.getAsBoolean()) {
        consumer.accept(item);
      }
    };
  }

  /** A source that may have rulings. */
  interface WithRulings extends Source {
    @Override
    void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings);

    @Override
    default void read(int part, int parts, Consumer<Mention> consumer) {
      read(part, parts, consumer, ruling -> {});
    }
  }
}
