package coref.inference.stages.decisions;

import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The decisions on entities that have to be checked, by their numbers, at the decision store's
 * shard.
 */
public record BindingQueue(Shard shard) {
  /** Takes either end of the decision. */
  public void add(long end) {
    long number = Bindings.decisionOf(end);
    byte[] row = shard.get(InferenceTables.BINDINGS_TO_CHECK, keyOf(number));
    LongArrayList numbers =
        LongArrayList.wrap(row == null ? new long[0] : new ByteReader(row).longs());
    if (!numbers.contains(number)) {
      numbers.add(number);
      shard.put(
          InferenceTables.BINDINGS_TO_CHECK,
          keyOf(number),
          new ByteWriter().longs(numbers.toLongArray()).toBytes());
    }
  }

  /** Removes and returns about so many. */
  public long[] take(int most) {
    LongList numbers = new LongArrayList();
    shard.scan(
        InferenceTables.BINDINGS_TO_CHECK,
        (key, row) -> {
          numbers.addAll(LongList.of(new ByteReader(row).longs()));
          return numbers.size() < most;
        });
    numbers.forEach(
        (long number) -> shard.delete(InferenceTables.BINDINGS_TO_CHECK, keyOf(number)));
    return numbers.toLongArray();
  }

  private static long keyOf(long number) {
    return Sharding.colocatedKey(DecisionStore.FIRST_KEY, number);
  }
}
