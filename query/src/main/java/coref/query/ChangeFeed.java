package coref.query;

import static coref.query.index.EntityChange.KINDS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.codec.ByteReader;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.index.History;
import coref.query.results.Cursor;
import coref.query.results.Page;
import coref.query.shard.Asker;
import coref.query.shard.HistoryRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the {@link History} epoch by epoch, in each kind by kind, and in each shard by shard. Any
 * later snapshot has the same history, so a cursor outlives its epoch.
 */
public final class ChangeFeed {
  /** How many lists a page looks at before it ends short. */
  private static final int MOST_LISTS = 1024;

  /** A page ends with the change that brings its shares to this many. */
  static final int MAX_PAGE_SHARES = 10 * History.MAX_SHARES;

  private final long from;
  private final long to;
  private final int kinds;
  private final Place start;

  /**
   * Where the feed goes on.
   *
   * @param list the number of a list of one kind, in one epoch and shard, counted from the first
   * @param skip how many of the row's changes have been given
   */
  private record Place(long list, int row, int skip) {}

  private ChangeFeed(long from, long to, int kinds, Place start) {
    this.from = from;
    this.to = to;
    this.kinds = kinds;
    this.start = start;
  }

  /** The changes of these kinds that the epochs after {@code from} made, up to {@code to}. */
  public static ChangeFeed of(long from, long to, Collection<Kind> kinds) {
    int mask = kinds.stream().distinct().mapToInt(kind -> 1 << kind.code()).sum();
    return new ChangeFeed(from, to, mask, new Place(0, 0, 0));
  }

  /** The rest of the feed that gave the cursor. */
  public static ChangeFeed after(Cursor cursor) {
    // The sign tells it from an entity's id, and the kinds from the other listings.
    long listing = ~cursor.listing();
    long from = listing & 0xFFFF_FFFFL;
    long kinds = listing >> 32;
    if (kinds < 1 || kinds >= 1 << KINDS.size() || from > cursor.epoch()) {
      throw Cursor.refused();
    }
    long row = cursor.position() / History.ROW_CHANGES;
    int skip = (int) (cursor.position() % History.ROW_CHANGES);
    Place place = new Place(row >> History.ROW_BITS, (int) (row % (1 << History.ROW_BITS)), skip);
    return new ChangeFeed(from, cursor.epoch(), (int) kinds, place);
  }

  private Cursor cursorAt(Place place) {
    long position = (place.list << History.ROW_BITS | place.row) * History.ROW_CHANGES + place.skip;
    return new Cursor(to, ~((long) kinds << 32 | from), position);
  }

  public long from() {
    return from;
  }

  public long to() {
    return to;
  }

  CompletableFuture<Page<EntityChange>> read(Asker asker, int limit) {
    return new Reading(asker, limit).from(start, 1);
  }

  /** One page. */
  private final class Reading {
    private final Asker asker;
    private final int limit;
    private final int shards;
    private final List<Kind> wanted =
        KINDS.stream().filter(k -> (kinds >> k.code() & 1) == 1).toList();
    private final List<EntityChange> found = new ArrayList<>();
    private int shares;

    Reading(Asker asker, int limit) {
      this.asker = asker;
      this.limit = limit;
      this.shards = asker.sharding().shards();
    }

    /** Most lists are short or empty, so it asks for more and more at once until one is long. */
    CompletableFuture<Page<EntityChange>> from(Place place, int lists) {
      long end = (to - from) * wanted.size() * shards;
      if (place.list >= end) {
        return completedFuture(new Page<>(found, null));
      }
      if (isFull() || place.list - start.list >= MOST_LISTS) {
        return completedFuture(new Page<>(found, cursorAt(place)));
      }
      List<HistoryRow> rows = new ArrayList<>();
      for (long list = place.list; list < Math.min(end, place.list + lists); list++) {
        int row = list == place.list ? place.row : 0;
        int shard = (int) (list % shards);
        rows.add(
            new HistoryRow(
                History.keyOf(asker.sharding(), shard, epochOf(list), kindOf(list), row)));
      }
      return asker.askAll(rows).thenCompose(answers -> take(place, answers));
    }

    private CompletableFuture<Page<EntityChange>> take(
        Place place, List<HistoryRow.Answer> answers) {
      for (HistoryRow.Answer answer : answers) {
        ByteReader in = new ByteReader(answer.row());
        for (int index = 0; in.hasMore(); index++) {
          if (isFull()) {
            return from(new Place(place.list, place.row, index), 1);
          }
          EntityChange change = EntityChange.readFrom(epochOf(place.list), kindOf(place.list), in);
          if (index >= place.skip) {
            found.add(change);
            shares += change.into().size();
          }
        }
        if (answer.more()) {
          return from(new Place(place.list, place.row + 1, 0), 1);
        }
        place = new Place(place.list + 1, 0, 0);
      }
      return from(place, 4 * answers.size());
    }

    private boolean isFull() {
      return found.size() == limit || shares >= MAX_PAGE_SHARES;
    }

    private long epochOf(long list) {
      return from + 1 + list / shards / wanted.size();
    }

    private Kind kindOf(long list) {
      return wanted.get((int) (list / shards % wanted.size()));
    }
  }
}
