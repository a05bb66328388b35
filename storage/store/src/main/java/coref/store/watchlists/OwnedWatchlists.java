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
 */
public record OwnedWatchlists(long version, Map<String, StoredList> lists) {
  public static final OwnedWatchlists NONE = new OwnedWatchlists(0, Map.of());

  /**
   * @param entities distinct, in the order in which they were added
   * @param seen the epoch up to which its owner has looked at the changes
   * @param restored whether it is as a restore has brought it, and so is withdrawn if that fails
   */
  public record StoredList(LongList entities, long seen, boolean restored) {}

  /** The next version. A null list is deleted. */
  public OwnedWatchlists with(String name, StoredList list) {
    Map<String, StoredList> changed = new TreeMap<>(lists);
    changed.compute(name, (same, old) -> list);
    return new OwnedWatchlists(version + 1, changed);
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
    return out.toBytes();
  }

  static OwnedWatchlists fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    OwnedWatchlists owned = new OwnedWatchlists(in.varint(), new TreeMap<>());
    for (int left = in.items(); left > 0; left--) {
      String name = in.string();
      StoredList list = new StoredList(new LongArrayList(), in.varint(), in.count() == 1);
      for (int ids = in.items(); ids > 0; ids--) {
        list.entities.add(EntityIds.reverseBits(in.varint() << 1));
      }
      owned.lists.put(name, list);
    }
    return owned;
  }
}
