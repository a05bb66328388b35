package coref.inference.stages.decisions;

import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * The decisions on entities that have to be checked, by their numbers, at the decision store's
 * shard. A "same" that other decisions obstruct waits for those to end.
 */
public record BindingQueue(Shard shard) {
  /** Takes either end of the decision. */
  public void add(long end) {
    long number = Bindings.decisionOf(end);
    append(InferenceTables.BINDINGS_TO_CHECK, number, number);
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

  /** Has the "same" checked again when the decision with this end ends, or loses a mention. */
  public void await(long same, long obstacle) {
    append(InferenceTables.OBSTRUCTED, Bindings.decisionOf(obstacle), same);
  }

  /** Adds all that wait for the decision with this number. */
  public void wake(long obstacle) {
    long[] waiting = read(InferenceTables.OBSTRUCTED, obstacle);
    if (waiting.length > 0) {
      shard.delete(InferenceTables.OBSTRUCTED, keyOf(obstacle));
      Arrays.stream(waiting).forEach(this::add);
    }
  }

  private void append(Table table, long under, long number) {
    LongArrayList numbers = LongArrayList.wrap(read(table, under));
    if (!numbers.contains(number)) {
      numbers.add(number);
      shard.put(table, keyOf(under), new ByteWriter().longs(numbers.toLongArray()).toBytes());
    }
  }

  private long[] read(Table table, long under) {
    byte[] row = shard.get(table, keyOf(under));
    return row == null ? new long[0] : new ByteReader(row).longs();
  }

  private static long keyOf(long number) {
    return Sharding.colocatedKey(DecisionStore.FIRST_KEY, number);
  }
}
