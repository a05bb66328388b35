package coref.model.comparison;

import java.util.List;

/**
 * How one value of a single-valued field differs from another, from the most harmless way to the
 * least: the comparison levels of Fellegi and Sunter.
 */
public enum ComparisonLevel {
  /** It says the same or less: an initial, a nickname, a year for a date. */
  PART,
  /** It says more, and contradicts nothing. */
  REFINEMENT,
  /** Another way to write it, which an entity may use as often as the first. */
  SPELLING,
  /** One typo. */
  TYPO,
  /** Two typos. */
  TYPOS,
  /** A similar word that is a common name in its own right: Liu for Li, Jun for Junyi. */
  LOOKALIKE,
  /** Alike, but in the way that relatives are too: a word more. */
  VARIANT,
  /** Another family name or brand, as after a marriage or a takeover. */
  RENAMING,
  /** None of these. */
  CONFLICT;

  public static final List<ComparisonLevel> ALL = List.of(values());

  /** Whether it happens only now and then, and so has a rate to learn and a cost. */
  public boolean isNoise() {
    return ordinal() >= SPELLING.ordinal();
  }

  /** Whether relatives typically differ in this way. */
  public boolean isTypicalOfRelatives() {
    return ordinal() >= LOOKALIKE.ordinal();
  }

  ComparisonLevel worse(ComparisonLevel other) {
    return ordinal() >= other.ordinal() ? this : other;
  }
}
