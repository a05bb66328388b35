package coref.model.factors;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.BranchNumbers;
import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.IdentifierComparison;
import coref.model.comparison.ValueWords;
import coref.model.features.IdentifierParser;
import coref.model.features.Nicknames;
import coref.model.text.IdentifierScope;

/**
 * Three bytes about an entity, by which the blocking index tells most unrelated entities apart
 * without reading them. It only guides the search, and is no part of any score.
 *
 * <pre>
 * bits  0-11  the set of its names' initials
 *      12-15  a hash of its year of birth
 *      16-19  its month of birth
 *      20-23  a hash of its identifier's last digits
 * </pre>
 *
 * <p>A field of zeros is unknown, and matches anything.
 */
public final class EntitySignature {
  public static final int BYTES = 3;
  public static final int UNKNOWN = 0;

  private static final int INITIALS = 0xFFF;
  private static final int YEAR = 12;
  private static final int MONTH = 16;
  private static final int IDENTIFIER = 20;
  private static final int FIELD = 0xF;
  private static final int LAST_DIGITS = 4;
  private static final int MISMATCHES_OF_RELATIVES = 5;

  /** The initials of each bit. Letters that transliterations exchange share one. */
  private static final String[] CLASSES = {
    "aeou", "bp", "ckq", "dt", "fvw", "g0123456789", "h", "ijy", "l", "m", "nr", "sxz"
  };

  private static final int[] BIT_OF_INITIAL = new int[128];

  static {
    for (int bit = 0; bit < CLASSES.length; bit++) {
      for (char initial : CLASSES[bit].toCharArray()) {
        BIT_OF_INITIAL[initial] = 1 << bit;
      }
    }
  }

  /** Where the model has learned that a conflict costs less, it is no reason to skip a pair. */
  private static final long MIN_CONFLICT_COST = 4L * FixedPoint.NAT;

  private EntitySignature() {}

  /** Any of the factors may be null or empty. */
  public static int of(
      SingleValuedFactor name, SingleValuedFactor birthDate, SingleValuedFactor identifier) {
    int signature = name == null || name.isEmpty() ? UNKNOWN : initials(name);
    if (isDecisive(birthDate)) {
      String digits = birthDate.topValue().words().first();
      signature |= field(Integer.parseInt(digits, 0, 4, 10)) << YEAR;
      signature |= digits.length() < 6 ? 0 : field(Integer.parseInt(digits, 4, 6, 10)) << MONTH;
    }
    if (isDecisive(identifier)) {
      signature |= lastDigits(identifier) << IDENTIFIER;
    }
    return signature;
  }

  /**
   * In how many ways two entities surely differ: one for each of two initials that they do not
   * share, one for the birth date, and one for the identifier. A typo changes the year or the
   * month, so one month excuses two years.
   */
  public static int mismatches(int one, int other) {
    int mismatches = missingInitials(one, other);
    mismatches += differ(one, other, YEAR) && !agree(one, other, MONTH) ? 1 : 0;
    return mismatches + (differ(one, other, IDENTIFIER) ? 1 : 0);
  }

  /**
   * The same, but it also counts differences that a typo may have caused, unless the identifiers
   * agree: two for any in the birth date or the identifier, and one if each has an initial that the
   * other lacks and no birth date joins them. Relatives and colleagues share many keys, and differ
   * in both ways or in all three fields. That counts more.
   */
  public static int strictMismatches(int one, int other) {
    int sure = mismatches(one, other);
    if (agree(one, other, IDENTIFIER)) {
      return sure;
    }
    boolean ownInitials = (one & ~other & INITIALS) != 0 && (other & ~one & INITIALS) != 0;
    boolean year = differ(one, other, YEAR);
    boolean month = differ(one, other, MONTH);
    boolean identifier = differ(one, other, IDENTIFIER);
    if (year || month || identifier) {
      return ownInitials || (year && month && identifier)
          ? MISMATCHES_OF_RELATIVES
          : Math.max(sure, 2);
    }
    boolean bornAlike = agree(one, other, YEAR) && agree(one, other, MONTH);
    return ownInitials && !bornAlike ? Math.max(sure, 1) : sure;
  }

  /**
   * By how many bits the odds fall that one entity gains by joining another, which is mostly the
   * larger. It is from -6 to 13, and 0 if only the initials are known and the other has them all.
   * The weights are a logistic regression's: see journal/offers-that-seldom-gain.md.
   */
  public static int doubt(int one, int other) {
    int doubt = missingInitials(one, other);
    if ((one & ~other & INITIALS) != 0) {
      doubt += (other & ~one & INITIALS) != 0 ? 3 : 1;
    }
    doubt += (differ(one, other, MONTH) ? 3 : 0) - (agree(one, other, YEAR) ? 4 : 0);
    return doubt + (differ(one, other, IDENTIFIER) ? 5 : agree(one, other, IDENTIFIER) ? -2 : 0);
  }

  /** Of two initials that they should share. */
  private static int missingInitials(int one, int other) {
    int wanted =
        Math.min(2, Math.min(Integer.bitCount(one & INITIALS), Integer.bitCount(other & INITIALS)));
    return Math.max(0, wanted - Integer.bitCount(one & other & INITIALS));
  }

  private static boolean agree(int one, int other, int shift) {
    int ours = one >> shift & FIELD;
    return ours != 0 && ours == (other >> shift & FIELD);
  }

  private static boolean differ(int one, int other, int shift) {
    int ours = one >> shift & FIELD;
    int theirs = other >> shift & FIELD;
    return ours != 0 && theirs != 0 && ours != theirs;
  }

  private static int field(long value) {
    return 1 + Math.floorMod(value, FIELD);
  }

  /** An entity with conflicting values may have to give some mentions away, so it matches any. */
  private static boolean isDecisive(SingleValuedFactor factor) {
    return factor != null
        && factor.topValue() != null
        && factor.conflictingMentions() == 0
        && factor.costs.of(factor.topValue()).first()[ComparisonLevel.CONFLICT.ordinal()]
            >= MIN_CONFLICT_COST;
  }

  /**
   * A label or a mask seldom changes them. Unknown unless it has just one of the main kind, which
   * is too short to have an extension.
   */
  private static int lastDigits(SingleValuedFactor identifier) {
    for (int rank = 0; rank < identifier.topValues(); rank++) {
      String[] codes = identifier.value(rank).words().words;
      if (codes.length > 1 && IdentifierParser.kind(codes[1]) == 0) {
        return UNKNOWN;
      }
    }
    String code = identifier.topValue().words().first();
    String number = IdentifierParser.number(code);
    String last = number.substring(Math.max(0, number.length() - LAST_DIGITS));
    return IdentifierParser.kind(code) != 0
            || IdentifierScope.hasType(code)
            || IdentifierParser.isMasked(last)
            || number.length() >= IdentifierComparison.MIN_EXTENDED_NUMBER
            || BranchNumbers.isGstin(IdentifierScope.strip(code))
        ? UNKNOWN
        : field(Hashes.of(last.isEmpty() ? IdentifierScope.strip(code) : last));
  }

  private static int initials(SingleValuedFactor names) {
    boolean person = names.costs.of(names.topValue()).vocabulary().person();
    int initials = 0;
    for (int rank = 0; rank < names.topValues(); rank++) {
      for (ValueWords name = names.value(rank).words(); name != null; name = name.alias) {
        for (String word : name.words) {
          initials |= initial(word);
        }
        initials |= person ? initial(Nicknames.formal(name.first())) : 0;
      }
    }
    return initials;
  }

  private static int initial(String word) {
    return BIT_OF_INITIAL[word.charAt(0)];
  }
}
