package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.WeightedValue;
import java.util.List;

/**
 * How many of an entity's mentions come from each source, and their prior. Immutable.
 *
 * <p>Each source has its own odds against a match, and its own weights for names. The mentions of
 * one source pay its prior among themselves. Each source but the one with the highest odds then
 * pays once to join that one. A name in common earns only the lesser of its two weights, so the
 * difference is given back: it counts as it does where there are more unrelated entities.
 */
public final class SourcePriorFactor {
  /** By source. */
  private final List<Weights> weights;

  private final long[] mentions;

  /** The sum of the weights of those mentions' names. */
  private final long[] names;

  private SourcePriorFactor(List<Weights> weights) {
    this.weights = weights;
    mentions = new long[weights.size()];
    names = new long[weights.size()];
  }

  /** Of one mention. */
  public static SourcePriorFactor of(List<Weights> weights, int source, WeightedValue name) {
    SourcePriorFactor counts = new SourcePriorFactor(weights);
    counts.mentions[source] = 1;
    counts.names[source] = name.weight;
    return counts;
  }

  /** With the other's mentions added (sign 1) or taken away (sign -1). */
  public SourcePriorFactor with(SourcePriorFactor other, int sign) {
    SourcePriorFactor sum = new SourcePriorFactor(weights);
    for (int source = 0; source < mentions.length; source++) {
      sum.mentions[source] = mentions[source] + sign * other.mentions[source];
      sum.names[source] = names[source] + sign * other.names[source];
    }
    return sum;
  }

  /** The weights of the source that most mentions have. */
  public Weights mainSource() {
    int commonest = 0;
    for (int source = 1; source < mentions.length; source++) {
      commonest = mentions[source] > mentions[commonest] ? source : commonest;
    }
    return weights.get(commonest);
  }

  public long prior() {
    int host = -1;
    for (int source = 0; source < mentions.length; source++) {
      if (mentions[source] > 0 && (host < 0 || priorOdds(source) > priorOdds(host))) {
        host = source;
      }
    }
    long prior = 0;
    for (int source = 0; source < mentions.length; source++) {
      if (mentions[source] > 0) {
        prior += weights.get(source).prior(mentions[source]);
        prior -= source == host ? 0 : costOfJoining(source, host);
      }
    }
    return prior;
  }

  private long costOfJoining(int source, int host) {
    long lighter = Math.max(0, meanName(host) - meanName(source));
    return Math.max(priorOdds(source), priorOdds(host) - lighter);
  }

  private long priorOdds(int source) {
    return weights.get(source).priorOdds();
  }

  private long meanName(int source) {
    return names[source] * WeightedValue.UNIT / mentions[source];
  }

  /** A bit for each that is present, and its sums. */
  public void writeTo(ByteWriter out) {
    int present = 0;
    for (int source = 0; source < mentions.length; source++) {
      present |= mentions[source] > 0 ? 1 << source : 0;
    }
    out.varint(present);
    for (int source = 0; source < mentions.length; source++) {
      if (mentions[source] > 0) {
        (Integer.bitCount(present) == 1 ? out : out.varint(mentions[source])).varint(names[source]);
      }
    }
  }

  public static SourcePriorFactor read(ByteReader in, long size, List<Weights> weights) {
    SourcePriorFactor counts = new SourcePriorFactor(weights);
    int present = in.count();
    for (int rest = present; rest != 0; rest &= rest - 1) {
      int source = Integer.numberOfTrailingZeros(rest);
      counts.mentions[source] = Integer.bitCount(present) == 1 ? size : in.varint();
      counts.names[source] = in.varint();
    }
    return counts;
  }
}
