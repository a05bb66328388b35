package coref.inference.stages.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.Settings;
import coref.inference.dataflow.LocalWorkers;
import coref.inference.schema.Assignment;
import coref.inference.schema.Channels;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Quarantined;
import coref.inference.schema.Resolution;
import coref.inference.schema.Tables;
import coref.inference.updates.Unsealing;
import coref.model.codec.ByteWriter;
import coref.model.mentions.Mention;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordRepairTest {
  /** Either may be out of date: the assignment of the one, or the quarantine of the other. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQuarantinedMentionThatIsNoLongerAloneIsMarkedToLeave(int damagedShard) {
    try (LocalWorkers workers = new LocalWorkers(2, 1)) {
      workers.run(
          (shard, mail, tally) -> {
            long handle = shard.sharding().firstKey(shard.index());
            ByteWriter body = new ByteWriter();
            new Mention("m" + shard.index(), null, Mention.Type.PERSON, "Ada King", Map.of(), null)
                .writeTo(body);
            shard.put(Tables.MENTIONS, handle, body.toBytes());
            shard.put(Tables.of(0).assignments(), handle, new Assignment(7, Ids.NONE).toRow());
            if (shard.index() == 0) {
              shard.put(Tables.QUARANTINE, handle, new Quarantined(0, "a bug").toRow());
            }
          });

      new RecordRepair(Resolution.EMPTY, Set.of(damagedShard)).run(workers);

      workers.run(
          (shard, mail, tally) -> {
            if (shard.index() == 0) {
              assertThat(Quarantined.fromRow(shard.get(Tables.QUARANTINE, 0)))
                  .isEqualTo(new Quarantined(Quarantined.NOT_ALONE, "a bug"));
            }
          });
    }
  }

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
