package coref.query.postings;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IndexTables;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.List;

/**
 * At an entity's home: the long lists that had the entity after the last {@link
 * SizeIndex#sendSizes}, and the size that their copies know.
 */
public final class LongLists {
  public static final LongLists NONE = new LongLists(0, Long2ObjectMaps.emptyMap());

  /** The entity's mentions on one list, or a change of their number. */
  public record Entry(long list, boolean ofName, long mentions) {
    void writeTo(ByteWriter out) {
      out.key(list).signed(mentions << 1 | (ofName ? 1 : 0));
    }

    static Entry readFrom(ByteReader in) {
      long list = in.key();
      long packed = in.signed();
      return new Entry(list, (packed & 1) == 1, packed >> 1);
    }

    private Entry plus(Entry change) {
      return new Entry(list, ofName, mentions + change.mentions);
    }
  }

  private final long size;
  private final Long2ObjectMap<Entry> byList;

  private LongLists(long size, Long2ObjectMap<Entry> byList) {
    this.size = size;
    this.byList = byList;
  }

  public static LongLists of(RowReader home, long entity) {
    byte[] row = home.get(IndexTables.LONG_LISTS, entity);
    if (row == null) {
      return NONE;
    }
    ByteReader in = new ByteReader(row);
    LongLists lists = new LongLists(in.varint(), new Long2ObjectLinkedOpenHashMap<>(2));
    while (in.hasMore()) {
      Entry entry = Entry.readFrom(in);
      lists.byList.put(entry.list, entry);
    }
    return lists;
  }

  public boolean isEmpty() {
    return byList.isEmpty();
  }

  /** The keys of those that are lists of names. */
  public LongList ofNames() {
    return ofNamesNotIn(NONE);
  }

  LongList ofNamesNotIn(LongLists other) {
    if (isEmpty()) {
      return LongList.of();
    }
    LongList keys = new LongArrayList(2);
    for (Entry entry : byList.values()) {
      if (entry.ofName && !other.byList.containsKey(entry.list)) {
        keys.add(entry.list);
      }
    }
    return keys;
  }

  LongLists with(List<Entry> changes, long newSize) {
    Long2ObjectMap<Entry> after = new Long2ObjectLinkedOpenHashMap<>(byList);
    changes.forEach(change -> after.merge(change.list, change, Entry::plus));
    after.values().removeIf(entry -> entry.mentions <= 0);
    return new LongLists(newSize, after);
  }

  /** Gives each list whose copy has to change the entity's size, and by how much. */
  void forEachSizeChange(LongLists before, LongLongBiConsumer action) {
    for (long list : before.byList.keySet()) {
      if (!byList.containsKey(list) && before.size != 0) {
        action.accept(list, -before.size);
      }
    }
    for (long list : byList.keySet()) {
      long change = size - (before.byList.containsKey(list) ? before.size : 0);
      if (change != 0) {
        action.accept(list, change);
      }
    }
  }

  void store(Shard home, long entity) {
    if (isEmpty()) {
      home.delete(IndexTables.LONG_LISTS, entity);
      return;
    }
    ByteWriter row = new ByteWriter(32).varint(size);
    byList.values().forEach(entry -> entry.writeTo(row));
    home.put(IndexTables.LONG_LISTS, entity, row.toBytes());
  }
}
