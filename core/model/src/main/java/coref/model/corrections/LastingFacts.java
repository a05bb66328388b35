package coref.model.corrections;

import coref.model.comparison.IdentifierComparison;
import coref.model.features.AttributeKeys;
import coref.model.features.IdentifierParser;
import coref.model.text.EditDistance;
import coref.model.text.IdentifierScope;
import coref.model.text.MissingValues;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares what stays with a party: identifiers, the date of birth or founding, and gender. */
final class LastingFacts {
  /** A shorter number may be that of the row. */
  private static final int MIN_CODE_LENGTH = 6;

  /** Under another key, a number may be that of a batch or an industry, which many rows share. */
  private static final Pattern OWN_NUMBER_KEY =
      Pattern.compile(
          "(company|charity|entity|person|customer|client|member|supplier|vendor)?(id|no|nr|num|number|ref)");

  /** In a person's row, colleagues share it. */
  private static final Pattern EMPLOYER_KEY = Pattern.compile("company|charity|entity");

  /** One digit again and again, perhaps after a mask. */
  private static final Pattern PLACEHOLDER_CODE = Pattern.compile("\\??(\\d)\\1{3,}+");

  private static final Pattern FOUNDING_KEY =
      Pattern.compile("incorporat|founded|founding|establish");

  private static final String VAT = "vat";

  /** Of two identifiers, or of two dates of birth. */
  enum Agreement {
    SAME,
    /** Strangers may share it: a month of birth, a masked identifier, or a group's VAT number. */
    PARTLY,
    UNKNOWN,
    /** Consecutive numbers differ by as little. */
    TYPO,
    DIFFERENT
  }

  private final ComparedRow one;
  private final ComparedRow other;

  /**
   * One for each kind that both rows have. And one for the rest, whose columns may have been
   * renamed.
   */
  private final List<Agreement> identifiers = new ArrayList<>();

  LastingFacts(ComparedRow one, ComparedRow other) {
    this.one = one;
    this.other = other;
    for (String kind : one.identifiers.keySet()) {
      List<String> mine = codes(one, kind);
      List<String> theirs = codes(other, kind);
      Agreement agreement =
          kind.startsWith(VAT) ? compareVatNumbers(mine, theirs) : compareCodes(mine, theirs);
      if (agreement != Agreement.UNKNOWN) {
        identifiers.add(agreement);
      }
    }
    if (identifiers.isEmpty()) {
      identifiers.add(compareCodes(allCodes(one), allCodes(other)));
    } else {
      identifiers.add(compareCodes(unpairedCodes(one, other), unpairedCodes(other, one)));
    }
  }

  /** How many kinds of identifier compare so. */
  int identifiers(Agreement agreement) {
    return Collections.frequency(identifiers, agreement);
  }

  boolean differInVatNumber() {
    return one.identifiers.keySet().stream()
        .filter(kind -> kind.startsWith(VAT))
        .map(kind -> compareVatNumbers(codes(one, kind), codes(other, kind)))
        .anyMatch(it -> it == Agreement.TYPO || it == Agreement.DIFFERENT);
  }

  /** Whether no identifier differs, and the sender's own number is the same. */
  boolean haveSameOwnNumber() {
    return identifiers(Agreement.DIFFERENT) + identifiers(Agreement.TYPO) == 0
        && one.sharedKeys(other).anyMatch(key -> holdsOwnNumber(key) && one.agrees(key, other));
  }

  /** Whether a person's gender differs, or the date on which a company was founded. */
  boolean differInGenderOrFounding() {
    return one.sharedKeys(other)
        .anyMatch(key -> isGenderOrFounding(one, other, key) && !mayBeSame(key));
  }

  /** A date may have its day and month in either order, or lack them, as in a search. */
  private boolean mayBeSame(String key) {
    return one.agrees(key, other)
        || (!one.isPerson() && (one.finds(key, other) || other.finds(key, one)));
  }

  static boolean isGenderOrFounding(ComparedRow one, ComparedRow other, String key) {
    return one.isPerson()
        ? key.equals("gender") && one.features.gender() != null && other.features.gender() != null
        : FOUNDING_KEY.matcher(key).find() && one.holdsDate(key) && other.holdsDate(key);
  }

  Agreement birthDate() {
    String mine = one.features.birthDate();
    String theirs = other.features.birthDate();
    if (mine == null || theirs == null) {
      return Agreement.UNKNOWN;
    }
    if (mine.startsWith(theirs) || theirs.startsWith(mine)) {
      boolean whole = Math.min(mine.length(), theirs.length()) == "yyyymmdd".length();
      return whole
          ? Agreement.SAME
          : mine.equals(theirs) && mine.length() > "yyyy".length()
              ? Agreement.PARTLY
              : Agreement.UNKNOWN;
    }
    String swapped = mine.replaceFirst("^(.{4})(..)(..)$", "$1$3$2");
    return isTypo(mine, theirs) || swapped.equals(theirs) ? Agreement.TYPO : Agreement.DIFFERENT;
  }

  /** Its country's prefix is optional. That of another number may be another register's. */
  private static Agreement compareVatNumbers(List<String> mine, List<String> theirs) {
    boolean same =
        mine.stream()
            .anyMatch(
                a ->
                    theirs.stream()
                        .anyMatch(b -> a.equals(b) || IdentifierComparison.differByLabel(a, b)));
    return same ? Agreement.PARTLY : compareCodes(mine, theirs);
  }

  private static Agreement compareCodes(List<String> mine, List<String> theirs) {
    if (mine.isEmpty() || theirs.isEmpty()) {
      return Agreement.UNKNOWN;
    }
    List<String> shared =
        mine.stream()
            .filter(a -> theirs.stream().anyMatch(b -> IdentifierComparison.areEqual(a, b)))
            .toList();
    if (!shared.isEmpty()) {
      return shared.stream().allMatch(IdentifierParser::isMasked)
          ? Agreement.PARTLY
          : Agreement.SAME;
    }
    return mine.stream().anyMatch(a -> theirs.stream().anyMatch(b -> isTypo(a, b)))
        ? Agreement.TYPO
        : Agreement.DIFFERENT;
  }

  private static List<String> codes(ComparedRow row, String kind) {
    return withoutPlaceholders(
        row,
        Stream.of(row.identifiers.getOrDefault(kind, "").split(";", -1))
            .map(String::strip)
            .filter(item -> !MissingValues.isMissing(item))
            .map(IdentifierParser::code)
            .filter(Objects::nonNull));
  }

  private static List<String> unpairedCodes(ComparedRow row, ComparedRow compared) {
    return row.identifiers.keySet().stream()
        .filter(kind -> !compared.identifiers.containsKey(kind))
        .flatMap(kind -> codes(row, kind).stream())
        .toList();
  }

  /** Also one that the context states. */
  private static List<String> allCodes(ComparedRow row) {
    return withoutPlaceholders(
        row,
        Stream.ofNullable(row.features.identifier())
            .flatMap(codes -> Stream.of(codes.split(";", -1))));
  }

  private static List<String> withoutPlaceholders(ComparedRow row, Stream<String> codes) {
    String id = WordNormalizer.allJoined(row.mention.id());
    return codes
        .filter(code -> code.length() >= MIN_CODE_LENGTH || !id.endsWith(code))
        .filter(code -> !PLACEHOLDER_CODE.matcher(code).matches())
        .toList();
  }

  private boolean holdsOwnNumber(String key) {
    String code = IdentifierParser.code(one.text(key));
    return OWN_NUMBER_KEY.matcher(AttributeKeys.identity(key)).matches()
        && !(one.isPerson() && EMPLOYER_KEY.matcher(key).lookingAt())
        && code != null
        && code.length() >= MIN_CODE_LENGTH;
  }

  private static boolean isTypo(String a, String b) {
    return EditDistance.between(IdentifierScope.strip(a), IdentifierScope.strip(b), 1) == 1;
  }
}
