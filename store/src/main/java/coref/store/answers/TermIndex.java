package coref.store.answers;

import static coref.store.answers.NamesakeList.END;
import static coref.store.answers.NamesakeList.ENTITY_BITS;

import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * The digests of a very long list of {@link NamesakeList}, the other way round: for each term,
 * where on the list to look. It is made from the list alone, so no entity needs to know of it.
 *
 * <p>A key is the term's code and then a <i>pointer</i>: a position in which four tiers count as
 * one, so that there is room for it. The row is empty, or counts the entities that share the key.
 * Entities that have no digest are all under one code.
 */
record TermIndex(long list) {
  static final Table TABLE = new Table(37, "terms", Table.Kind.GROUPED);

  private static final int BAND_BITS = 2;
  private static final int POINTER_BITS = Namesake.TIER_BITS - BAND_BITS + ENTITY_BITS;
  private static final long POINTER = (1L << POINTER_BITS) - 1;
  private static final long ENTITY = (1L << ENTITY_BITS) - 1;
  private static final int ANY = 1;
  private static final byte[] ONCE = {};

  /** All the pointers before {@code next} that may lead to an entity with the terms. */
  record Pointers(LongSortedSet sorted, long next) {}

  /** Counts {@code amount} more entities with this digest at the position. */
  void count(Shard shard, long position, byte[] digest, int amount) {
    long pointer = pointer(position);
    for (int i = 0; i < Math.max(1, Digest.size(digest)); i++) {
      long key = key(digest.length == 0 ? ANY : Digest.codeAt(digest, i), pointer);
      byte[] row = shard.get(TABLE, key);
      long count = amount + (row == null ? 0 : row.length == 0 ? 1 : new ByteReader(row).varint());
      if (count == 0) {
        shard.delete(TABLE, key);
      } else {
        shard.put(TABLE, key, count == 1 ? ONCE : new ByteWriter().varint(count).toBytes());
      }
    }
  }

  /** Goes by the rarest of the terms, which is the one whose first pointers reach furthest. */
  Pointers find(Rows rows, long[] terms, long from, int most) {
    Pointers rarest = scan(rows, Digest.code(terms[0]), from, most);
    for (int i = 1; i < terms.length && rarest.next != END; i++) {
      Pointers other = scan(rows, Digest.code(terms[i]), from, most);
      rarest = other.next > rarest.next ? other : rarest;
    }
    Pointers any = scan(rows, ANY, from, most);
    long next = Math.min(rarest.next, any.next);
    rarest.sorted.addAll(any.sorted);
    return new Pointers(rarest.sorted.headSet(next), next);
  }

  static long pointer(long position) {
    return position >>> (ENTITY_BITS + BAND_BITS) << ENTITY_BITS | (position & ENTITY);
  }

  /** The positions that a pointer may mean. */
  static LongList positions(long pointer) {
    LongList positions = new LongArrayList();
    for (long tier = 0; tier < 1 << BAND_BITS; tier++) {
      positions.add(
          (pointer >>> ENTITY_BITS << BAND_BITS | tier) << ENTITY_BITS | (pointer & ENTITY));
    }
    return positions;
  }

  private Pointers scan(Rows rows, int code, long from, int most) {
    LongSortedSet found = new LongRBTreeSet();
    rows.scan(
        TABLE,
        key(code, from),
        key(code, POINTER),
        (key, row) -> found.add(key & POINTER) && found.size() <= most);
    return new Pointers(found, found.size() > most ? found.lastLong() : END);
  }

  private long key(int code, long pointer) {
    return Sharding.beside(list, (list ^ code) << POINTER_BITS | pointer);
  }
}
