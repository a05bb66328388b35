package coref.query.links;

import coref.query.shard.TieQueries.TypeAndSize;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The links that a bounded part of an entity's mentions and filings has. All pages of a part need
 * all of it, so a gateway may keep it for the next page. Thread-safe.
 */
public final class LinkPart {
  /** Names a part for as long as its epoch can be read. */
  public record Key(long epoch, String entity, LinkFilter filter, long window, long slice) {}

  private static final int BYTES_PER_LINK = 300;
  private static final int BYTES_PER_FILING = 100;
  private static final int BYTES_PER_RELATION = 400;

  private final long entity;
  private final Long2ObjectMap<Tie> ties;
  private final boolean isAll;
  private final LinkPlace next;
  private final Map<Long, TypeAndSize> typesAndSizes = new ConcurrentHashMap<>();

  LinkPart(long entity, Long2ObjectMap<Tie> ties, boolean isAll, LinkPlace next) {
    this.entity = entity;
    this.ties = ties;
    this.isAll = isAll;
    this.next = next;
  }

  long entity() {
    return entity;
  }

  /** By the other entity. Nobody may change them. */
  Long2ObjectMap<Tie> ties() {
    return ties;
  }

  Tie tieWith(long other) {
    return ties.containsKey(other) ? ties.get(other) : new Tie();
  }

  /** Whether the entity has no other part, and nothing was left out of this one. */
  boolean isAll() {
    return isAll;
  }

  /** Null after the last part. */
  LinkPlace next() {
    return next;
  }

  /** Those of the linked entities that a page has needed so far. Pages add to them. */
  Map<Long, TypeAndSize> typesAndSizes() {
    return typesAndSizes;
  }

  /** About how much of the heap it can come to take. */
  public int bytes() {
    long bytes = 0;
    for (Tie tie : ties.values()) {
      bytes += BYTES_PER_LINK + (long) BYTES_PER_RELATION * tie.relations().size();
      bytes += tie.filings().stream().mapToLong(doc -> BYTES_PER_FILING + doc.length()).sum();
    }
    return (int) Math.min(bytes, Integer.MAX_VALUE);
  }
}
