package coref.dataflow;

/** One table of one shard in memory. */
final class PackedRows {
  private final SortedRowIndex locations = new SortedRowIndex();
  private RowChunks chunks = new RowChunks();
  private long dead;

  byte[] get(long key) {
    long place = locations.get(key);
    return place < 0 ? null : chunks.read(place);
  }

  void put(long key, byte[] row) {
    release(locations.put(key, chunks.append(row)));
  }

  void delete(long key) {
    release(locations.put(key, SortedRowIndex.NONE));
  }

  void scan(long first, long last, RowReader.Visitor visitor) {
    locations.scan(first, last, (key, place) -> visitor.visit(key, chunks.read(place)));
  }

  /** Counts the row's bytes as dead, and repacks when half of all are. */
  private void release(long place) {
    if (place < 0) {
      return;
    }
    dead += chunks.length(place);
    if (2 * dead > chunks.written() + locations.size()) {
      RowChunks old = chunks;
      chunks = new RowChunks();
      dead = 0;
      locations.replaceAll(kept -> chunks.append(old.read(kept)));
    }
  }
}
