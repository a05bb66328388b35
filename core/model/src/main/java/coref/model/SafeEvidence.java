package coref.model;

import coref.model.comparison.FixedPoint;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * What counts of a mention whose source the model was not fitted to. That source's everyday names
 * and words would look rare, and join strangers. So it joins others only by its identifier, or by
 * its name together with a birth date, a house, a full postcode, a phone or an email: those are
 * rare in any source. The refit that the source calls for summarizes it again, in full.
 * journal/a-new-source.md has the figures.
 */
final class SafeEvidence {
  /** Only the first that a mention has counts: together they could outweigh a spouse's name. */
  private static final List<String> KEYS = List.of("address", "postcode", "phone", "email");

  private static final List<String> OWN_KEYS = List.of("email", "phone", "address");

  /** In nats: what a name leaves of the prior to be paid. A year of birth pays less. */
  private static final double NEEDED_BESIDE_A_NAME = 6;

  /** Of the prior. In a small corpus, that would else leave a name nothing to add to a house. */
  private static final double MIN_NAME_SHARE = 1 / 3.0;

  private SafeEvidence() {}

  /** The same with only the whole values of one safe key among its fields. */
  static Features of(Features features) {
    return withOneOf(KEYS, features);
  }

  /**
   * The same for a mention whose name tells nothing. No name then parts it from the neighbours who
   * share its town, its street or its postcode.
   */
  static Features ofNameless(Features features) {
    return withOneOf(OWN_KEYS, features);
  }

  static boolean hasContact(Features features) {
    return features.fields().stream().anyMatch(field -> OWN_KEYS.contains(field.key()));
  }

  private static Features withOneOf(List<String> keys, Features features) {
    List<TokenizedField> safe =
        features.fields().stream()
            .filter(field -> keys.contains(field.key()))
            .map(SafeEvidence::wholeValues)
            .filter(field -> field.tokens().length > 0)
            .sorted(Comparator.comparingInt(field -> keys.indexOf(field.key())))
            .limit(1)
            .toList();
    return features.withFields(safe);
  }

  private static TokenizedField wholeValues(TokenizedField field) {
    long[] whole = Arrays.stream(field.tokens()).filter(TokenizedField::isWhole).toArray();
    return new TokenizedField(field.key(), field.shape(), whole);
  }

  /**
   * In nats: the most that its name may weigh. A name in common earns the lesser of its weights, so
   * there is no limit beside a person's whole birth date or a company's identifier: between two
   * such mentions, those decide.
   */
  static double maxName(Features features, Weights weights) {
    boolean decided =
        weights.person()
            ? features.birthDate() != null && features.birthDate().length() == "yyyymmdd".length()
            : features.identifier() != null;
    double prior = (double) weights.priorOdds() / FixedPoint.NAT;
    return decided
        ? MentionSummarizer.ANY_NAME_WEIGHT
        : Math.max(prior - NEEDED_BESIDE_A_NAME, MIN_NAME_SHARE * prior);
  }
}
