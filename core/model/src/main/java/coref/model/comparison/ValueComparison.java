package coref.model.comparison;

/**
 * The result of comparing one value with another, also called a <i>link</i>. A search makes tens of
 * millions, so each is packed into 22 bits of an int: its {@link ComparisonLevel}; the worst level
 * on the path from the other value to the commonest one; whether relatives would have as much in
 * common; the evidence that the two have in common, in {@link WeightedValue#UNIT}s; and the source
 * whose costs apply.
 */
public final class ValueComparison {
  static final int BITS = 22;

  /** Of the commonest value, which needs none. */
  public static final int NONE = (1 << BITS) - 1;

  public static final int CONFLICT = of(ComparisonLevel.CONFLICT, 0);

  private static final int HOUSEHOLD_ONLY = 1 << 8;
  private static final int SOURCE_SHIFT = 19;
  private static final int MAX_EVIDENCE = 1022;
  private static final ComparisonLevel[] LEVELS = ComparisonLevel.values();

  private ValueComparison() {}

  static int of(ComparisonLevel level, int evidence) {
    return Math.max(0, Math.min(MAX_EVIDENCE, evidence)) << 9 | level.ordinal();
  }

  /** The same link, where all that the values have in common is what relatives would. */
  static int asHouseholdOnly(int link) {
    return link | HOUSEHOLD_ONLY;
  }

  public static boolean isHouseholdOnly(int link) {
    return (link & HOUSEHOLD_ONLY) != 0;
  }

  public static ComparisonLevel level(int link) {
    return LEVELS[link & 15];
  }

  public static ComparisonLevel inherited(int link) {
    return LEVELS[link >> 4 & 15];
  }

  public static ComparisonLevel worst(int link) {
    return LEVELS[Math.max(link & 15, link >> 4 & 15)];
  }

  public static int evidence(int link) {
    return link >> 9 & 1023;
  }

  /** The same link, at the costs of this source. */
  public static int under(int source, int link) {
    return (link & ((1 << SOURCE_SHIFT) - 1)) | source << SOURCE_SHIFT;
  }

  public static int source(int link) {
    return link >> SOURCE_SHIFT;
  }

  /** Whether its path to the commonest value includes a conflict. */
  public static boolean conflictsWithTopValue(int link) {
    return link != NONE && worst(link).isTypicalOfRelatives();
  }

  /** Whether the value is another name or code altogether, and no form of any top value. */
  public static boolean isUnrelated(int link) {
    return link != NONE && level(link).ordinal() >= ComparisonLevel.RENAMING.ordinal();
  }

  /** A direct link, to a value that has the link {@code next} itself. */
  public static int after(int link, int next) {
    return conflictsWithTopValue(next) ? link | worst(next).ordinal() << 4 : link;
  }
}
