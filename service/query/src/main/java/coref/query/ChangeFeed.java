package coref.query;

import static coref.query.index.EntityChange.KINDS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.query.index.ChangeDirectory;
import coref.query.index.ChangeHistory;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.shard.ChangeLogQueries.FeedRow;
import coref.query.shard.ShardClient;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the {@link ChangeHistory} epoch by epoch, in each kind by kind, and in each shard by shard.
 * Any later snapshot has the same history, so a cursor outlives its epoch. It passes over the lists
 * that the {@link ChangeDirectory} shows to be empty.
 *
 * <p>Lists are numbered by the shards on which the feed's last epoch ran, so a cursor outlives a
 * split too. An epoch that ran on fewer has its lists at the first of the shards that each has
 * become.
 */
public final class ChangeFeed {
  /** How many lists a page looks at before it ends short. */
  private static final int MAX_LISTS = 1024;

  /** Directories are fetched one after another, so each counts as so many lists. */
  private static final int LISTS_PER_DIRECTORY = 8;

  /** A page ends with the change that brings its shares to this many. */
  static final int MAX_PAGE_SHARES = 10 * ChangeHistory.MAX_SHARES;

  /**
   * A cursor has these bits for {@code from}, three that leave out a kind of the redirects' list,
   * one for that list, {@link #KIND_BITS} for the first lists, and the rest for the history.
   * Cursors never expire, so no bit may move.
   */
  private static final int FROM_BITS = 28;

  private static final List<Kind> SHARING_A_LIST =
      List.of(Kind.REDIRECTED, Kind.AMBIGUOUS, Kind.RESTORED);

  private static final int SIXTH_LIST_BIT = 31;

  private static final int KIND_BITS = 5;

  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final int HISTORY_MASK = (1 << (31 - KIND_BITS)) - 1;

  private final int history;
  private final long from;
  private final long to;
  private final int kinds;
  private final int leftOut;
  private final FeedPosition start;

  /**
   * Where the feed goes on.
   *
   * @param list the number of a list of one kind, in one epoch and shard, counted from the first
   * @param skip how many of the row's changes have been given
   */
  private record FeedPosition(long list, int row, int skip) {}

  private ChangeFeed(int history, long from, long to, int kinds, int leftOut, FeedPosition start) {
    this.history = history;
    this.from = from;
    this.to = to;
    this.kinds = kinds;
    this.leftOut = leftOut;
    this.start = start;
  }

  /** The changes of these kinds that the epochs after {@code from} made, up to {@code to}. */
  public static ChangeFeed of(long history, long from, long to, Collection<Kind> kinds) {
    int mask = kinds.stream().mapToInt(kind -> 1 << kind.code()).distinct().sum();
    int leftOut =
        SHARING_A_LIST.stream().filter(it -> !kinds.contains(it)).mapToInt(ChangeFeed::bitOf).sum();
    return new ChangeFeed(
        (int) history & HISTORY_MASK, from, to, mask, leftOut, new FeedPosition(0, 0, 0));
  }

  private static int bitOf(Kind kind) {
    return SHARING_A_LIST.contains(kind) ? 1 << SHARING_A_LIST.indexOf(kind) : 0;
  }

  /** The rest of the feed that gave the cursor. */
  public static ChangeFeed after(PageCursor cursor) {
    // The sign tells it from an entity's id, and the kinds from the other listings.
    long listing = ~cursor.listing();
    long from = listing & ((1L << FROM_BITS) - 1);
    long kinds = ((listing >> 32) & KIND_MASK) | ((listing >> SIXTH_LIST_BIT) & 1) << KIND_BITS;
    int leftOut = (int) (listing >> FROM_BITS) & ((1 << SHARING_A_LIST.size()) - 1);
    int history = (int) (listing >> (32 + KIND_BITS));
    if (listing < 0 || kinds == 0 || from > cursor.epoch()) {
      throw PageCursor.refused();
    }
    long row = cursor.position() / ChangeHistory.ROW_CHANGES;
    int skip = (int) (cursor.position() % ChangeHistory.ROW_CHANGES);
    FeedPosition position =
        new FeedPosition(
            row >> ChangeHistory.ROW_BITS, (int) (row % (1 << ChangeHistory.ROW_BITS)), skip);
    return new ChangeFeed(history, from, cursor.epoch(), (int) kinds, leftOut, position);
  }

  private PageCursor cursorAt(FeedPosition place) {
    long position =
        (place.list << ChangeHistory.ROW_BITS | place.row) * ChangeHistory.ROW_CHANGES + place.skip;
    long upper = history << KIND_BITS | (kinds & KIND_MASK);
    long sixthKind = kinds >> KIND_BITS;
    long lower = sixthKind << SIXTH_LIST_BIT | (long) leftOut << FROM_BITS | from;
    return new PageCursor(to, ~(upper << 32 | lower), position);
  }

  public long from() {
    return from;
  }

  public long to() {
    return to;
  }

  /** Whether it was begun in this history, as far as a cursor can tell. */
  public boolean belongsTo(long otherHistory) {
    return history == ((int) otherHistory & HISTORY_MASK);
  }

  /** The epochs that a restore has skipped are passed over. */
  CompletableFuture<ResultPage<EntityChange>> read(
      ShardClient client, Manifest snapshot, int limit) {
    return new PageReader(client, snapshot, limit)
        .from(start, 1)
        .thenApply(
            page ->
                new ResultPage<>(
                    page.items().stream().filter(it -> (bitOf(it.kind()) & leftOut) == 0).toList(),
                    page.next()));
  }

  /** One page. */
  private final class PageReader {
    private final ShardClient client;
    private final Manifest snapshot;

    private final int limit;
    private final Sharding sharding;
    private final int shards;
    private final List<Kind> wanted =
        KINDS.stream().filter(k -> (kinds >> k.code() & 1) == 1).toList();
    private final List<EntityChange> found = new ArrayList<>();
    private int shares;
    private int listsRead;
    private long directoryEpoch = -1;
    private Sharding directorySharding;
    private Optional<ChangeDirectory> directory = Optional.empty();

    PageReader(ShardClient client, Manifest snapshot, int limit) {
      this.snapshot = snapshot;

      this.client = client;
      this.limit = limit;
      this.sharding = snapshot.shardingOf(to);
      this.shards = sharding.shards();
    }

    /**
     * Most lists are short or empty, so it fetches exponentially more of them at once, until one is
     * long.
     */
    CompletableFuture<ResultPage<EntityChange>> from(FeedPosition position, int lists) {
      if (position.list >= endOf(to)) {
        return completedFuture(new ResultPage<>(found, null));
      }
      if (skipEmpty(position.list) > position.list) {
        return from(new FeedPosition(skipEmpty(position.list), 0, 0), lists);
      }
      if (isFull() || listsRead >= MAX_LISTS) {
        return completedFuture(new ResultPage<>(found, cursorAt(position)));
      }
      boolean hasDirectories = ChangeDirectory.isKept(sharding);
      if (hasDirectories && directoryEpoch != epochOf(position.list)) {
        return readDirectory(epochOf(position.list)).thenCompose(read -> from(position, lists));
      }
      long end = endOf(hasDirectories ? directoryEpoch : to);
      int most = directory.isPresent() ? Math.min(lists, limit - found.size()) : lists;
      List<FeedRow> rows = new ArrayList<>();
      for (long list = position.list;
          list < end && rows.size() < most;
          list = skipEmpty(list + 1)) {
        int row = list == position.list ? position.row : 0;
        rows.add(
            new FeedRow(
                ChangeHistory.keyOf(sharding, shardOf(list), epochOf(list), kindOf(list), row)));
      }
      return client.queryAll(rows).thenCompose(answers -> take(position, answers));
    }

    private CompletableFuture<Void> readDirectory(long epoch) {
      Sharding then = snapshot.shardingOf(epoch);
      return client
          .query(new FeedRow(ChangeDirectory.keyOf(then, epoch)))
          .thenAccept(
              answer -> {
                directory = ChangeDirectory.fromRow(then, answer.row());
                directorySharding = then;
                directoryEpoch = epoch;
                listsRead += LISTS_PER_DIRECTORY;
              });
    }

    /** The first list from this one on that is not known to be empty. */
    private long skipEmpty(long list) {
      while (epochOf(list) == directoryEpoch && isKnownEmpty(list)) {
        list++;
      }
      return list;
    }

    private boolean isKnownEmpty(long list) {
      int factor = shards / directorySharding.shards();
      return shardOf(list) % factor != 0
          || (directory.isPresent()
              && !directory.get().has(directorySharding, kindOf(list), shardOf(list) / factor));
    }

    private CompletableFuture<ResultPage<EntityChange>> take(
        FeedPosition position, List<FeedRow.Answer> answers) {
      for (FeedRow.Answer answer : answers) {
        ByteReader in = new ByteReader(answer.row());
        for (int index = 0; in.hasMore(); index++) {
          if (isFull()) {
            return from(new FeedPosition(position.list, position.row, index), 1);
          }
          EntityChange change =
              EntityChange.readFrom(epochOf(position.list), kindOf(position.list), in);
          if (index >= position.skip) {
            found.add(change);
            shares += change.into().size();
          }
        }
        if (answer.more()) {
          return from(new FeedPosition(position.list, position.row + 1, 0), 1);
        }
        listsRead++;
        position = new FeedPosition(skipEmpty(position.list + 1), 0, 0);
      }
      return from(position, 4 * answers.size());
    }

    private boolean isFull() {
      return found.size() == limit || shares >= MAX_PAGE_SHARES;
    }

    /** The first list after those of an epoch. */
    private long endOf(long epoch) {
      return snapshot.provenance().epochsBetween(from, epoch) * wanted.size() * shards;
    }

    private int shardOf(long list) {
      return (int) (list % shards);
    }

    private long epochOf(long list) {
      return snapshot.provenance().epochAfter(from, 1 + list / shards / wanted.size());
    }

    private Kind kindOf(long list) {
      return wanted.get((int) (list / shards % wanted.size()));
    }
  }
}
