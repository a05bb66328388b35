package coref.distributor.backup;

import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.admission.Verdict;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.store.backup.ReplayedLog;
import coref.store.log.Cut;
import coref.store.snapshot.Provenance;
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
 *
 * @param pastNumberingUpTo the last mark whose filings version 0.4.0 has numbered, or 0
 */
public record ReplayedMentions(Cut streams, Wanted wanted, long pastNumberingUpTo)
    implements MentionInput {
  public interface Wanted extends Predicate<Mention>, Serializable {}

  public ReplayedMentions(Cut streams) {
    this(streams, mention -> true, 0);
  }

  public ReplayedMentions(Provenance.Replay replay) {
    this(replay.mentions(), mention -> true, replay.pastNumberingUpTo());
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
                boolean isPast =
                    epoch > 0
                        && epoch <= pastNumberingUpTo
                        && PartyId.ofUnnumbered(mention).isPresent();
                mentions.accept(mention, isPast ? Verdict.CORRECTION.stamp(epoch) : epoch);
              }
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
