package coref.model.fitting;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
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

  /** How many mentions had each layout. */
  private final Long2IntMap layouts;

  private final long mentions;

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
    long[] counts = new long[Long.SIZE];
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

  public boolean isFamiliar(long layout) {
    return (layout & ~inAny) == 0 && (inAll & ~layout) == 0 && logExpected(layout) >= least;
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
