package coref.store.watchlists;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.TreeMap;

/**
 * One user's watchlists. They hold ids of entities and no text of any mention, so an erasure has
 * nothing to remove from them.
 *
 * @param version counts the changes to all of them. It outlasts them, so that no late request can
 *     bring a deleted one back
 * @param lists by their names
 * @param keys the idempotency keys of the last changes, of which the latest is last
 */
public record OwnedWatchlists(long version, Map<String, StoredList> lists, LongList keys) {
  /** So many changes are remembered. */
  public static final int MAX_KEYS = 64;

  public static final OwnedWatchlists NONE = new OwnedWatchlists(0, Map.of());

  /**
   * @param entities distinct, in the order in which they were added
   * @param seen the epoch up to which its owner has looked at the changes
   * @param restored whether it is as a restore has brought it, and so is withdrawn if that fails
   */
  public record StoredList(LongList entities, long seen, boolean restored) {}

  public OwnedWatchlists(long version, Map<String, StoredList> lists) {
    this(version, lists, LongList.of());
  }

  /** The same, remembering the request that has made this version. A key of 0 is none. */
  public OwnedWatchlists madeBy(long key) {
    if (key == 0) {
      return this;
    }
    LongList more = new LongArrayList(keys.subList(keys.size() < MAX_KEYS ? 0 : 1, keys.size()));
    more.add(key);
    return new OwnedWatchlists(version, lists, more);
  }

  /** The next version. A null list is deleted. */
  public OwnedWatchlists with(String name, StoredList list) {
    Map<String, StoredList> changed = new TreeMap<>(lists);
    changed.compute(name, (same, old) -> list);
    return new OwnedWatchlists(version + 1, changed, keys);
  }

  public int entities() {
    return lists.values().stream().mapToInt(list -> list.entities.size()).sum();
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(version).varint(lists.size());
    lists.forEach(
        (name, list) -> {
          out.string(name).varint(list.seen).varint(list.restored ? 1 : 0);
          out.varint(list.entities.size());
          list.entities.forEach((long id) -> out.varint(EntityIds.reverseBits(id) >>> 1));
        });
    keys.forEach((long key) -> out.fixed64(key));
    return out.toBytes();
  }

  static OwnedWatchlists fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    OwnedWatchlists owned = new OwnedWatchlists(in.varint(), new TreeMap<>(), new LongArrayList());
    for (int left = in.items(); left > 0; left--) {
      String name = in.string();
      StoredList list = new StoredList(new LongArrayList(), in.varint(), in.count() == 1);
      for (int ids = in.items(); ids > 0; ids--) {
        list.entities.add(EntityIds.reverseBits(in.varint() << 1));
      }
      owned.lists.put(name, list);
    }
    while (in.hasMore()) {
      owned.keys.add(in.fixed64());
    }
    return owned;
  }
}
