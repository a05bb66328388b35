package coref.query.postings;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Those members in the tail of a {@link PostingList} that have several mentions, the largest first.
 * A key is 27 bits of the list's, 16 for the rank, and the member's position.
 */
final class PostingRanks {
  private static final int RANK_BITS = 16;
  private static final long MAX_RANK = (1 << RANK_BITS) - 1;
  private static final long OWN_BITS = (1L << (RANK_BITS + ListPlace.POSITION_BITS)) - 1;

  private static final int MAX_PENDING = 1 << 15;

  /** Lists and members may share a key. */
  private record Entry(long list, Posting posting) {}

  private record Change(long key, Posting posting, boolean present) {}

  private final RowReader rows;
  private final Table table;
  private final long list;

  /** Changes wait here, since rows are much cheaper to read in the order of their keys. */
  private final List<Change> pending = new ArrayList<>();

  PostingRanks(RowReader rows, Table table, long list) {
    this.rows = rows;
    this.table = table;
    this.list = list;
  }

  /** At least the next so many, if there are that many. */
  List<Posting> after(ListPlace place, int most) {
    List<Posting> found = new ArrayList<>();
    if (table == null || place.mentions() < 2) {
      return found;
    }
    // Those of the highest rank are in no order, so they are all read.
    rows.scan(
        table,
        keyOf(place.mentions(), place.mentions() >= MAX_RANK ? 0 : place.nextPosition()),
        list | OWN_BITS,
        (key, row) -> {
          for (Entry entry : decode(row)) {
            if (entry.list == list && place.precedes(entry.posting)) {
              found.add(entry.posting);
            }
          }
          return found.size() < most || found.get(found.size() - 1).mentions() >= MAX_RANK;
        });
    return found;
  }

  private long keyOf(long mentions, long position) {
    long rank = MAX_RANK - Math.min(mentions, MAX_RANK);
    return (list & ~OWN_BITS) | rank << ListPlace.POSITION_BITS | position;
  }

  void add(Shard shard, Posting posting) {
    change(shard, posting, true);
  }

  void remove(Shard shard, Posting posting) {
    change(shard, posting, false);
  }

  private void change(Shard shard, Posting posting, boolean present) {
    if (posting.mentions() < 2) {
      return;
    }
    long key = keyOf(posting.mentions(), ListPlace.positionOf(posting.member()));
    pending.add(new Change(key, posting, present));
    if (pending.size() == MAX_PENDING) {
      flush(shard);
    }
  }

  /** Writes what has been added and removed. Only then does {@link #after} show it. */
  void flush(Shard shard) {
    pending.sort(Comparator.comparingLong(Change::key));
    pending.forEach(change -> write(shard, change.key, change.posting, change.present));
    pending.clear();
  }

  private void write(Shard shard, long key, Posting posting, boolean present) {
    List<Entry> entries = decode(rows.get(table, key));
    entries.removeIf(entry -> entry.list == list && entry.posting.member() == posting.member());
    if (present) {
      entries.add(new Entry(list, posting));
    }
    ByteWriter row = new ByteWriter(32);
    entries.forEach(entry -> entry.posting.writeTo(row.fixed64(entry.list)));
    if (entries.isEmpty()) {
      shard.delete(table, key);
    } else {
      shard.put(table, key, row.toBytes());
    }
  }

  private static List<Entry> decode(byte[] row) {
    List<Entry> entries = new ArrayList<>(2);
    for (ByteReader in = row == null ? null : new ByteReader(row); in != null && in.hasMore(); ) {
      entries.add(new Entry(in.fixed64(), Posting.readFrom(in)));
    }
    return entries;
  }
}
