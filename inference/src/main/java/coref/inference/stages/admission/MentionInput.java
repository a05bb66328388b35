package coref.inference.stages.admission;

import coref.inference.context.RecoveryPass;
import coref.inference.dataflow.KeyRange;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import java.io.Serializable;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The mentions of one epoch: files, or a stretch of the ingest log. Repeats do no harm. */
public interface MentionInput extends Serializable {
  /** Reads one of {@code parts} shares, the same each time. Together they hold every mention. */
  void read(int part, int parts, Consumer<Mention> consumer);

  /** The same, with the analysts' decision events among them, if it has any. */
  default void read(
      int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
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
  record NamePass(long before, long after, boolean last, MentionInput unread)
      implements Serializable {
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
  default MentionInput as(NamePass namePass) {
    record ByName(MentionInput input, NamePass namePass) implements WithDecisions {
      @Override
      public void read(
          int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
        input.read(part, parts, mentions, decisions);
      }
    }
    return new ByName(this, namePass);
  }

  /** How its pass differs from an ordinary one, or null. */
  default RecoveryPass recovery() {
    return null;
  }

  /** Whether this pass makes up for earlier ones of its epoch, which left the model as it was. */
  default boolean endsRecovery() {
    return false;
  }

  default MentionInput endingRecovery() {
    record Ending(MentionInput input) implements WithDecisions {
      @Override
      public void read(
          int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
        input.read(part, parts, mentions, decisions);
      }

      @Override
      public NamePass namePass() {
        return input.namePass();
      }

      @Override
      public boolean endsRecovery() {
        return true;
      }
    }
    return new Ending(this);
  }

  /** Whether its pass takes up the search that earlier ones have left. */
  default boolean resumesSearch() {
    return recovery() == null;
  }

  /**
   * No mentions, for the last pass of an epoch whose decisions were regrouped in steps. It leaves
   * the search to the next epoch, since that might call for steps again.
   */
  static MentionInput afterSteps() {
    record AfterSteps() implements MentionInput {
      @Override
      public void read(int part, int parts, Consumer<Mention> consumer) {}

      @Override
      public boolean resumesSearch() {
        return false;
      }
    }
    return new AfterSteps();
  }

  /** The same mentions, for a pass of an epoch that has kept failing. */
  default MentionInput during(RecoveryPass recovery) {
    record Recovering(MentionInput input, RecoveryPass recovery) implements WithDecisions {
      @Override
      public void read(
          int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
        input.read(part, parts, mentions, decisions);
      }
    }
    return new Recovering(this, recovery);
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

  /** The same mentions, with this {@link #expectedCorpus}. */
  default MentionInput beginningLoad(long expectedCorpus) {
    record Beginning(MentionInput input, long expectedCorpus) implements WithDecisions {
      @Override
      public void read(
          int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
        input.read(part, parts, mentions, decisions);
      }
    }
    return new Beginning(this, expectedCorpus);
  }

  /**
   * One of several inputs that together hold what this one does. Items are divided by a hash of
   * their position, so that repeated halving separates any two.
   */
  default MentionInput split(long index, long of) {
    return (WithDecisions)
        (part, parts, mentions, decisions) -> {
          long[] dealt = {0};
          Predicate<Object> ours = item -> Math.floorMod(Hashes.of(part, dealt[0]++), of) == index;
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
