package coref.query.index;

import coref.inference.dataflow.RowReader;
import coref.inference.dataflow.Shard;
import coref.inference.schema.IndexTables;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Those entities in the tail of a {@link NamePostingList} that have several mentions of the name,
 * the largest first. A key is 27 bits of the list's, 16 for the rank, and the entity's position.
 */
record PostingRanks(RowReader rows, long list) {
  private static final int RANK_BITS = 16;
  private static final long MAX_RANK = (1 << RANK_BITS) - 1;
  private static final long OWN_BITS = (1L << (RANK_BITS + NamePostingList.POSITION_BITS)) - 1;

  /** Lists and entities may share a key. */
  private record Entry(long list, NamePosting posting) {}

  /** At least the largest so many, if there are that many. */
  List<NamePosting> largest(int most) {
    List<NamePosting> found = new ArrayList<>();
    rows.scan(
        IndexTables.POSTING_RANKS,
        list & ~OWN_BITS,
        list | OWN_BITS,
        (key, row) -> {
          decode(row).stream()
              .filter(entry -> entry.list == list)
              .forEach(entry -> found.add(entry.posting));
          return found.size() < most || found.get(found.size() - 1).mentions() >= MAX_RANK;
        });
    return found;
  }

  void add(Shard shard, NamePosting posting) {
    change(shard, posting, true);
  }

  void remove(Shard shard, NamePosting posting) {
    change(shard, posting, false);
  }

  private void change(Shard shard, NamePosting posting, boolean present) {
    if (posting.mentions() < 2) {
      return;
    }
    long rank = MAX_RANK - Math.min(posting.mentions(), MAX_RANK);
    long key =
        (list & ~OWN_BITS)
            | rank << NamePostingList.POSITION_BITS
            | NamePostingList.position(posting.entity());
    List<Entry> entries = decode(rows.get(IndexTables.POSTING_RANKS, key));
    entries.removeIf(entry -> entry.list == list && entry.posting.entity() == posting.entity());
    if (present) {
      entries.add(new Entry(list, posting));
    }
    ByteWriter row = new ByteWriter(32);
    entries.forEach(entry -> entry.posting.writeTo(row.fixed64(entry.list)));
    if (entries.isEmpty()) {
      shard.delete(IndexTables.POSTING_RANKS, key);
    } else {
      shard.put(IndexTables.POSTING_RANKS, key, row.toBytes());
    }
  }

  private static List<Entry> decode(byte[] row) {
    List<Entry> entries = new ArrayList<>(2);
    for (ByteReader in = row == null ? null : new ByteReader(row); in != null && in.hasMore(); ) {
      entries.add(new Entry(in.fixed64(), NamePosting.readFrom(in)));
    }
    return entries;
  }
}
