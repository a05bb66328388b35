package coref.query.index;

import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * The names of one entity, by the keys of their lists. They are kept so that the {@link TermIndex}
 * of each has all the entity's terms, and not only those of the mentions with that name.
 *
 * <p>An entity with too many names or terms to pair off is instead made a candidate in every
 * narrowed search for the name.
 */
final class EntityNames {
  static final int MAX_NAMES = 16;

  private static final int[] UNKNOWN = {TermIndex.UNKNOWN_TERMS};

  /** How many mentions have each name. Empty for a new entity, and once there were too many. */
  private Long2LongMap counts = new Long2LongArrayMap();

  private boolean tooMany;

  void readFrom(ByteReader in) {
    int size = in.count();
    tooMany = size == 0;
    for (int i = 0; i < size; i++) {
      counts.put(in.fixed64(), in.varint());
    }
  }

  void writeTo(ByteWriter out) {
    out.varint(counts.size());
    counts.forEach((list, mentions) -> out.fixed64(list).varint(mentions));
  }

  /**
   * Counts the changed mentions, and sends the new terms to those of its long lists that are of
   * names. A long list that the entity joins now gets all its terms a stage later.
   */
  void update(
      long entity,
      List<ProfileDelta> contributions,
      LongList newTerms,
      LongSet longLists,
      Exchange exchange) {
    if (tooMany) {
      return;
    }
    // One pass may bring any number of names.
    Long2LongMap after =
        contributions.size() > MAX_NAMES ? new Long2LongLinkedOpenHashMap(counts) : counts;
    for (ProfileDelta more : contributions) {
      for (long list : more.lists()) {
        after.put(list, after.get(list) + more.mentions());
      }
    }
    after.values().removeIf((long mentions) -> mentions <= 0);
    tooMany = after.size() > MAX_NAMES;
    if (!longLists.isEmpty()) {
      EntityTerms gained = new EntityTerms(entity, tooMany ? UNKNOWN : codes(newTerms));
      for (long list : after.keySet()) {
        if (longLists.contains(list)) {
          gained.send(EntityTerms.GAINED, list, exchange);
        }
      }
    }
    counts = tooMany ? new Long2LongArrayMap() : after;
  }

  /** Whether the list is of one of its names, as far as it has kept them. */
  boolean mayInclude(long list) {
    return tooMany || counts.containsKey(list);
  }

  int[] allCodes(TermCounts terms) {
    return tooMany || terms.hasOverflowed() ? UNKNOWN : codes(terms.inline());
  }

  private static int[] codes(LongList terms) {
    if (terms.size() > TermCounts.MAX_INLINE) {
      return UNKNOWN;
    }
    int[] codes = new int[terms.size()];
    for (int i = 0; i < codes.length; i++) {
      codes[i] = TermIndex.code(terms.getLong(i));
    }
    return codes;
  }
}
