package coref.dataflow;

/**
 * One shard during one stage. Reads see the snapshot that the epoch began from, the writes of the
 * epoch's earlier stages, and this stage's own. If the stage is run again, it starts without them.
 */
public interface Shard extends RowReader {
  int index();

  Sharding sharding();

  void put(Table table, long key, byte[] row);

  void delete(Table table, long key);

  /** Deletes every row, at a cost that does not depend on how many there are. */
  void clear(Table table);
}
