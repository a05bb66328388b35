package coref.inference.stages.admission;

import coref.dataflow.KeyRange;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.io.Serializable;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** The mentions of one epoch: files, or a stretch of the ingest log. Repeats do no harm. */
public interface MentionInput extends Serializable {
  MentionInput NOTHING = (part, parts, consumer) -> {};

  /** The parties of a one-line filing are numbered together, unless a pass must be tiny. */
  long MAX_SHARES_OF_WHOLE_FILINGS = 1 << 16;

  /** Reads one of {@code parts} shares, the same each time. Together they hold every mention. */
  void read(int part, int parts, Consumer<Mention> consumer);

  /** The same, with the analysts' decision events among them, if it has any. */
  default void read(
      int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
    read(part, parts, mentions);
  }

  /**
   * The same, with the epoch that first took each mention if they are replayed, and otherwise 0. It
   * may bear a {@link Verdict#stamp}.
   */
  default void readWithEpochs(
      int part, int parts, ObjLongConsumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
    read(part, parts, mention -> mentions.accept(mention, 0), decisions);
  }

  /** The mentions whose ids have these keys, and the decision events whose first mention has. */
  default MentionInput within(KeyRange keys) {
    return (WithDecisions)
        (part, parts, mentions, decisions) -> {
          if (!keys.equals(KeyRange.NONE)) {
            read(
                part,
                parts,
                onlyIf(mention -> keys.contains(keyOf(mention)), mentions),
                onlyIf(event -> keys.contains(keyOf(event)), decisions));
          }
        };
  }

  /** What {@link #within} goes by. */
  static long keyOf(Mention mention) {
    return ShardLookup.keyOf(mention.id());
  }

  static long keyOf(DecisionEvent event) {
    return ShardLookup.keyOf(event.decision().first());
  }

  /**
   * One of several inputs that together hold what this one does. Items are divided by a hash of
   * their position, so that repeated halving separates any two.
   */
  default MentionInput split(long index, long of) {
    return (WithDecisions)
        (part, parts, mentions, decisions) -> {
          long[] dealt = {0};
          String[] lastFiling = {null};
          Predicate<Object> ours =
              item -> {
                String filing =
                    of <= MAX_SHARES_OF_WHOLE_FILINGS && item instanceof Mention mention
                        ? PartyId.ofUnnumbered(mention).map(PartyId::filing).orElse(null)
                        : null;
                if (filing == null || !filing.equals(lastFiling[0])) {
                  dealt[0]++;
                }
                lastFiling[0] = filing;
                return Math.floorMod(Hashes.of(part, dealt[0] - 1), of) == index;
              };
          read(part, parts, onlyIf(ours, mentions), onlyIf(ours, decisions));
        };
  }

  private static <T> Consumer<T> onlyIf(Predicate<? super T> wanted, Consumer<T> consumer) {
    return item -> {
      if (wanted.test(item)) {
        consumer.accept(item);
      }
    };
  }

  /** The parts that join an input while it is being read. It stays in the distributor. */
  interface LateParts {
    LateParts NONE = number -> Optional.empty();

    /** Counted from 0, and the same each time. It may wait to see whether there is one. */
    Optional<MentionInput> part(int number);
  }

  /** A source that may have decision events. */
  interface WithDecisions extends MentionInput {
    @Override
    void read(int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions);

    @Override
    default void read(int part, int parts, Consumer<Mention> consumer) {
      read(part, parts, consumer, event -> {});
    }
  }
}
