package coref.model.crowds;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.WeightedValue;
import java.util.stream.IntStream;

/**
 * The part of an entity's repeated values that chance explains. An entity of a thousand strangers
 * has every town and every trade, so each further namesake repeats some. But it has them no more
 * often than the corpus does, and such a repeat is no evidence.
 *
 * <p>The measure is the entity's <i>entropy</i>: minus the log of the share of its mentions that
 * have a value, averaged over the repeats. It is near 0 for one party, however large, since most
 * repeats are of its usual values. For a crowd it is the values' IDF. Repeats earn less as it rises
 * from the one to the other.
 *
 * <p>A director with hundreds of homes and firms has a crowd's entropy too. But a crowd needs many
 * people who could have given its names, birth dates and identifiers: see {@link #doubt}.
 *
 * <p>It holds the sums that this needs. All add up over disjoint sets of mentions.
 *
 * @param ambiguity of each mention's ambiguity, up to {@link #FULLY_AMBIGUOUS}: only namesakes make
 *     a crowd
 * @param single the same, times the share of the mention's evidence that is single values. Lists
 *     and texts vary widely within one party too
 * @param idf the same, times the mean IDF of the mention's common values, in units of weight. It is
 *     0 under a model that was fitted without this term
 * @param namesakes the same, times the log of how many entities have the name, in units of weight
 */
public record ChanceRepeats(long ambiguity, long single, long idf, long namesakes) {
  /** An entity's birth dates and identifiers. */
  public interface Codes {
    /** In nats: what they earn, if each repeat first pays this much. Not negative. */
    double earnedBeyond(double nats);
  }

  /** The ambiguity of a name that many entities have. */
  public static final int FULLY_AMBIGUOUS = 16;

  public static final ChanceRepeats NONE = new ChanceRepeats(0, 0, 0, 0);

  /** The share of its values' IDF that one party's entropy may reach, if they are single values. */
  private static final double USUAL_OF_VALUES = 0.35;

  /** The same for lists and texts. */
  private static final double USUAL_OF_TEXTS = 0.9;

  /** In nats: stands for the IDF of the values that are not common. */
  private static final double RARE_IDF = 10;

  /**
   * In nats: the logs of the numbers of namesakes between which lists and texts come to be judged
   * as single values are. Among so many, a wide variety is likelier a crowd than one party.
   */
  private static final double FEW_NAMESAKES = 4;

  private static final double MANY_NAMESAKES = 6.5;

  /** In nats: the log of the most people that are no crowd. */
  private static final double NO_CROWD = 3;

  /** In nats for each of an entity's mentions: codes that earn this much leave no doubt. */
  private static final double CONVINCING = 0.5;

  private static final double[] LOGS =
      IntStream.range(0, 1024).mapToDouble(StrictMath::log).toArray();

  /** Of one mention. The last two are in nats. */
  public static ChanceRepeats of(
      int ambiguity, double singleShare, double logNamesakes, double commonIdf) {
    double crowded = (logNamesakes - FEW_NAMESAKES) / (MANY_NAMESAKES - FEW_NAMESAKES);
    double strict = Math.max(StrictMath.pow(singleShare, 4), Math.min(1, crowded));
    return new ChanceRepeats(
        ambiguity,
        Math.round(ambiguity * strict),
        (long) ambiguity * WeightedValue.units(commonIdf),
        (long) ambiguity * WeightedValue.units(Math.max(0, logNamesakes)));
  }

  public ChanceRepeats with(ChanceRepeats other, int sign) {
    return other.ambiguity == 0
        ? this
        : new ChanceRepeats(
            ambiguity + sign * other.ambiguity,
            single + sign * other.single,
            idf + sign * other.idf,
            namesakes + sign * other.namesakes);
  }

  public static double log(long count) {
    return count < LOGS.length ? LOGS[(int) count] : StrictMath.log((double) count);
  }

  /**
   * What to take from the score of the repeats of common values.
   *
   * @param logs each value's repeats, times the {@link #log} of its mentions
   */
  public long ofCommon(long mentions, long repeats, long logs) {
    return idf == 0
        ? 0
        : of(mentions, repeats, logs, (double) idf / ambiguity / WeightedValue.PER_NAT);
  }

  /** The same for the other values. */
  public long ofRare(long mentions, long repeats, long logs) {
    return idf == 0 ? 0 : of(mentions, repeats, logs, RARE_IDF);
  }

  private long of(long mentions, long repeats, long logs, double ofCrowd) {
    if (repeats <= 0) {
      return 0;
    }
    double entropy = log(mentions) - (double) logs / repeats;
    double usual = USUAL_OF_TEXTS + (USUAL_OF_VALUES - USUAL_OF_TEXTS) * single / ambiguity;
    double share = Math.min(1, (entropy / ofCrowd - usual) / (1 - usual));
    return share <= 0 ? 0 : Math.round(share * repeats * ambiguity / mentions / FULLY_AMBIGUOUS);
  }

  /**
   * From 0 to 1: how far the entity may be a crowd at all. It is none if few people have its name,
   * or if a fair share of its mentions repeat a code that few of those would have in common.
   */
  public double doubt(long mentions, Codes codes) {
    double excess = (double) namesakes / ambiguity / WeightedValue.PER_NAT - NO_CROWD;
    return excess <= 0
        ? 0
        : Math.min(1, excess) * Math.max(0, 1 - codes.earnedBeyond(excess) / mentions / CONVINCING);
  }

  public void writeTo(ByteWriter out) {
    out.varint(ambiguity);
    if (ambiguity > 0) {
      out.varint(single).varint(idf).varint(namesakes);
    }
  }

  public static ChanceRepeats read(ByteReader in) {
    long ambiguity = in.varint();
    return ambiguity == 0
        ? NONE
        : new ChanceRepeats(ambiguity, in.varint(), in.varint(), in.varint());
  }
}
