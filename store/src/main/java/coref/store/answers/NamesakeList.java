package coref.store.answers;

import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * All the entities of a name that has more than its {@link NameEntry} lists, the largest first.
 * Each is a row of its own, so a change costs the same however long the list.
 *
 * <p>A key is the top of the list's id and then a <i>position</i>: the tier, and 20 bits of the
 * entity. A row has the entities with that key, each with the bottom of its list's id.
 *
 * <p>Under the name's first anchor the list is <i>sifted</i>: its entities carry a {@link Digest}.
 * A very long one is also <i>inverted</i>, in a {@link TermIndex}.
 */
final class NamesakeList {
  static final Table TABLE = new Table(34, "namesakes", Table.Kind.GROUPED);

  /** A list's id to its length and kind. */
  static final Table LISTS = new Table(36, "lists", Table.Kind.PACKED);

  static final int ENTITY_BITS = 20;

  /** Where a listing begins, and what says that it has ended. */
  static final long START = 0;

  static final long END = 1L << (Namesake.TIER_BITS + ENTITY_BITS);

  /** Sifting so many takes about a millisecond. */
  static final int INVERTED_FROM = 2048;

  private static final int PLAIN = 0;
  private static final int SIFTED = 1;
  private static final int INVERTED = 2;
  private static final int POINTERS_AT_ONCE = 512;

  /** Some of the list, and where it goes on. */
  record Stretch(List<Namesake> namesakes, long next) {}

  private record Item(int list, long entity, byte[] digest) {}

  private final Rows rows;
  private final long id;
  private final TermIndex index;
  private final long stored;
  private long length;
  private int kind;

  private NamesakeList(Rows rows, long id, long header) {
    this.rows = rows;
    this.id = id;
    this.index = new TermIndex(id);
    this.stored = header;
    this.length = header >>> 2;
    this.kind = (int) header & 3;
  }

  /** The id of the list of the name with this entry. It is on the entry's shard. */
  static long id(long home, String rest) {
    return Sharding.beside(home, Hashes.of(home, Hashes.of(rest)));
  }

  /** The list, or null if the name has never needed one. */
  static NamesakeList open(Rows rows, long id) {
    byte[] row = rows.get(LISTS, id);
    return row == null ? null : new NamesakeList(rows, id, new ByteReader(row).varint());
  }

  /** Should two names ever have one id, they share the list. */
  static NamesakeList create(Rows rows, long id, boolean sifted) {
    NamesakeList shared = open(rows, id);
    return shared == null ? new NamesakeList(rows, id, sifted ? SIFTED : PLAIN) : shared;
  }

  /** From or to tier 0 if it joins or leaves. One that joins brings its digest. */
  void move(Shard shard, long entity, int from, int to, byte[] joining) {
    byte[] digest = joining;
    long before = position(new Namesake(entity, from));
    long now = position(new Namesake(entity, to));
    if (from != 0) {
      List<Item> items = items(before);
      int at = indexOf(entity, items);
      if (at < 0) {
        throw lacks(id, new Namesake(entity, from));
      }
      digest = items.remove(at).digest;
      put(shard, before, items);
      length--;
    }
    if (to != 0) {
      List<Item> items = items(now);
      items.add(new Item((int) id, entity, digest));
      put(shard, now, items);
      length++;
    }
    boolean stays = from != 0 && to != 0 && TermIndex.pointer(before) == TermIndex.pointer(now);
    if (kind == INVERTED && !stays && from != 0) {
      index.count(shard, before, digest, -1);
    }
    if (kind == INVERTED && !stays && to != 0) {
      index.count(shard, now, digest, 1);
    }
  }

  /** Adds to an entity's digest, if it is on the list and has one. */
  void extend(Shard shard, Namesake namesake, byte[] more) {
    long position = position(namesake);
    List<Item> items = items(position);
    int at = indexOf(namesake.entity(), items);
    byte[] digest = at < 0 ? Digest.NONE : items.get(at).digest;
    if (digest.length == 0) {
      return;
    }
    byte[] joined = Digest.join(digest, more);
    items.set(at, new Item((int) id, namesake.entity(), joined));
    put(shard, position, items);
    if (kind == INVERTED && joined.length == 0) {
      index.count(shard, position, digest, -1);
      index.count(shard, position, Digest.NONE, 1);
    } else if (kind == INVERTED) {
      index.count(shard, position, more, 1);
    }
  }

  /** Ends the moves. */
  void save(Shard shard) {
    if (kind == SIFTED && length >= INVERTED_FROM) {
      kind = INVERTED;
      rows.scan(
          TABLE,
          key(START),
          key(END - 1),
          (key, row) -> {
            forOwn(row, item -> index.count(shard, key % END, item.digest, 1));
            return true;
          });
    }
    long header = length << 2 | kind;
    if (length == 0) {
      shard.delete(LISTS, id);
    } else if (header != stored) {
      shard.put(LISTS, id, new ByteWriter().varint(header).toBytes());
    }
  }

  /** About {@code most} entities that may have all the terms, after a bounded amount of work. */
  Stretch read(long from, long[] terms, int most) {
    if (kind == INVERTED && terms.length > 0) {
      return follow(index.find(rows, terms, from, POINTERS_AT_ONCE), terms, most);
    }
    List<Namesake> found = new ArrayList<>();
    long[] next = {END};
    rows.scan(
        TABLE,
        key(from),
        key(END - 1),
        (key, row) -> {
          if (found.size() >= most) {
            next[0] = key % END;
            return false;
          }
          sift(key % END, row, terms, found);
          return true;
        });
    return new Stretch(found, next[0]);
  }

  private Stretch follow(TermIndex.Pointers pointers, long[] terms, int most) {
    List<Namesake> found = new ArrayList<>();
    for (long pointer : pointers.sorted()) {
      if (found.size() >= most) {
        return new Stretch(found, pointer);
      }
      LongList positions = TermIndex.positions(pointer);
      positions.forEach(position -> sift(position, rows.get(TABLE, key(position)), terms, found));
    }
    return new Stretch(found, pointers.next());
  }

  private void sift(long position, byte[] row, long[] terms, List<Namesake> found) {
    int tier = Namesake.TOP_TIER - (int) (position >>> ENTITY_BITS);
    forOwn(
        row,
        item -> {
          if (Digest.mayHaveAll(item.digest, terms)) {
            found.add(new Namesake(item.entity, tier));
          }
        });
  }

  private void forOwn(byte[] row, Consumer<Item> consumer) {
    for (Item item : decode(row)) {
      if (item.list == (int) id) {
        consumer.accept(item);
      }
    }
  }

  private int indexOf(long entity, List<Item> items) {
    for (int i = 0; i < items.size(); i++) {
      if (items.get(i).list == (int) id && items.get(i).entity == entity) {
        return i;
      }
    }
    return -1;
  }

  static IllegalStateException lacks(long id, Namesake namesake) {
    return new IllegalStateException(
        "list %d lacks %s: a change was reported twice, or not at all".formatted(id, namesake));
  }

  private static long position(Namesake namesake) {
    return (long) (Namesake.TOP_TIER - namesake.tier()) << ENTITY_BITS
        | Hashes.of(namesake.entity(), 0) >>> (Long.SIZE - ENTITY_BITS);
  }

  private long key(long position) {
    return (id & -END) | position;
  }

  private List<Item> items(long position) {
    return decode(rows.get(TABLE, key(position)));
  }

  private static List<Item> decode(byte[] row) {
    List<Item> items = new ArrayList<>(2);
    for (ByteReader in = new ByteReader(row == null ? Digest.NONE : row); in.hasMore(); ) {
      items.add(new Item(in.fixed32(), in.key(), in.bytes()));
    }
    return items;
  }

  private void put(Shard shard, long position, List<Item> items) {
    ByteWriter out = new ByteWriter();
    items.forEach(item -> out.fixed32(item.list).key(item.entity).bytes(item.digest));
    if (items.isEmpty()) {
      shard.delete(TABLE, key(position));
    } else {
      shard.put(TABLE, key(position), out.toBytes());
    }
  }
}
