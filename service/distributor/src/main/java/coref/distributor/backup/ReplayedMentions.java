package coref.distributor.backup;

import coref.dataflow.KeyRange;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.store.backup.ReplayedLog;
import coref.store.log.Cut;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * The wanted mentions of a {@link ReplayedLog}. All bodies of an id go to one pass, each with the
 * epoch that first took it, so that they are admitted in the same order again.
 */
public record ReplayedMentions(Cut streams, Filter wanted) implements MentionInput {
  public interface Filter extends Predicate<Mention>, Serializable {}

  public ReplayedMentions(Cut streams) {
    this(streams, mention -> true);
  }

  /** One of several inputs that together hold what this one does, and have no id in common. */
  public ReplayedMentions shareOfIds(long index, long of) {
    return only(mention -> Math.floorMod(Hashes.of(keyOfFamily(mention), 0), of) == index);
  }

  /** A party of a filing may get any of that filing's ids. */
  private static long keyOfFamily(Mention mention) {
    return ShardLookup.keyOf(PartyId.parse(mention.id()).map(PartyId::filing).orElse(mention.id()));
  }

  @Override
  public MentionInput within(KeyRange keys) {
    return only(mention -> keys.contains(MentionInput.keyOf(mention)));
  }

  private ReplayedMentions only(Filter also) {
    return new ReplayedMentions(streams, mention -> wanted.test(mention) && also.test(mention));
  }

  @Override
  public void read(int part, int parts, Consumer<Mention> consumer) {
    readWithEpochs(part, parts, (mention, epoch) -> consumer.accept(mention), event -> {});
  }

  @Override
  public void readWithEpochs(
      int part, int parts, ObjLongConsumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
    List<Long> all = List.copyOf(streams.streams().keySet());
    try {
      for (int at = part; at < all.size(); at += parts) {
        ReplayedLog.readWithEpochs(
            all.get(at),
            streams.of(all.get(at)).entries(),
            (mention, epoch) -> {
              if (wanted.test(mention)) {
                mentions.accept(mention, epoch);
              }
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
