package coref.store.watchlists;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.watchlists.OwnedWatchlists.StoredList;
import java.util.Map;
import java.util.TreeMap;

/**
 * The watchlists of all users, as the one document that {@link coref.store.AccessStore} keeps. It
 * has each owner's name and packed lists, in the order of the names, so a change rewrites only the
 * bytes of one owner. An id takes five bytes. See journal/stored-watchlists.md.
 */
public final class WatchlistTable {
  /** ZooKeeper's voters hold it in memory, and a restore writes it in one transaction. */
  public static final int MAX_BYTES = 8 << 20;

  /** The field in which a backup's table of users carries it. */
  public static final String BACKUP_FIELD = "watchlists";

  private final Map<String, byte[]> packed = new TreeMap<>();

  public WatchlistTable(byte[] bytes) {
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      packed.put(in.string(), in.bytes());
    }
  }

  /** The same as {@link #get}, without copying the other owners' lists. */
  public static OwnedWatchlists ownedBy(String owner, byte[] table) {
    for (ByteReader in = new ByteReader(table); in.hasMore(); in.skipBytes()) {
      if (in.string().equals(owner)) {
        return OwnedWatchlists.fromBytes(in.bytes());
      }
    }
    return OwnedWatchlists.NONE;
  }

  public OwnedWatchlists get(String owner) {
    byte[] bytes = packed.get(owner);
    return bytes == null ? OwnedWatchlists.NONE : OwnedWatchlists.fromBytes(bytes);
  }

  public void put(String owner, OwnedWatchlists lists) {
    packed.put(owner, lists.toBytes());
  }

  public void remove(String owner) {
    packed.remove(owner);
  }

  /** Drops the lists of an earlier attempt at a restore, and adds those that it then lacks. */
  public void restoreFrom(WatchlistTable backup) {
    packed.replaceAll(
        (owner, bytes) -> {
          OwnedWatchlists own = OwnedWatchlists.fromBytes(bytes);
          own.lists().values().removeIf(StoredList::restored);
          return own.toBytes();
        });
    for (String owner : backup.packed.keySet()) {
      OwnedWatchlists own = get(owner);
      OwnedWatchlists saved = backup.get(owner);
      Map<String, StoredList> lists = new TreeMap<>(own.lists());
      saved
          .lists()
          .forEach(
              (name, it) ->
                  lists.putIfAbsent(
                      name, new StoredList(it.entities(), it.seen(), /* restored= */ true)));
      put(owner, new OwnedWatchlists(Math.max(own.version(), saved.version()) + 1, lists));
    }
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    packed.forEach((owner, bytes) -> out.string(owner).bytes(bytes));
    return out.toBytes();
  }
}
