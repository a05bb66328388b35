package coref.inference.stages.replay;

import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;

/** A shard as an earlier snapshot had it. Writes reach the real one only on {@link #commit}. */
final class ScratchShard implements Shard {
  private final Shard real;
  private final BiFunction<Table, Long, byte[]> earlier;

  /** A deleted row is null. */
  private final Map<Table, Map<Long, byte[]>> written = new HashMap<>();

  ScratchShard(Shard real, BiFunction<Table, Long, byte[]> earlier) {
    this.real = real;
    this.earlier = earlier;
  }

  void commit(List<Table> tables) {
    for (Table table : tables) {
      writtenTo(table)
          .forEach(
              (key, row) -> {
                if (row == null) {
                  real.delete(table, key);
                } else if (!Arrays.equals(row, real.get(table, key))) {
                  real.put(table, key, row);
                }
              });
    }
  }

  private Map<Long, byte[]> writtenTo(Table table) {
    return written.computeIfAbsent(table, absent -> new TreeMap<>());
  }

  @Override
  public byte[] get(Table table, long key) {
    Map<Long, byte[]> rows = writtenTo(table);
    return rows.containsKey(key) ? rows.get(key) : earlier.apply(table, key);
  }

  @Override
  public void put(Table table, long key, byte[] row) {
    writtenTo(table).put(key, row);
  }

  @Override
  public void delete(Table table, long key) {
    writtenTo(table).put(key, null);
  }

  @Override
  public int index() {
    return real.index();
  }

  @Override
  public Sharding sharding() {
    return real.sharding();
  }

  @Override
  public void scan(Table table, long first, long last, Visitor visitor) {
    // The earlier snapshot can only be asked by key, so a row that the real shard has lost is
    // missed.
    TreeSet<Long> keys = new TreeSet<>(writtenTo(table).keySet());
    real.scan(
        table,
        first,
        last,
        (key, row) -> {
          keys.add(key);
          return true;
        });
    for (long key : keys.subSet(first, true, last, true)) {
      byte[] row = get(table, key);
      if (row != null && !visitor.visit(key, row)) {
        return;
      }
    }
  }

  @Override
  public void clear(Table table) {
    throw new UnsupportedOperationException();
  }
}
