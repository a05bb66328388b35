package coref.model;

import static coref.model.Summary.FIELDS;
import static coref.model.Summary.IDENTIFIER;

import coref.model.comparison.FixedPoint;
import coref.model.comparison.SingleValuedField;
import coref.model.factors.Corroboration;
import coref.model.factors.SingleValuedFactor;
import coref.model.factors.SourcePriorFactor;
import coref.model.tuning.Evidence;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Adds up the factors of a {@link Summary}, each weighed as the model is calibrated. The methods
 * whose names end in "With" give the score that a set would have if another were added (the sign is
 * 1) or removed (-1), and change neither.
 */
final class SummaryScore {
  private static final Evidence[] EVIDENCE =
      SingleValuedField.ALL.stream().map(Evidence::of).toArray(Evidence[]::new);

  private static final int[] CODES = {SingleValuedField.BIRTH_DATE.ordinal(), IDENTIFIER};

  private SummaryScore() {}

  static long total(Summary one) {
    long sum =
        prior(one, one.size, one.sources)
            + attributeScore(one)
            + topicScore(one)
            + documentScore(one)
            + one.constraintScore()
            - uncorroborated(one);
    for (int t = 0; t < FIELDS; t++) {
      sum += fieldScore(one, t);
    }
    return sum;
  }

  static Map<String, Long> terms(Summary one) {
    Map<String, Long> terms = new LinkedHashMap<>();
    terms.put("prior", prior(one, one.size, one.sources));
    for (SingleValuedField field : SingleValuedField.ALL) {
      terms.put(field.label(), fieldScore(one, field.ordinal()));
    }
    terms.merge(SingleValuedField.IDENTIFIER.label(), -uncorroborated(one), Long::sum);
    long shared = weigh(one, Evidence.ATTRIBUTES, one.multiValued.shared());
    terms.put("attributes_and_context", shared);
    terms.put("spread", attributeScore(one) - shared);
    terms.put("topics", topicScore(one));
    terms.put("documents", documentScore(one));
    terms.put("decisions", one.constraintScore());
    return terms;
  }

  static long scoreWith(Summary one, Summary other, int sign) {
    long mentions = one.size + sign * other.size;
    if (mentions <= 1) {
      return 0;
    }
    long sum =
        prior(one, mentions, one.sourcesWith(other, sign)) + attributeScoreWith(one, other, sign);
    sum += topicScoreWith(one, other, sign) + documentScoreWith(one, other, sign);
    sum +=
        one.constraints == null || other.constraints == null
            ? one.constraintScore() + other.constraintScore()
            : one.constraints.scoreWith(other.constraints, sign);
    for (int t = 0; t < FIELDS; t++) {
      if (one.has(t)) {
        sum += other.has(t) ? fieldScoreWith(one, t, other, sign) : fieldScore(one, t);
      } else if (other.has(t)) {
        sum += fieldScore(other, t);
      }
    }
    return sum - uncorroboratedWith(one, other, sign);
  }

  /** {@link Summary#gainAbove} for two sets of one type, of which at most one has decisions. */
  static long gainAbove(Summary one, Summary other, long floor) {
    long gain =
        prior(one, one.size + other.size, one.sourcesWith(other, 1))
            - prior(one, one.size, one.sources)
            - prior(one, other.size, other.sources);
    gain += attributeScoreWith(one, other, 1) - attributeScore(one) - attributeScore(other);
    gain += topicScoreWith(one, other, 1) - topicScore(one) - topicScore(other);
    gain += documentScoreWith(one, other, 1) - documentScore(one) - documentScore(other);
    long hope = gain + uncorroborated(one) + uncorroborated(other);
    for (int t = 0; t < FIELDS; t++) {
      hope +=
          one.has(t) && other.has(t)
              ? weigh(one, EVIDENCE[t], one.singleValued[t].maxGain(other.singleValued[t]))
              : 0;
    }
    // The name is the most expensive to compare, and so the last.
    for (int t = FIELDS - 1; t >= 0 && hope >= floor; t--) {
      hope -=
          one.has(t) && other.has(t)
              ? weigh(one, EVIDENCE[t], one.singleValued[t].lossByConflict(other.singleValued[t]))
              : 0;
    }
    if (hope < floor) {
      return hope;
    }
    for (int t = 0; t < FIELDS; t++) {
      if (one.has(t) && other.has(t)) {
        gain += fieldScoreWith(one, t, other, 1) - fieldScore(one, t) - fieldScore(other, t);
      }
    }
    return gain - uncorroboratedWith(one, other, 1) + uncorroborated(one) + uncorroborated(other);
  }

  /** A summary of no mentions has no type, and all of its factors score 0. */
  private static long weigh(Summary one, Evidence kind, long factorScore) {
    return one.type == null ? 0 : one.type.calibration().weigh(kind, factorScore);
  }

  private static long fieldScore(Summary one, int field) {
    return one.singleValued[field] == null
        ? 0
        : weigh(one, EVIDENCE[field], one.singleValued[field].score());
  }

  /** Both must have the field. */
  private static long fieldScoreWith(Summary one, int field, Summary other, int sign) {
    return weigh(
        one, EVIDENCE[field], one.singleValued[field].scoreWith(other.singleValued[field], sign));
  }

  private static long attributeScore(Summary one) {
    return weigh(
        one, Evidence.ATTRIBUTES, one.multiValued.score(nats -> codesWith(one, null, 0, nats)));
  }

  private static long attributeScoreWith(Summary one, Summary other, int sign) {
    return weigh(
        one,
        Evidence.ATTRIBUTES,
        one.multiValued.scoreWith(
            other.multiValued, sign, nats -> codesWith(one, other, sign, nats)));
  }

  /** In nats: what birth dates and identifiers earn beyond so much a repeat. Other may be null. */
  private static double codesWith(Summary one, Summary other, int sign, double nats) {
    double earned = 0;
    for (int t : CODES) {
      SingleValuedFactor ours = one.has(t) ? one.singleValued[t] : null;
      SingleValuedFactor theirs = other != null && other.has(t) ? other.singleValued[t] : null;
      long mentions =
          (ours == null ? 0 : ours.mentions()) + (theirs == null ? 0 : sign * theirs.mentions());
      if (mentions > 1) {
        long score =
            ours == null
                ? theirs.score()
                : theirs == null ? ours.score() : ours.scoreWith(theirs, sign);
        earned += Math.max(0, (double) score / FixedPoint.NAT - nats * (mentions - 1));
      }
    }
    return earned;
  }

  /** What the identifier's factor has earned between sources that share nothing else. */
  private static long uncorroborated(Summary one) {
    return one.corroboration == null || !one.has(IDENTIFIER)
        ? 0
        : weigh(
            one,
            Evidence.IDENTIFIER,
            one.singleValued[IDENTIFIER].earnedByJoining(one.corroboration.uncorroborated()));
  }

  private static long uncorroboratedWith(Summary one, Summary other, int sign) {
    if (!one.has(IDENTIFIER) || !other.has(IDENTIFIER)) {
      return uncorroborated(one) + uncorroborated(other);
    }
    Corroboration either = one.corroboration == null ? other.corroboration : one.corroboration;
    int apart =
        one.corroboration != null && other.corroboration != null
            ? one.corroboration.uncorroboratedWith(other.corroboration, sign)
            : either == null ? 0 : either.uncorroborated();
    return weigh(
        one,
        Evidence.IDENTIFIER,
        one.singleValued[IDENTIFIER].earnedByJoiningWith(
            other.singleValued[IDENTIFIER], sign, apart));
  }

  private static long topicScore(Summary one) {
    return one.topics == null ? 0 : weigh(one, Evidence.TOPICS, one.topics.score());
  }

  private static long topicScoreWith(Summary one, Summary other, int sign) {
    return one.topics == null || other.topics == null
        ? topicScore(one) + topicScore(other)
        : weigh(one, Evidence.TOPICS, one.topics.scoreWith(other.topics, sign));
  }

  private static long documentScore(Summary one) {
    return one.documents == null ? 0 : weigh(one, Evidence.DOCUMENTS, one.documents.score());
  }

  private static long documentScoreWith(Summary one, Summary other, int sign) {
    return one.documents == null || other.documents == null
        ? documentScore(one) + documentScore(other)
        : weigh(one, Evidence.DOCUMENTS, one.documents.scoreWith(other.documents, sign));
  }

  private static long prior(Summary one, long mentions, SourcePriorFactor of) {
    if (mentions <= 1) {
      return 0;
    }
    return (of == null ? one.weights.prior(mentions) : of.prior())
        - (mentions - 1) * one.type.joinCost();
  }
}
