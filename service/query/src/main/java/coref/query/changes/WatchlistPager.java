package coref.query.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.query.changes.Watchlist.Change;
import coref.query.changes.Watchlist.Result;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one page of the changes of a long list. Pages go in the order of the ids, so one that stays
 * on the list is reported once, whatever is added or removed between them.
 */
public final class WatchlistPager {
  /** A page ends after so many ids, even if it is empty. */
  private static final int MAX_EXAMINED = 10_000;

  private static final int MAX_MENTIONS = 20_000;

  /** {@code next} is the id with which the next page begins, or {@link EntityIds#NONE}. */
  public record Page(Result result, long next) {}

  private final Watchlist watchlist;
  private final List<Long> ids;
  private final int limit;
  private final Result found = new Result(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
  private int examined;
  private int mentions;
  private boolean hasShrunk;

  private WatchlistPager(Watchlist watchlist, List<Long> ids, int limit) {
    this.watchlist = watchlist;
    this.ids = ids;
    this.limit = limit;
  }

  /** Up to {@code limit} changed or unknown ids, from {@code first} on. */
  public static CompletableFuture<Page> read(
      Watchlist watchlist, LongList list, long first, int limit) {
    List<Long> ids =
        list.longStream()
            .filter(id -> id >= first)
            .sorted()
            .limit(MAX_EXAMINED + 1)
            .boxed()
            .toList();
    return new WatchlistPager(watchlist, ids, limit).read(limit);
  }

  /** Batches grow, so that a short page of a busy list does not read a thousand entities. */
  private CompletableFuture<Page> read(int batch) {
    int end = Math.min(Math.min(ids.size(), MAX_EXAMINED), examined + batch);
    if (end == examined || isFull()) {
      return page();
    }
    return watchlist
        .read(ids.subList(examined, end))
        .thenCompose(
            result -> {
              take(result, end);
              return examined < end ? shrink() : read(Math.min(4 * batch, Watchlist.MAX_ENTITIES));
            });
  }

  /** Only once for a page, since the rest of the larger batch was read in vain. */
  private CompletableFuture<Page> shrink() {
    if (hasShrunk) {
      return page();
    }
    hasShrunk = true;
    return read(Watchlist.MAX_ENTITIES_WITH_FULL_SHARES);
  }

  private CompletableFuture<Page> page() {
    return completedFuture(
        new Page(found, examined < ids.size() ? ids.get(examined) : EntityIds.NONE));
  }

  /** It stops before an entity that may have been cut short for the sake of the batch's others. */
  private void take(Result batch, int end) {
    Map<Long, Change> changes = new HashMap<>();
    batch.changed().forEach(change -> changes.put(change.id(), change));
    Set<Long> unknown = new HashSet<>(batch.unknown());
    boolean hadFullShares = end - examined <= Watchlist.MAX_ENTITIES_WITH_FULL_SHARES;
    for (; examined < end && !isFull(); examined++) {
      long id = ids.get(examined);
      Change change = changes.get(id);
      if (change != null) {
        if (change.lacksMentions() && !hadFullShares) {
          break;
        }
        found.changed().add(change);
        mentions += change.mentions();
      } else if (unknown.contains(id)) {
        found.unknown().add(id);
      }
    }
    found.candidates().putAll(batch.candidates());
  }

  private boolean isFull() {
    return found.changed().size() + found.unknown().size() >= limit || mentions >= MAX_MENTIONS;
  }
}
