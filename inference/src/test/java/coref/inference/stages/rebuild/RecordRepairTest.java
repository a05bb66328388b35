package coref.inference.stages.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.InferenceSettings;
import coref.inference.dataflow.InMemoryWorkers;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.updates.SubEntityExpander;
import coref.model.codec.ByteWriter;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordRepairTest {
  private static final ErasureRepair NO_ERASURES =
      new ErasureRepair(Set.of(), Set.of(), true, false);

  /** Either may be out of date: the assignment of the one, or the quarantine of the other. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQuarantinedMentionThatIsNoLongerAloneIsMarkedToLeave(int damagedShard) {
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      workers.run(
          (shard, exchange, counters) -> {
            long handle = shard.sharding().firstKey(shard.index());
            ByteWriter body = new ByteWriter();
            new Mention("m" + shard.index(), null, Mention.Type.PERSON, "Ada King", Map.of(), null)
                .writeTo(body);
            shard.put(InferenceTables.MENTIONS, handle, body.toBytes());
            shard.put(
                InferenceTables.of(0).assignments(),
                handle,
                new Assignment(7, EntityIds.NONE).toRow());
            if (shard.index() == 0) {
              shard.put(
                  InferenceTables.QUARANTINE, handle, new QuarantineEntry(0, "a bug").toRow());
            }
          });

      new RecordRepair(ResolutionState.EMPTY, Set.of(damagedShard))
          .run(workers, NO_ERASURES, List.of(), Map.of());

      workers.run(
          (shard, exchange, counters) -> {
            if (shard.index() == 0) {
              assertThat(QuarantineEntry.fromRow(shard.get(InferenceTables.QUARANTINE, 0)))
                  .isEqualTo(new QuarantineEntry(QuarantineEntry.NOT_ALONE, "a bug"));
            }
          });
    }
  }

  /** The mark is in a newer segment than the mention, so it outlives the loss of the older one. */
  @Test
  void aLostMentionThatWasMarkedForUnsealingDoesNotFailTheNextEpoch() {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      workers.run(
          (shard, exchange, counters) ->
              exchange.send(MessageChannels.MENTIONS_TO_EXPAND, 7).bytes(new byte[1]));
      workers.run(
          (shard, exchange, counters) -> {
            SubEntityExpander.apply(new ShardLookup(shard, ResolutionState.EMPTY), shard, exchange);
            assertThat(SubEntityExpander.marked(shard)).hasSize(1);
          });

      new RecordRepair(ResolutionState.EMPTY, Set.of(0))
          .run(workers, NO_ERASURES, List.of(), Map.of());

      workers.run(
          (shard, exchange, counters) -> {
            ShardLookup lookup = new ShardLookup(shard, ResolutionState.EMPTY);
            assertThat(
                    SubEntityExpander.markedWithinBudget(shard, lookup, InferenceSettings.STANDARD))
                .isEmpty();
          });
    }
  }
}
