package coref.model.sources;

import coref.model.comparison.IdfKeys;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/**
 * Finds the sources among a sample's mentions of one type, by splitting their layouts in two again
 * and again. A split starts from one key or one layout, and is refined by hard EM.
 *
 * <p>Layouts alone would also divide one register into filings with and without an address, and two
 * lists of the same people into two. Those are better fitted together, since their entities reach
 * across. So each side must also keep to its own names.
 */
public final class SourceClustering {
  /** Each source costs a sample, a fit and its bytes in the model. */
  public static final int MAX_SOURCES = 8;

  private static final int SEEDS = 8;
  private static final int ITERATIONS = 3;

  /** Two sources share names at most this often, where 1 is the rate of two random parts. */
  private static final double MAX_MIXING = 0.4;

  /** By so many mentions they must stay below that, or it could be chance. */
  private static final double MIN_SEPARATION = 10;

  /**
   * In nats for each mention of the smaller side: how much better a split must explain the layouts.
   * One by a few optional keys does less.
   */
  private static final double MIN_EXPLAINED = 2;

  /**
   * A side with fewer names is a few entities that file in their own way, and no source. Fitted
   * alone, their names and values would seem to be everyone's.
   */
  private static final int MIN_NAMES = 16;

  /** So many names can be fitted alone, even if one of them has nearly all of the mentions. */
  private static final int ENOUGH_NAMES = 500;

  private final SourceProfile whole;

  /** The layouts' bits that name a feed. */
  private final long feeds;

  /** For each name of several of the whole's mentions, their layouts. */
  private final List<long[]> layoutsByName;

  /** The layouts of each name of the sample, also of those with one mention. */
  private final List<LongList> names;

  /** The larger side first, and the gain in the log likelihood of the layouts. */
  private record LayoutSplit(SourceProfile one, SourceProfile other, double explained) {}

  private SourceClustering(SourceProfile whole, List<LongList> names, long feeds) {
    this.whole = whole;
    this.feeds = feeds;
    this.names = names;
    layoutsByName =
        names.stream()
            .filter(name -> name.size() > 1)
            .map(name -> name.longStream().filter(whole.layouts()::containsKey).toArray())
            .filter(name -> name.length > 1)
            .toList();
  }

  /**
   * At least one, the largest first.
   *
   * @param feeds the layouts' bits that name a feed. Two feeds need not differ in other bits
   */
  public static List<SourceProfile> profiles(
      List<Mention> sample, ToLongFunction<Mention> layoutOf, long feeds) {
    Long2IntLinkedOpenHashMap layouts = new Long2IntLinkedOpenHashMap();
    Map<Long, LongList> byName = new LinkedHashMap<>();
    for (Mention mention : sample) {
      long layout = layoutOf.applyAsLong(mention);
      long name =
          IdfKeys.wholeName(ParsedName.of(mention).words(), mention.type() == Mention.Type.PERSON);
      layouts.addTo(layout, 1);
      byName.computeIfAbsent(name, absent -> new LongArrayList(1)).add(layout);
    }
    List<LongList> names = List.copyOf(byName.values());
    List<SourceProfile> profiles = new ArrayList<>(List.of(new SourceProfile(layouts)));
    for (int next = 0; next < profiles.size() && profiles.size() < MAX_SOURCES; ) {
      LayoutSplit split = new SourceClustering(profiles.get(next), names, feeds).bestSplit();
      if (split == null) {
        next++;
      } else {
        profiles.set(next, split.one);
        profiles.add(split.other);
      }
    }
    return rejoin(profiles, names);
  }

  /** An early split may have cut through a source, and a later one have left the piece alone. */
  private static List<SourceProfile> rejoin(List<SourceProfile> pieces, List<LongList> names) {
    Comparator<SourceProfile> largestFirst = Comparator.comparingLong(piece -> -piece.mentions());
    List<SourceProfile> sources = new ArrayList<>();
    for (SourceProfile piece : pieces.stream().sorted(largestFirst).toList()) {
      int at = 0;
      while (at < sources.size()
          && new SourceClustering(sources.get(at).with(piece), names, 0).separation(piece) > 0) {
        at++;
      }
      if (at == sources.size()) {
        sources.add(piece);
      } else {
        sources.set(at, sources.get(at).with(piece));
      }
    }
    return sources.stream().sorted(largestFirst).toList();
  }

  /** Of those whose sides keep to their own names, the one that explains most; or null. */
  private LayoutSplit bestSplit() {
    LayoutSplit best = null;
    for (LongPredicate start : starts()) {
      LayoutSplit split = split(start);
      for (int i = 1; split != null; i++) {
        if ((best == null || split.explained > best.explained)
            && separation(split.other) > MIN_SEPARATION
            && hasManyNames(split.one)
            && hasManyNames(split.other)) {
          best = split;
        }
        split = i < ITERATIONS ? refine(split) : null;
      }
    }
    return best;
  }

  /** By their perplexity, so that a few strangers beside one prolific person do not count. */
  private boolean hasManyNames(SourceProfile side) {
    long[] counts =
        names.stream()
            .mapToLong(name -> name.longStream().filter(side.layouts()::containsKey).count())
            .filter(count -> count > 0)
            .toArray();
    double entropy = 0;
    for (long count : counts) {
      double share = (double) count / side.mentions();
      entropy -= share * StrictMath.log(share);
    }
    return counts.length >= ENOUGH_NAMES || Math.round(StrictMath.exp(entropy)) >= MIN_NAMES;
  }

  /** Each bit, and the layouts that are most in excess of what one source would have. */
  private List<LongPredicate> starts() {
    List<LongPredicate> starts = new ArrayList<>();
    for (long bit = 1; bit != 0; bit <<= 1) {
      long mask = bit;
      starts.add(layout -> (layout & mask) != 0);
    }
    Long2DoubleOpenHashMap excess = new Long2DoubleOpenHashMap();
    whole
        .layouts()
        .forEach(
            (layout, count) ->
                excess.put(layout, count * (StrictMath.log(count) - whole.logExpected(layout))));
    whole.layouts().keySet().stream()
        .sorted(Comparator.comparingDouble(layout -> -excess.get(layout.longValue())))
        .limit(SEEDS)
        .forEach(seed -> starts.add(layout -> layout == seed));
    return starts;
  }

  /** Null if it explains too little. */
  private LayoutSplit split(LongPredicate side) {
    Long2IntMap some = new Long2IntLinkedOpenHashMap();
    Long2IntMap others = new Long2IntLinkedOpenHashMap();
    for (Long2IntMap.Entry layout : whole.layouts().long2IntEntrySet()) {
      (side.test(layout.getLongKey()) ? some : others)
          .put(layout.getLongKey(), layout.getIntValue());
    }
    if (some.isEmpty() || others.isEmpty()) {
      return null;
    }
    SourceProfile one = new SourceProfile(some);
    SourceProfile other = new SourceProfile(others);
    double explained = one.logLikelihood() + other.logLikelihood() - whole.logLikelihood();
    boolean byFeeds = feeds != 0 && !one.sharesAny(feeds, other);
    if (!byFeeds && explained < MIN_EXPLAINED * Math.min(one.mentions(), other.mentions())) {
      return null;
    }
    return one.mentions() < other.mentions()
        ? new LayoutSplit(other, one, explained)
        : new LayoutSplit(one, other, explained);
  }

  /** Each mention takes a random other of its name. By how many do they stay below MAX_MIXING? */
  private double separation(SourceProfile side) {
    double share = (double) side.mentions() / whole.mentions();
    double separation = 0;
    for (long[] name : layoutsByName) {
      double inside = count(name, side);
      separation += MAX_MIXING * 2 * share * (1 - share) * name.length;
      separation -= 2 * inside * (name.length - inside) / (name.length - 1);
    }
    return separation;
  }

  /**
   * A layout goes to the side that has its mentions' namesakes. Where those are few, it goes to the
   * side that explains it better. Alone, that would draw a register's barest filings away from it.
   */
  private LayoutSplit refine(LayoutSplit split) {
    Long2DoubleOpenHashMap votes = new Long2DoubleOpenHashMap();
    for (long[] name : layoutsByName) {
      int inside = count(name, split.other);
      for (long layout : name) {
        double others = inside - (split.other.layouts().containsKey(layout) ? 1 : 0);
        votes.addTo(layout, 2 * others / (name.length - 1) - 1);
      }
    }
    return split(
        layout ->
            Math.abs(votes.get(layout)) >= MIN_SEPARATION
                ? votes.get(layout) > 0
                : split.other.logExpected(layout) > split.one.logExpected(layout));
  }

  private static int count(long[] layouts, SourceProfile side) {
    int count = 0;
    for (long layout : layouts) {
      count += side.layouts().containsKey(layout) ? 1 : 0;
    }
    return count;
  }
}
