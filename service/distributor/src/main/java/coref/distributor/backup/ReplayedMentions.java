package coref.distributor.backup;

import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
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
 * The wanted mentions of a {@link ReplayedLog}, each with the epoch that first took it, so that the
 * bodies of an id are admitted in the same order again.
 */
public record ReplayedMentions(Cut streams, Wanted wanted) implements MentionInput {
  public interface Wanted extends Predicate<Mention>, Serializable {}

  public ReplayedMentions(Cut streams) {
    this(streams, mention -> true);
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
