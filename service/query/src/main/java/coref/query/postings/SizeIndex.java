package coref.query.postings;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IndexTables;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Keeps a copy of each long list of a name or a value, in the order of its entities' sizes.
 *
 * <p>Only an entity's home knows its size, and only a list knows that it is long. So a long list is
 * marked, and passes its changes on to the homes. A home notes which long lists have the entity,
 * and tells their copies when its size changes. An entity on no long list costs nothing. See
 * journal/results-by-size.md.
 */
public final class SizeIndex {
  /** Up to here a search sorts and narrows a list by asking every entity's home. */
  public static final int MAX_UNINDEXED = 128;

  /** A counter. If it is positive, a {@link StoreSizesStage} has to follow {@link #sendSizes}. */
  public static final String OUTDATED = "outdated_sizes";

  /** Tells an entity's home how its mentions on a long list have changed. */
  public static final Channel<Posting> LONG_LISTS =
      Channel.of("long_lists", Posting::writeChange, Posting::readChange);

  /** Tells a list's copy how an entity's size has changed. */
  public static final Channel<Posting> SIZE_DELTAS =
      Channel.of("size_deltas", Posting::writeChange, Posting::readChange);

  private SizeIndex() {}

  /** Whether these changes may make the list long for the first time. */
  public static boolean becomesLong(PostingList list, List<Posting> changes) {
    long room = MAX_UNINDEXED - list.size();
    return !list.isMarked()
        && changes.size() > room
        && changes.stream().mapToLong(Posting::member).distinct().limit(room + 1).count() > room;
  }

  /** Applies the changes to the list of a name or a value. */
  public static void update(
      PostingList list, List<Posting> changes, Shard shard, Exchange exchange, Counters counters) {
    if (becomesLong(list, changes)) {
      list.mark();
      list.forEach(old -> tellHome(old.member(), list.key(), old.mentions(), exchange));
    }
    if (list.isMarked()) {
      changes.forEach(one -> tellHome(one.member(), list.key(), one.mentions(), exchange));
      counters.add(OUTDATED, 1);
    }
    list.update(shard, changes);
  }

  /** At an entity's home: the long lists that had it after the last {@link #sendSizes}. */
  public static LongSet longListsOf(RowReader home, long entity) {
    byte[] row = home.get(IndexTables.LONG_LISTS, entity);
    if (row == null) {
      return LongSets.emptySet();
    }
    ByteReader in = new ByteReader(row);
    in.varint();
    return readLists(in).keySet();
  }

  private static Long2LongMap readLists(ByteReader in) {
    Long2LongMap mentions = new Long2LongLinkedOpenHashMap();
    while (in.hasMore()) {
      mentions.put(in.key(), in.varint());
    }
    return mentions;
  }

  /**
   * At the home of an entity on a long list whose size has changed, in the same stage as {@link
   * #update}.
   */
  public static void noteResized(long entity, Exchange exchange, Counters counters) {
    tellHome(entity, 0, 0, exchange);
    counters.add(OUTDATED, 1);
  }

  private static void tellHome(long entity, long list, long mentions, Exchange exchange) {
    exchange.send(LONG_LISTS, entity, new Posting(list, mentions));
  }

  /** Told of the long lists that an entity is on for the first time, or again. */
  public interface JoinListener {
    void joined(long entity, LongList lists);
  }

  /** At the homes, one stage after {@link #update}. */
  public static void sendSizes(
      Shard shard, Exchange exchange, LongUnaryOperator sizeOf, JoinListener listener) {
    exchange.forEachKey(
        LONG_LISTS,
        (entity, changes) -> {
          LongList joined = sendSize(entity, sizeOf.applyAsLong(entity), changes, shard, exchange);
          if (!joined.isEmpty()) {
            listener.joined(entity, joined);
          }
        });
  }

  /**
   * The row has the size that the copies know, and then each list with its count of mentions.
   * Returns the lists that are new in it.
   */
  private static LongList sendSize(
      long entity, long size, List<Posting> changes, Shard shard, Exchange exchange) {
    byte[] row = shard.get(IndexTables.LONG_LISTS, entity);
    ByteReader in = new ByteReader(row == null ? new byte[1] : row);
    long oldSize = in.varint();
    Long2LongMap before = readLists(in);
    LongList joined = new LongArrayList();
    Long2LongMap after = new Long2LongLinkedOpenHashMap(before);
    changes.forEach(change -> after.mergeLong(change.member(), change.mentions(), Long::sum));
    ByteWriter out = new ByteWriter().varint(size);
    boolean listed = false;
    for (Long2LongMap.Entry entry : after.long2LongEntrySet()) {
      long list = entry.getLongKey();
      long change = before.containsKey(list) ? -oldSize : 0;
      if (entry.getLongValue() > 0) {
        out.key(list).varint(entry.getLongValue());
        change += size;
        listed = true;
        if (!before.containsKey(list)) {
          joined.add(list);
        }
      }
      if (change != 0) {
        exchange.send(SIZE_DELTAS, list, new Posting(entity, change));
      }
    }
    if (listed) {
      shard.put(IndexTables.LONG_LISTS, entity, out.toBytes());
    } else if (row != null) {
      shard.delete(IndexTables.LONG_LISTS, entity);
    }
    return joined;
  }

  /** Applies to the copies what {@link #sendSizes} sent. It sends nothing. */
  public record StoreSizesStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(SIZE_DELTAS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          SIZE_DELTAS,
          (key, changes) ->
              new PostingList(shard, PostingTables.SIZES, key).update(shard, changes));
    }
  }
}
