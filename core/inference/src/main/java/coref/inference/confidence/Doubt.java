package coref.inference.confidence;

import coref.model.Decision;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.model.tuning.Evidence;
import coref.model.tuning.Odds;
import coref.model.tuning.Tuning;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Two sets of mentions that may be wrongly apart, or wrongly together.
 *
 * @param kind the decision that would change how they are
 * @param terms of what they gain by being together
 * @param confidence the probability that this decision is right
 * @param stake about how many mentions' entities it would mend or spoil
 */
public record Doubt(
    Decision.Kind kind,
    Mention.Type type,
    Reason reason,
    Map<String, Long> terms,
    double confidence,
    double stake) {
  /** A less likely decision is suggested only for a {@link Reason} of its own. */
  static final double MIN_CONFIDENCE = 0.05;

  /** Why it is worth a look. The model cannot judge any but the first kind well. */
  public enum Reason {
    CLOSE_CALL,
    /** Two registers may give one number to different companies, or a company may be renamed. */
    SAME_IDENTIFIER,
    /** They would be one but for their birth dates, as a parent and a child may be too. */
    OTHER_BIRTH_DATE,
    /** One company's name is the other's with more words. */
    BRANCH;

    /** The word in the API. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Empty if two entities are surely two. It changes the larger summary while it works. */
  public static Optional<Doubt> ofMerge(Summary one, Summary other, Tuning tuning) {
    if (!one.sameType(other) || one.mustStayApartFrom(other)) {
      return Optional.empty();
    }
    Odds odds = tuning.odds(one.type());
    Map<String, Long> terms =
        one.size() < other.size() ? other.termsOfGain(one) : one.termsOfGain(other);
    double same = odds.probability(sum(terms));
    return reasonToMerge(one, other, terms, odds)
        .map(
            why ->
                new Doubt(
                    Decision.Kind.SAME,
                    one.type(),
                    why,
                    terms,
                    same,
                    stake(one.size(), other.size())));
  }

  private static Optional<Reason> reasonToMerge(
      Summary one, Summary other, Map<String, Long> terms, Odds odds) {
    long gain = sum(terms);
    if (one.sharesIdentifierWith(other)) {
      return Optional.of(Reason.SAME_IDENTIFIER);
    }
    if (odds.probability(gain) >= MIN_CONFIDENCE) {
      return Optional.of(Reason.CLOSE_CALL);
    }
    if (one.type() == Mention.Type.COMPANY && one.hasNameThatExtends(other)) {
      return Optional.of(Reason.BRANCH);
    }
    return odds.log(gain - Evidence.BIRTH_DATE.in(terms)) > 0
        ? Optional.of(Reason.OTHER_BIRTH_DATE)
        : Optional.empty();
  }

  static Doubt ofCut(Summary whole, Summary part, Tuning tuning) {
    Map<String, Long> terms = whole.termsOfSubset(part);
    return new Doubt(
        Decision.Kind.DIFFERENT,
        whole.type(),
        Reason.CLOSE_CALL,
        terms,
        1 - tuning.odds(whole.type()).probability(sum(terms)),
        stake(part.size(), whole.size() - part.size()));
  }

  private static long sum(Map<String, Long> terms) {
    return terms.values().stream().mapToLong(term -> term).sum();
  }

  private static double stake(long mentions, long others) {
    return 2.0 * mentions * others / (mentions + others);
  }

  /** Whether the model itself is in doubt. */
  public boolean isClose() {
    return confidence >= MIN_CONFIDENCE;
  }

  /** How much a review of it can be expected to mend. */
  public double priority() {
    return Math.max(MIN_CONFIDENCE, confidence) * stake;
  }
}
