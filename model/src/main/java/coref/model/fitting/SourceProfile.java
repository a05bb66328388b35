package coref.model.fitting;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** How the mentions of one source are laid out: each bit of a layout is an independent coin. */
public final class SourceProfile {
  /** Added to each count, so that no layout is impossible. */
  private static final double SMOOTHING = 0.01;

  private final long mentions;

  /** By bit: how many of the mentions have it. */
  private final long[] counts;

  /** The log of the mentions times the chance of the empty layout, and each bit's log odds. */
  private final double empty;

  private final double[] logOdds = new double[Long.SIZE];

  /** The bits that any mention had, and those that all had. */
  private final long inAny;

  private final long inAll;

  /** The least likely layout that a mention had. */
  private long rarest;

  private SourceProfile(long mentions, long[] counts) {
    this.mentions = mentions;
    this.counts = counts;
    double sum = StrictMath.log(mentions + SMOOTHING);
    long any = 0;
    long all = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      double share = (counts[bit] + SMOOTHING) / (mentions + 2 * SMOOTHING);
      sum += StrictMath.log(1 - share);
      logOdds[bit] = StrictMath.log(share / (1 - share));
      any |= counts[bit] > 0 ? 1L << bit : 0;
      all |= counts[bit] == mentions ? 1L << bit : 0;
    }
    empty = sum;
    inAny = any;
    inAll = all;
  }

  /** Of so many mentions of each layout. */
  static SourceProfile of(Map<Long, Integer> layouts) {
    long mentions = 0;
    long[] counts = new long[Long.SIZE];
    for (Map.Entry<Long, Integer> layout : layouts.entrySet()) {
      mentions += layout.getValue();
      for (long rest = layout.getKey(); rest != 0; rest &= rest - 1) {
        counts[Long.numberOfTrailingZeros(rest)] += layout.getValue();
      }
    }
    SourceProfile profile = new SourceProfile(mentions, counts);
    double least = Double.MAX_VALUE;
    for (long layout : layouts.keySet()) {
      if (profile.logExpected(layout) < least) {
        least = profile.logExpected(layout);
        profile.rarest = layout;
      }
    }
    return profile;
  }

  /**
   * A start for EM: so many mentions, a quarter of them as these are and the rest of one layout.
   */
  SourceProfile near(long layout, long count) {
    long[] blended = new long[Long.SIZE];
    Arrays.setAll(blended, bit -> 3 * count * (layout >> bit & 1) + count * counts[bit] / mentions);
    return new SourceProfile(4 * count, blended);
  }

  /** The position of the profile that explains a layout best. */
  public static int likeliest(List<SourceProfile> profiles, long layout) {
    int best = 0;
    double most = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < profiles.size(); i++) {
      double expected = profiles.get(i).logExpected(layout);
      if (expected > most) {
        most = expected;
        best = i;
      }
    }
    return best;
  }

  long mentions() {
    return mentions;
  }

  /** The log of how many of the sample's mentions should have this source and layout. */
  double logExpected(long layout) {
    double sum = empty;
    for (long rest = layout; rest != 0; rest &= rest - 1) {
      sum += logOdds[Long.numberOfTrailingZeros(rest)];
    }
    return sum;
  }

  public boolean isFamiliar(long layout) {
    return (layout & ~inAny) == 0
        && (inAll & ~layout) == 0
        && logExpected(layout) >= logExpected(rarest);
  }

  public void writeTo(ByteWriter out) {
    out.varint(mentions).fixed64(rarest);
    Arrays.stream(counts).forEach(out::varint);
  }

  public static SourceProfile read(ByteReader in) {
    long mentions = in.varint();
    long rarest = in.fixed64();
    long[] counts = new long[Long.SIZE];
    Arrays.setAll(counts, bit -> in.varint());
    SourceProfile profile = new SourceProfile(mentions, counts);
    profile.rarest = rarest;
    return profile;
  }
}
