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

/** The mentions of one epoch: files, or a stretch of the ingest log. Repeats do no harm. */
public interface MentionInput extends Serializable {
  MentionInput NOTHING = (part, parts, consumer) -> {};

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

  /** The items for which {@code keyOf} is in this range. */
  default MentionInput within(KeyRange keys) {
    return keys.equals(KeyRange.NONE)
        ? NOTHING
        : only(
            (mention, place) -> keys.contains(keyOf(mention)),
            (event, place) -> keys.contains(keyOf(event)));
  }

  /** That of its id. But the parties of a line stay together, under the key of their filing. */
  static long keyOf(Mention mention) {
    return ShardLookup.keyOf(
        PartyId.ofUnnumbered(mention).map(PartyId::filing).orElse(mention.id()));
  }

  static long keyOf(DecisionEvent event) {
    return ShardLookup.keyOf(event.decision().first());
  }

  /** One of several inputs that together hold what this one does: see {@link PartitionKey}. */
  default MentionInput split(long index, long of) {
    return of == 1
        ? this
        : only(
            (mention, place) -> PartitionKey.of(mention, place).isIn(index, of),
            (event, place) -> PartitionKey.ofDecision(place).isIn(index, of));
  }

  /** Chooses among items, each of which has a place that no other of the input has. */
  interface Filter<T> extends Serializable {
    boolean keeps(T item, long place);
  }

  private MentionInput only(Filter<Mention> mentions, Filter<DecisionEvent> decisions) {
    record Filtered(MentionInput all, Filter<Mention> mentions, Filter<DecisionEvent> decisions)
        implements WithDecisions {
      @Override
      public void read(int part, int parts, Consumer<Mention> to, Consumer<DecisionEvent> events) {
        readWithEpochs(part, parts, (mention, epoch) -> to.accept(mention), events);
      }

      @Override
      public void readWithEpochs(
          int part, int parts, ObjLongConsumer<Mention> to, Consumer<DecisionEvent> events) {
        long[] read = {0};
        all.readWithEpochs(
            part,
            parts,
            (mention, epoch) -> {
              if (mentions.keeps(mention, Hashes.of(part, read[0]++))) {
                to.accept(mention, epoch);
              }
            },
            event -> {
              if (decisions.keeps(event, Hashes.of(part, read[0]++))) {
                events.accept(event);
              }
            });
      }
    }
    return new Filtered(this, mentions, decisions);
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
