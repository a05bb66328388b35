package coref.model.comparison;

/**
 * What one value says about being a form of another. A search makes tens of millions of links, so
 * each is nineteen bits of an int: its {@link ComparisonLevel}; the worst relation on the way from
 * the other value to the commonest one; whether relatives have as much in common; and the evidence
 * that the two have in common, in {@link WeightedValue#UNIT}s.
 */
public final class ValueComparison {
  static final int BITS = 19;

  /** Of the commonest value, which needs none. */
  public static final int NONE = (1 << BITS) - 1;

  public static final int CONFLICT = of(ComparisonLevel.CONFLICT, 0);

  private static final int OF_RELATIVES = 1 << 8;
  private static final int MOST_EVIDENCE = 1022;
  private static final ComparisonLevel[] RELATIONS = ComparisonLevel.values();

  private ValueComparison() {}

  static int of(ComparisonLevel relation, int evidence) {
    return Math.max(0, Math.min(MOST_EVIDENCE, evidence)) << 9 | relation.ordinal();
  }

  /** The same link, where all that the values have in common is what relatives would. */
  static int ofRelatives(int link) {
    return link | OF_RELATIVES;
  }

  public static boolean isOfRelatives(int link) {
    return (link & OF_RELATIVES) != 0;
  }

  public static ComparisonLevel relation(int link) {
    return RELATIONS[link & 15];
  }

  public static ComparisonLevel inherited(int link) {
    return RELATIONS[link >> 4 & 15];
  }

  public static ComparisonLevel worst(int link) {
    return RELATIONS[Math.max(link & 15, link >> 4 & 15)];
  }

  public static int evidence(int link) {
    return link >> 9;
  }

  /** Whether it leads to the commonest value by way of a rivalry. */
  public static boolean dissents(int link) {
    return link != NONE && worst(link).isRivalry();
  }

  /** Whether the value is another name or code altogether, and no form of any leader. */
  public static boolean isUnrelated(int link) {
    return link != NONE && relation(link).ordinal() >= ComparisonLevel.RENAMING.ordinal();
  }

  /** A direct link, to a value that has the link {@code next} itself. */
  public static int after(int link, int next) {
    return dissents(next) ? link | worst(next).ordinal() << 4 : link;
  }
}
