package coref.model.dates;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.dates.DateLayout.Order;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The order of day and month in each {@linkplain Mention#feed feed} of one source. Two feeds with
 * the same columns and the same people are one source, and may still differ in that. Feeds are
 * known by their {@link #hashOf hashes}, so that a model holds no id. Immutable.
 */
public final class FeedDateOrders {
  public static final FeedDateOrders NONE = new FeedDateOrders(Map.of(), true);

  private static final int MAX_FEEDS = 32;

  /** So many dates that fit only one order show a feed's own. */
  private static final int MIN_VOTES = 5;

  /** So many that fit only another order show that a feed mixes two. */
  private static final int MIN_CONTRARY = 3;

  /**
   * @param steady whether all its dates are in that layout
   */
  private record Feed(DateLayout layout, boolean steady) {}

  private final Map<Long, Feed> feeds;

  /** Whether the feeds that are not listed all kept to the source's layout. */
  private final boolean othersSteady;

  private FeedDateOrders(Map<Long, Feed> feeds, boolean othersSteady) {
    this.feeds = feeds;
    this.othersSteady = othersSteady;
  }

  public static long hashOf(Mention mention) {
    return Hashes.of(mention.feed());
  }

  /** From the source's layout, and each feed's distinct dates as they are written. */
  public static FeedDateOrders infer(DateLayout source, Map<Long, Set<String>> datesByFeed) {
    Map<Long, List<String>> votes = new TreeMap<>();
    datesByFeed.forEach(
        (feed, dates) ->
            votes.put(
                feed, dates.stream().filter(it -> DateLayout.onlyOrderOf(it) != null).toList()));
    Map<Long, Feed> feeds = new HashMap<>();
    List<String> others = new ArrayList<>();
    for (long feed :
        votes.keySet().stream()
            .sorted(Comparator.comparingInt(it -> -votes.get(it).size()))
            .toList()) {
      List<String> own = votes.get(feed);
      if (own.size() >= MIN_VOTES && feeds.size() < MAX_FEEDS) {
        DateLayout layout = source.withOrdersOf(own, datesByFeed.get(feed));
        feeds.put(feed, new Feed(layout, isSteady(layout, own)));
      } else {
        others.addAll(own);
      }
    }
    return new FeedDateOrders(feeds, isSteady(source, others));
  }

  private static boolean isSteady(DateLayout layout, List<String> dates) {
    return dates.stream().filter(layout::isContradictedBy).count() < MIN_CONTRARY;
  }

  public DateLayout layoutOf(Mention mention, DateLayout source) {
    Feed feed = feeds.isEmpty() ? null : feeds.get(hashOf(mention));
    return feed == null ? source : feed.layout;
  }

  /** Whether a date fits only another order than its feed's, although the sample had no such. */
  public boolean isUnexpected(Mention mention, String date, DateLayout source) {
    Feed feed = feeds.getOrDefault(hashOf(mention), new Feed(source, othersSteady));
    return feed.steady && feed.layout.isContradictedBy(date);
  }

  /**
   * For a search: each order that some feed uses, and a {@link #ruledOut} entry for each that a
   * feed uses in none of these sources.
   */
  public static Stream<String> layoutsOf(List<FeedDateOrders> sources) {
    Map<Long, Set<Order>> possible = new HashMap<>();
    Set<String> layouts = new HashSet<>();
    for (FeedDateOrders source : sources) {
      source.feeds.forEach(
          (hash, feed) -> {
            feed.layout.learned().forEach(layouts::add);
            possible
                .computeIfAbsent(hash, absent -> EnumSet.noneOf(Order.class))
                .addAll(feed.steady ? feed.layout.orders() : EnumSet.allOf(Order.class));
          });
    }
    possible.forEach(
        (hash, orders) ->
            Stream.of(Order.DAY, Order.MONTH)
                .filter(order -> !orders.contains(order))
                .forEach(order -> layouts.add(ruledOut(order.name(), hash))));
    return layouts.stream();
  }

  /** Among a search's layouts, says that a feed does not use this order. */
  public static String ruledOut(String order, long feed) {
    return order + '@' + Long.toHexString(feed);
  }

  public static boolean isRuledOut(String layout) {
    return layout.indexOf('@') >= 0;
  }

  public boolean isEmpty() {
    return feeds.isEmpty() && othersSteady;
  }

  public void writeTo(ByteWriter out) {
    out.varint(feeds.size());
    new TreeMap<>(feeds)
        .forEach(
            (hash, feed) -> feed.layout.writeTo(out.fixed64(hash).varint(feed.steady ? 1 : 0)));
    out.varint(othersSteady ? 1 : 0);
  }

  public static FeedDateOrders read(ByteReader in) {
    Map<Long, Feed> feeds = new HashMap<>();
    for (int left = in.items(); left > 0; left--) {
      long hash = in.fixed64();
      boolean steady = in.count() == 1;
      feeds.put(hash, new Feed(DateLayout.read(in), steady));
    }
    return new FeedDateOrders(feeds, in.count() == 1);
  }
}
