package coref.inference.stages.rebuild;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.Presence;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.SubEntityExpander;
import coref.model.mentions.Mention;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordRepairTest {
  private static final ErasureRepair NO_ERASURES =
      new ErasureRepair(Set.of(), Set.of(), /* allEntitiesSurvive= */ false, false);

  /** Either may be out of date: the assignment of the one, or the quarantine of the other. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aQuarantinedMentionThatIsNoLongerAloneIsMarkedToLeave(
      int damagedShard, boolean allEntitiesSurvive) {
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
            if (allEntitiesSurvive && shard.sharding().shardOf(7) == shard.index()) {
              ByteWriter row = new ByteWriter();
              new EntityMembers(new long[] {0, shard.sharding().firstKey(1)}, List.of())
                  .writeTo(row);
              shard.put(InferenceTables.of(0).entities(), 7, row.toBytes());
            }
          });

      new RecordRepair(ResolutionState.EMPTY, 1, Set.of(damagedShard), Map.of())
          .run(
              workers,
              new ErasureRepair(Set.of(), Set.of(), allEntitiesSurvive, false),
              List.of(),
              Map.of());

      workers.run(
          (shard, exchange, counters) -> {
            if (shard.index() == 0) {
              assertThat(QuarantineEntry.fromRow(shard.get(InferenceTables.QUARANTINE, 0)))
                  .isEqualTo(new QuarantineEntry(QuarantineEntry.NOT_ALONE, "a bug"));
            }
          });
    }
  }

  @Test
  void anAssignmentThatItsEntityDeniesIsGivenUp() throws IOException {
    List<String> list = repairBeside(new EntityMembers(new long[] {0}, List.of()));

    assertThat(list).singleElement().asString().startsWith("new-entity\tm1\t");
  }

  @Test
  void anAssignmentThatNoEntityConfirmsIsListed() throws IOException {
    String entity = EntityIds.format(7);
    List<EntityMembers.MemberPage> lostPage = List.of(new EntityMembers.MemberPage(9, 1));

    assertThat(repairBeside(null))
        .containsExactly("maybe-moved\tm0\t" + entity, "maybe-moved\tm1\t" + entity);
    assertThat(repairBeside(new EntityMembers(new long[] {0}, lostPage)))
        .containsExactly("maybe-moved\tm1\t" + entity);
    assertThat(repairBeside(new EntityMembers(new long[] {0, 1}, List.of()))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMentionThatNoEntityListsIsWithheldAndNeverErased(boolean ordersAreLost) throws IOException {
    List<String> list =
        repairBeside(
            new EntityMembers(new long[] {0}, List.of()),
            new ErasureRepair(Set.of(), Set.of(), /* allEntitiesSurvive= */ true, ordersAreLost),
            (shard, exchange, counters) -> {
              ShardLookup lookup = new ShardLookup(shard, ResolutionState.EMPTY);
              assertThat(lookup.isWithdrawn(1)).isTrue();
              assertThat(lookup.isErased(1)).isFalse();
              Presence presence = Withdrawal.at(shard, 1).presenceWith(lookup.bestBody(1));
              assertThat(presence.isOut(0)).isTrue();
              assertThat(presence.isOut(1)).as("in a higher revision").isFalse();
              assertThat(presence.afterSend(1).isOut(0)).as("after a later load").isFalse();
            });

    assertThat(list).containsExactly(ordersAreLost ? "withdrawn-or-erased\tm1" : "withdrawn\tm1");
  }

  /** The list for two mentions that are assigned to an entity with this row, or with none. */
  private static List<String> repairBeside(EntityMembers members) throws IOException {
    return repairBeside(members, NO_ERASURES, (shard, exchange, counters) -> {});
  }

  private static List<String> repairBeside(
      EntityMembers members, ErasureRepair erasures, Stage check) throws IOException {
    ByteWriter out = new ByteWriter();
    if (members != null) {
      members.writeTo(out);
    }
    byte[] row = out.toBytes();
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      workers.run(
          (shard, exchange, counters) -> {
            for (long handle = 0; handle < 2; handle++) {
              ByteWriter body = new ByteWriter();
              new Mention("m" + handle, null, Mention.Type.PERSON, "Ada King", Map.of(), null)
                  .writeTo(body);
              shard.put(InferenceTables.MENTIONS, handle, body.toBytes());
              shard.put(
                  InferenceTables.of(0).assignments(),
                  handle,
                  new Assignment(7, EntityIds.NONE).toRow());
            }
            if (row.length > 0) {
              shard.put(InferenceTables.of(0).entities(), 7, row);
            }
          });
      Counters lost =
          new RecordRepair(ResolutionState.EMPTY, 1, Set.of(0), Map.of())
              .run(workers, erasures, List.of(), Map.of());
      workers.run(check);
      List<String> list = new ArrayList<>();
      for (byte[] part : lost.reports(LossList.PARTS)) {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(part))) {
          new String(in.readAllBytes(), UTF_8).lines().forEach(list::add);
        }
      }
      return list;
    }
  }

  /** The mark is in a newer segment than the mention, so it outlives the loss of the older one. */
  @Test
  void aLostMentionThatWasMarkedForUnsealingDoesNotFailTheNextEpoch() {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      workers.run(
          Stage.of(
              new Channels().sends(SubEntityExpander.MENTION_MARKS),
              (shard, exchange, counters) ->
                  exchange.send(SubEntityExpander.MENTION_MARKS, 7, new byte[1])));
      workers.run(
          Stage.of(
              EntityUpdates.APPLYING,
              (shard, exchange, counters) -> {
                SubEntityExpander.apply(
                    new ShardLookup(shard, ResolutionState.EMPTY), shard, exchange);
                assertThat(SubEntityExpander.marked(shard)).hasSize(1);
              }));

      new RecordRepair(ResolutionState.EMPTY, 1, Set.of(0), Map.of())
          .run(workers, NO_ERASURES, List.of(), Map.of());

      workers.run(
          (shard, exchange, counters) -> {
            ShardLookup lookup = new ShardLookup(shard, ResolutionState.EMPTY);
            assertThat(
                    SubEntityExpander.markedWithinBudget(
                        shard, lookup, InferenceSettings.STANDARD, handle -> true))
                .isEmpty();
          });
    }
  }
}
