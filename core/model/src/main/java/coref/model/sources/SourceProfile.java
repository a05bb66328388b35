package coref.model.sources;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.List;

/**
 * The layouts of one source's mentions: those that its sample had and, for any other, a Bernoulli
 * naive Bayes model.
 */
public final class SourceProfile {
  /** Added to each count, so that no layout is impossible. */
  private static final double SMOOTHING = 0.01;

  /** A combination that chance would give to so many mentions is not missing by chance. */
  private static final long MIN_EXPECTED_PAIRS = 50;

  /** How many mentions had each layout. */
  private final Long2IntMap layouts;

  private final long mentions;

  /** By bit: how many mentions had it. */
  private final long[] counts = new long[Long.SIZE];

  /** Made on first use, since a fit tries thousands of profiles and asks few. */
  private volatile Pairs pairs;

  /** By a bit's value, and the bit: the bits that were ever set beside it, and ever clear. */
  private record Pairs(long[][] set, long[][] clear) {
    static Pairs of(Long2IntMap layouts) {
      Pairs pairs = new Pairs(new long[2][Long.SIZE], new long[2][Long.SIZE]);
      for (long layout : layouts.keySet()) {
        for (int bit = 0; bit < Long.SIZE; bit++) {
          pairs.set[(int) (layout >>> bit & 1)][bit] |= layout;
          pairs.clear[(int) (layout >>> bit & 1)][bit] |= ~layout;
        }
      }
      return pairs;
    }
  }

  /** The log of the mentions times the chance of the empty layout, and each bit's log odds. */
  private final double empty;

  private final double[] logOdds = new double[Long.SIZE];

  /** The bits that any mention had, and those that all had. */
  private final long inAny;

  private final long inAll;

  /** The {@link #logExpected} of the least likely layout that a mention had. */
  private final double least;

  SourceProfile(Long2IntMap layouts) {
    this.layouts = layouts;
    mentions = layouts.values().intStream().sum();
    for (Long2IntMap.Entry layout : layouts.long2IntEntrySet()) {
      for (long rest = layout.getLongKey(); rest != 0; rest &= rest - 1) {
        counts[Long.numberOfTrailingZeros(rest)] += layout.getIntValue();
      }
    }
    double sum = StrictMath.log(mentions + SMOOTHING);
    for (int bit = 0; bit < Long.SIZE; bit++) {
      double share = (counts[bit] + SMOOTHING) / (mentions + 2 * SMOOTHING);
      sum += StrictMath.log(1 - share);
      logOdds[bit] = StrictMath.log(share / (1 - share));
    }
    empty = sum;
    inAny = layouts.keySet().longStream().reduce(0, (a, b) -> a | b);
    inAll = layouts.keySet().longStream().reduce(-1, (a, b) -> a & b);
    least = layouts.keySet().longStream().mapToDouble(this::logExpected).min().orElse(0);
  }

  /** The position of the profile that had a layout, or else of the one that explains it best. */
  public static int likeliest(List<SourceProfile> profiles, long layout) {
    for (int i = 0; i < profiles.size(); i++) {
      if (profiles.get(i).layouts.containsKey(layout)) {
        return i;
      }
    }
    int best = 0;
    for (int i = 1; i < profiles.size(); i++) {
      best =
          profiles.get(i).logExpected(layout) > profiles.get(best).logExpected(layout) ? i : best;
    }
    return best;
  }

  /** With another's layouts too, which it does not have. */
  SourceProfile with(SourceProfile other) {
    Long2IntMap both = new Long2IntLinkedOpenHashMap(layouts);
    both.putAll(other.layouts);
    return new SourceProfile(both);
  }

  /** Whether mentions of both had one of these bits. */
  boolean sharesAny(long bits, SourceProfile other) {
    return (bits & inAny & other.inAny) != 0;
  }

  public boolean had(long layout) {
    return layouts.containsKey(layout);
  }

  /** How many layouts only one mention had. */
  public long seenOnce() {
    return layouts.values().intStream().filter(count -> count == 1).count();
  }

  public long mentions() {
    return mentions;
  }

  Long2IntMap layouts() {
    return layouts;
  }

  /** The log of how many of the sample's mentions should have this source and layout. */
  double logExpected(long layout) {
    double sum = empty;
    for (long rest = layout; rest != 0; rest &= rest - 1) {
      sum += logOdds[Long.numberOfTrailingZeros(rest)];
    }
    return sum;
  }

  /** Of its own mentions' layouts, but for a constant. */
  double logLikelihood() {
    double sum = 0;
    for (Long2IntMap.Entry layout : layouts.long2IntEntrySet()) {
      sum += layout.getIntValue() * logExpected(layout.getLongKey());
    }
    return sum;
  }

  /** Whether one of its mentions may well have this layout. */
  public boolean isFamiliar(long layout) {
    return had(layout)
        || ((layout & ~inAny) == 0
            && (inAll & ~layout) == 0
            && logExpected(layout) >= least
            && !hasUnseenPair(layout));
  }

  /**
   * Whether no mention agreed with it in some two bits, although many should have by chance. So a
   * register whose filings all have a form or a publisher knows that a row with neither is foreign.
   */
  private boolean hasUnseenPair(long layout) {
    if (pairs == null) {
      pairs = Pairs.of(layouts);
    }
    for (long rest = inAny & ~inAll; rest != 0; rest &= rest - 1) {
      int bit = Long.numberOfTrailingZeros(rest);
      int value = (int) (layout >>> bit & 1);
      long unseen = (layout & ~pairs.set[value][bit]) | (~layout & ~pairs.clear[value][bit]);
      for (; unseen != 0; unseen &= unseen - 1) {
        int other = Long.numberOfTrailingZeros(unseen);
        if (agreeing(layout, bit) * agreeing(layout, other) > MIN_EXPECTED_PAIRS * mentions) {
          return true;
        }
      }
    }
    return false;
  }

  /** How many mentions have this bit as the layout has it. */
  private long agreeing(long layout, int bit) {
    return (layout >>> bit & 1) == 1 ? counts[bit] : mentions - counts[bit];
  }

  public void writeTo(ByteWriter out) {
    out.varint(layouts.size());
    layouts.forEach((layout, count) -> out.signed(layout).varint(count));
  }

  public static SourceProfile read(ByteReader in) {
    Long2IntMap layouts = new Long2IntLinkedOpenHashMap();
    for (int left = in.items(); left > 0; left--) {
      layouts.put(in.signed(), in.count());
    }
    return new SourceProfile(layouts);
  }
}
