package coref.inference.stages.admission;

import coref.inference.context.Recovery;
import coref.inference.dataflow.KeyRange;
import coref.inference.schema.Lookup;
import coref.inference.stages.decisions.Ruling;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import java.io.Serializable;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The mentions of one epoch: files, or a stretch of the ingest log. Repeats do no harm. */
public interface Source extends Serializable {
  /** Reads one of {@code parts} shares, the same each time. Together they hold every mention. */
  void read(int part, int parts, Consumer<Mention> consumer);

  /** The same, with the analysts' rulings among them, if it has any. */
  default void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings) {
    read(part, parts, mentions);
  }

  /**
   * If these mentions begin a load, the size of the corpus that a new model is to be made for, and
   * otherwise 0. What is stored must then be little enough to rescore in one epoch.
   */
  default long expectedCorpus() {
    return 0;
  }

  /**
   * A pass that takes an epoch's mentions of some names only.
   *
   * @param before the size of the corpus before the whole epoch
   * @param after the most that it can be after it
   * @param last whether the corpus has all names again after it
   * @param unread what the later passes take, if this one is to begin with a fit to the whole load;
   *     otherwise null
   */
  record NamePass(long before, long after, boolean last, Source unread) implements Serializable {
    public boolean doubling() {
      return after > 2 * before;
    }
  }

  /** Whether its pass begins with a fit, whatever the model in use. */
  default boolean beginsLoad() {
    return expectedCorpus() > 0 || (namePass() != null && namePass().unread() != null);
  }

  /** Null if its mentions are of any names. */
  default NamePass namePass() {
    return null;
  }

  /** The same mentions, with this {@link #namePass}. */
  default Source as(NamePass namePass) {
    record ByName(Source source, NamePass namePass) implements WithRulings {
      @Override
      public void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings) {
        source.read(part, parts, mentions, rulings);
      }
    }
    return new ByName(this, namePass);
  }

  /** How its pass differs from an ordinary one, or null. */
  default Recovery recovery() {
    return null;
  }

  /** The same mentions, for a pass of an epoch that has kept failing. */
  default Source during(Recovery recovery) {
    record Recovering(Source source, Recovery recovery) implements WithRulings {
      @Override
      public void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings) {
        source.read(part, parts, mentions, rulings);
      }
    }
    return new Recovering(this, recovery);
  }

  /** The mentions whose ids have these keys, and the rulings whose first mention has. */
  default Source within(KeyRange keys) {
    return (WithRulings)
        (part, parts, mentions, rulings) -> {
          if (!keys.equals(KeyRange.NONE)) {
            read(
                part,
                parts,
                onlyIf(mention -> keys.contains(keyOf(mention)), mentions),
                onlyIf(ruling -> keys.contains(keyOf(ruling)), rulings));
          }
        };
  }

  /** What {@link #within} goes by. */
  static long keyOf(Mention mention) {
    return Lookup.keyOf(mention.id());
  }

  static long keyOf(Ruling ruling) {
    return Lookup.keyOf(ruling.decision().first());
  }

  /** The same mentions, with this {@link #expectedCorpus}. */
  default Source beginningLoad(long expectedCorpus) {
    record Beginning(Source source, long expectedCorpus) implements WithRulings {
      @Override
      public void read(int part, int parts, Consumer<Mention> mentions, Consumer<Ruling> rulings) {
        source.read(part, parts, mentions, rulings);
      }
    }
    return new Beginning(this, expectedCorpus);
  }

  /**
   * One of so many sources that together hold what this one does. Items are dealt by a hash of
   * their part and place, so that halving a share again and again parts any two.
   */
  default Source share(long index, long of) {
    return (WithRulings)
        (part, parts, mentions, rulings) -> {
          long[] dealt = {0};
          Predicate<Object> ours = item -> Math.floorMod(Hashes.of(part, dealt[0]++), of) == index;
          read(part, parts, onlyIf(ours, mentions), onlyIf(ours, rulings));
        };
  }

  private static <T> Consumer<T> onlyIf(Predicate<? super T> wanted, Consumer<T> consumer) {
    return item -> {
      if (wanted.test(item)) {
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
