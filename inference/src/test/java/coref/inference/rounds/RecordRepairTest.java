package coref.inference.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.rows.Lookup;
import coref.inference.rows.Resolution;
import coref.inference.stage.LocalWorkers;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class RecordRepairTest {
  /** The mark is in a newer segment than the mention, so it outlives the loss of the older one. */
  @Test
  void aLostMentionThatWasMarkedForUnsealingDoesNotFailTheNextEpoch() {
    try (LocalWorkers workers = new LocalWorkers(1, 1)) {
      workers.run((shard, mail, tally) -> mail.post(Channels.MENTIONS_TO_UNSEAL, 7));
      workers.run(
          (shard, mail, tally) -> {
            Unsealing.apply(new Lookup(shard, Resolution.EMPTY), shard, mail);
            assertThat(Unsealing.marked(shard)).hasSize(1);
          });

      new RecordRepair(Resolution.EMPTY, Set.of(0)).run(workers);

      workers.run(
          (shard, mail, tally) -> {
            Lookup lookup = new Lookup(shard, Resolution.EMPTY);
            assertThat(Unsealing.affordable(shard, lookup, Settings.STANDARD)).isEmpty();
          });
    }
  }
}
