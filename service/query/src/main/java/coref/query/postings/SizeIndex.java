package coref.query.postings;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import it.unimi.dsi.fastutil.longs.LongList;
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
  public static final Channel<LongLists.Entry> LONG_LISTS =
      Channel.of("long_lists", LongLists.Entry::writeTo, LongLists.Entry::readFrom);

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
      list.forEach(old -> tellHome(old, list, exchange));
    }
    if (list.isMarked()) {
      changes.forEach(one -> tellHome(one, list, exchange));
      counters.add(OUTDATED, 1);
    }
    list.update(shard, changes);
  }

  /**
   * At the home of an entity on a long list whose size has changed, in the same stage as {@link
   * #update}.
   */
  public static void noteResized(long entity, Exchange exchange, Counters counters) {
    exchange.send(LONG_LISTS, entity, new LongLists.Entry(0, false, 0));
    counters.add(OUTDATED, 1);
  }

  private static void tellHome(Posting change, PostingList list, Exchange exchange) {
    exchange.send(
        LONG_LISTS,
        change.member(),
        new LongLists.Entry(list.key(), list.isOfName(), change.mentions()));
  }

  /** Told of the long lists of names that an entity is on for the first time, or again. */
  public interface JoinListener {
    void joined(long entity, LongList lists, LongLists all);
  }

  /** At the homes, one stage after {@link #update}. */
  public static void sendSizes(
      Shard shard, Exchange exchange, LongUnaryOperator sizeOf, JoinListener listener) {
    exchange.forEachKey(
        LONG_LISTS,
        (entity, changes) -> {
          LongLists before = LongLists.of(shard, entity);
          LongLists after = before.with(changes, sizeOf.applyAsLong(entity));
          after.forEachSizeChange(
              before,
              (list, change) -> exchange.send(SIZE_DELTAS, list, new Posting(entity, change)));
          if (!after.isEmpty() || !before.isEmpty()) {
            after.store(shard, entity);
          }
          LongList joined = after.ofNamesNotIn(before);
          if (!joined.isEmpty()) {
            listener.joined(entity, joined, after);
          }
        });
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
