package coref.query.index;

import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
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
  private final Long2LongMap counts = new Long2LongArrayMap();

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

  /** Counts the changed mentions, whose terms are counted already, and tells the names' lists. */
  void update(
      long entity,
      List<ProfileDelta> contributions,
      TermCounts terms,
      LongList newTerms,
      Exchange exchange) {
    Long2LongMap after = new Long2LongLinkedOpenHashMap(counts);
    for (ProfileDelta more : contributions) {
      for (long list : more.lists()) {
        after.mergeLong(list, more.mentions(), Long::sum);
      }
    }
    after.values().removeIf((long mentions) -> mentions <= 0);
    LongSet joined = new LongLinkedOpenHashSet(after.keySet());
    joined.removeAll(counts.keySet());
    counts.clear();
    if (tooMany || after.size() > MAX_NAMES) {
      (tooMany ? joined : after.keySet()).forEach(list -> send(list, entity, UNKNOWN, exchange));
      tooMany = true;
      return;
    }
    counts.putAll(after);
    for (long list : after.keySet()) {
      if (joined.contains(list)) {
        sendAll(list, entity, terms, exchange);
      } else {
        send(list, entity, codes(newTerms), exchange);
      }
    }
  }

  void sendAll(long list, long entity, TermCounts terms, Exchange exchange) {
    send(
        list, entity, tooMany || terms.hasOverflowed() ? UNKNOWN : codes(terms.inline()), exchange);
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

  private static void send(long list, long entity, int[] codes, Exchange exchange) {
    if (codes.length > 0) {
      exchange.send(EntityTerms.CHANNEL, list, new EntityTerms(entity, codes));
    }
  }
}
