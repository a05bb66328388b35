package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.stages.decisions.BindingQueue;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.DecisionStoreWriter;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Decision;
import coref.model.factors.ConstraintFactor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Tells the decision store whether each "same" that was gathered holds, and else what obstructs it.
 */
record RecordOutcomesStage(List<byte[]> outcomes) implements Stage {
  private static final int MAX_LISTED = 16;

  /** Takes the entities that have its mentions, the one with most of them first. */
  static void report(long same, List<UnpackedEntity> holders, Counters counters) {
    ConstraintFactor main = holders.get(0).summary().constraints();
    List<ConstraintFactor> others =
        holders.stream().skip(1).map(holder -> holder.summary().constraints()).toList();
    long[] separations =
        others.stream().flatMapToLong(main::separations).distinct().sorted().toArray();
    long[] otherSames =
        others.stream()
            .flatMapToLong(other -> other.bindings().sames())
            .filter(one -> one != same)
            .distinct()
            .sorted()
            .toArray();
    counters.addPayload(
        new ByteWriter()
            .fixed64(same)
            .varint(others.size())
            .longs(separations)
            .longs(otherSames)
            .toBytes());
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (shard.sharding().shardOf(DecisionStore.FIRST_KEY) != shard.index()) {
      return;
    }
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    for (byte[] outcome : outcomes) {
      ByteReader in = new ByteReader(outcome);
      long same = in.fixed64();
      boolean holds = in.varint() == 0;
      long[] separations = in.longs();
      LongStream.concat(Arrays.stream(separations), Arrays.stream(in.longs()))
          .forEach(obstacle -> new BindingQueue(shard).await(same, obstacle));
      List<Decision> against =
          Arrays.stream(separations)
              .mapToObj(writer.store()::withEnd)
              .flatMap(Optional::stream)
              .map(found -> found.getValue().decision())
              .distinct()
              .limit(MAX_LISTED)
              .toList();
      Map.Entry<Long, DecisionState> found = writer.store().withEnd(same).orElseThrow();
      writer.replace(
          found.getKey(), found.getValue(), found.getValue().withOutcome(holds, against));
    }
  }
}
