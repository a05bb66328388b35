package coref.model.factors;

import coref.model.comparison.WeightedValue;

/**
 * What one thread saw last. A search meets the same few values again and again, and then moves on,
 * so small tables in which the newest wins serve well. No score depends on what they hold.
 */
final class ComparisonCache {
  private static final ThreadLocal<ComparisonCache> OF_THREAD =
      ThreadLocal.withInitial(ComparisonCache::new);
  private static final int LINKS = 1 << 11;

  /** Working room for changing a slot. */
  final ValueCountsDelta recount = new ValueCountsDelta(this);

  /** In threes: a value's fingerprint, its leader's, and their link. */
  private final long[] links = new long[3 * LINKS];

  /** The two values of each link, which their fingerprints only suggest. */
  private final WeightedValue[] linked = new WeightedValue[3 * LINKS];

  /** The trait and the model of each link. */
  private final DisagreementCosts[] comparedUnder = new DisagreementCosts[LINKS];

  private ComparisonCache() {}

  static ComparisonCache get() {
    return OF_THREAD.get();
  }

  /**
   * The {@link coref.model.comparison.ValueComparison} of a value to another, which it does not
   * equal.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing two models would take far longer.
  int compare(WeightedValue value, WeightedValue leader, DisagreementCosts noise) {
    int at = 3 * ((int) (value.fingerprint + (leader.fingerprint >>> 32)) & (LINKS - 1));
    if (links[at] != value.fingerprint
        || links[at + 1] != leader.fingerprint
        || comparedUnder[at / 3] != noise
        || !value.equals(linked[at])
        || !leader.equals(linked[at + 1])) {
      links[at + 2] = noise.trait().compare(value, leader, noise.vocabulary());
      comparedUnder[at / 3] = noise;
      links[at] = value.fingerprint;
      links[at + 1] = leader.fingerprint;
      linked[at] = value;
      linked[at + 1] = leader;
    }
    return (int) links[at + 2];
  }
}
