package coref.store.answers;

import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * The entities that have one name, the largest first: a {@link Multiset} under {@link
 * SearchName#key}.
 *
 * <p>They are ordered by tier, which is the size in coarse steps, so that a growing entity seldom
 * has to move. An item is the tier and most of the entity's scrambled id. The payload is the rest
 * of the id and, in a long list, the digest of the entity's terms. A short list goes without: its
 * entities can all be asked.
 */
final class Namesakes {
  static final Table TABLE = new Table(34, "namesakes", Table.Kind.PACKED);

  /** Where a listing begins, and what says that it has ended. */
  static final long START = 0;

  static final long END = Multiset.LIMIT;

  private static final int TOP_TIER = 63;
  private static final int EXACT_TIERS = 12;
  private static final int ID_BITS = 56;
  private static final int SIFTED_AT_ONCE = 1 << 15;

  /** An entity on the list. */
  record Namesake(long entity, int tier) {}

  /** Some of the list, and where it goes on. */
  record Stretch(List<Namesake> namesakes, long next) {
    void writeTo(ByteWriter out) {
      out.varint(namesakes.size());
      namesakes.forEach(namesake -> out.fixed64(namesake.entity).varint(namesake.tier));
      out.varint(next);
    }

    static Stretch readFrom(ByteReader in) {
      List<Namesake> namesakes = new ArrayList<>();
      for (int left = in.count(); left > 0; left--) {
        namesakes.add(new Namesake(in.fixed64(), in.count()));
      }
      return new Stretch(namesakes, in.varint());
    }
  }

  private final Multiset multiset;

  Namesakes(Rows rows, long name) {
    this.multiset = new Multiset(rows, TABLE, name);
  }

  /**
   * The size itself while it is small, then a step for each third more. A large entity keeps its
   * tier when it shrinks by a step, lest it move under all its names in every epoch.
   */
  static int tier(long size, int before) {
    if (size <= EXACT_TIERS) {
      return (int) size;
    }
    int tier = EXACT_TIERS;
    for (long reach = EXACT_TIERS; reach < size && tier < TOP_TIER; reach += reach / 3) {
      tier++;
    }
    return tier == before - 1 ? before : tier;
  }

  /** Counts {@code amount} more of the entity's spellings of this name, and renews its digest. */
  void add(long entity, int tier, int amount, byte[] digest) {
    long id = HashCommon.mix(entity);
    byte[] payload = new byte[1 + (multiset.isLarge() ? digest.length : 0)];
    payload[0] = (byte) id;
    System.arraycopy(digest, 0, payload, 1, payload.length - 1);
    multiset.add((long) (TOP_TIER - tier) << ID_BITS | id >>> Byte.SIZE, amount, payload);
  }

  void save(Shard shard) {
    multiset.save(shard);
  }

  /** Up to {@code most} entities that may have all the terms, after a bounded amount of work. */
  Stretch read(long first, long[] terms, int most) {
    List<Namesake> found = new ArrayList<>();
    long[] next = {END};
    int[] sifted = {0};
    multiset.scan(
        first,
        (item, count, payload) -> {
          if (found.size() == most || sifted[0]++ == SIFTED_AT_ONCE) {
            next[0] = item;
            return false;
          }
          if (Terms.mayHaveAll(payload, 1, terms)) {
            long entity = HashCommon.invMix(item << Byte.SIZE | (payload[0] & 0xFF));
            found.add(new Namesake(entity, TOP_TIER - (int) (item >>> ID_BITS)));
          }
          return true;
        });
    return new Stretch(found, next[0]);
  }
}
