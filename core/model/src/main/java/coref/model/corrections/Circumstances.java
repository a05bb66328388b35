package coref.model.corrections;

import coref.model.comparison.DistinctWords;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares what changes in a party's life: its address, its phones and emails, and the rest. */
final class Circumstances {
  /** Under another key, a date may be that of the row's last change. */
  private static final Pattern LASTING_DATE_KEY =
      Pattern.compile(
          "incorporat|found|formation|formed|establish|regist|appoint|join|hire|start|open|since|birth|death|died");

  /** Columns that change with any correction, or with a name. */
  private static final Pattern INCIDENTAL_KEY =
      Pattern.compile(
          "updat|modif|chang|^(last)?edit|time|version|batch|import|export|load|note|comment|title|salutation|marital|e?mail$|(sur|last|family|full|display)name");

  private static final Pattern NO_ADDRESS =
      Pattern.compile("(?i)\\b(no|not|none|unknown|unavailable|withheld|same)\\b");

  /** Columns that change with a move. */
  private static final Pattern PLACE_KEY =
      Pattern.compile(
          "address|town|postcode|^(region|state|county|country|lat|lng|lon|latitude|longitude)$");

  /** Columns that only repeat a date of birth. */
  private static final Pattern AGE_KEY =
      Pattern.compile("(^|_)(age|yob)(_|$)|^age(group|band)|birth_?year|year_?of_?birth");

  /** Columns in which most rows of a register agree. */
  private static final Pattern COMMON_VALUE_KEY =
      Pattern.compile(
          "country|nationality|citizenship|jurisdiction|status|active|gender|^sex$|type$|category|legalform|source|currency");

  private static final Set<String> LASTING_KEYS = Set.of("birth_date", "identifier");

  private final ComparedRow one;
  private final ComparedRow other;
  private final Set<String> sameContacts = new HashSet<>();
  private final Set<String> changedContacts = new HashSet<>();
  private boolean hasRenamedEmail;
  private final boolean moved;
  private final int comparedValues;
  private final long otherChangedValues;

  Circumstances(ComparedRow one, ComparedRow other, NameOverlap name) {
    this.one = one;
    this.other = other;
    List<String> keys = one.sharedKeys(other).filter(this::isCompared).toList();
    for (String key : keys.stream().filter(this::isContact).toList()) {
      String kind = ContactKeys.kindOf(key);
      if (one.agrees(key, other) && !(kind.equals("address") && isElsewhere())) {
        if (!ContactKeys.mayBeOfAnother(key)) {
          sameContacts.add(kind);
        }
      } else if (!kind.equals("email") || !emailFollowsName(key) || isManWithOtherSurname(name)) {
        changedContacts.add(kind);
      } else {
        hasRenamedEmail = true;
      }
    }
    boolean otherTown = keys.contains("city") && !one.agrees("city", other);
    moved =
        changedContacts.contains("address")
            || (!sameContacts.contains("address")
                && (changedContacts.contains("postcode") || otherTown));
    comparedValues = keys.size();
    otherChangedValues = keys.stream().filter(this::isOtherChange).count();
  }

  /**
   * How many of three things have changed: the place, a phone or an email, and two further values.
   * Values such as a country or a status are common, so no number of equal ones makes up for two.
   * In a narrow row one counts for two.
   */
  int changes() {
    boolean narrow = comparedValues <= 2 && sameContacts.isEmpty();
    return (moved ? 1 : 0)
        + (changedContacts.contains("phone") || changedContacts.contains("email") ? 1 : 0)
        + (otherChangedValues >= (narrow && !moved && changedContacts.isEmpty() ? 1 : 2) ? 1 : 0);
  }

  boolean areUnchanged() {
    return changes() == 0 && otherChangedValues == 0;
  }

  /** Even a postcode counts. */
  boolean shareAnyContact() {
    return !sameContacts.isEmpty();
  }

  /** Whether a contact is the same, or an email has only taken on the new name. */
  boolean supportNewSurname() {
    return shareAnyContact() || hasRenamedEmail;
  }

  /** How many of the address, a phone and an email are the same. None counts after a move. */
  int keptContacts() {
    return moved
        ? 0
        : (int) Stream.of("address", "phone", "email").filter(sameContacts::contains).count();
  }

  /** Whether a value is the same that is not likely to be so for any two rows. A town is. */
  boolean keepTellingValue() {
    return shareAnyContact()
        || one.sharedKeys(other)
            .filter(key -> one.agrees(key, other))
            .map(AttributeKeys::identity)
            .anyMatch(
                key ->
                    !key.equals("city")
                        && Stream.of(INCIDENTAL_KEY, COMMON_VALUE_KEY, PLACE_KEY)
                            .noneMatch(kind -> kind.matcher(key).find()));
  }

  private boolean isCompared(String key) {
    boolean haveBirthDates = one.features.birthDate() != null && other.features.birthDate() != null;
    return !LASTING_KEYS.contains(key)
        && !(haveBirthDates && AGE_KEY.matcher(key).find())
        && (AttributeKeys.isWellKnown(key)
            || LASTING_DATE_KEY.matcher(key).find()
            || !(one.holdsDate(key) && other.holdsDate(key)));
  }

  private boolean isContact(String key) {
    return holdsContact(one, key) && holdsContact(other, key);
  }

  private boolean isOtherChange(String key) {
    return !isContact(key)
        && !LastingFacts.isGenderOrFounding(one, other, key)
        && !(moved
            && (one.address.hasPart(key)
                || other.address.hasPart(key)
                || PLACE_KEY.matcher(key).find()))
        && !INCIDENTAL_KEY.matcher(AttributeKeys.identity(key)).find()
        && !one.agrees(key, other);
  }

  /** Many buildings have a "Unit 1", and many towns a "1 High Street". */
  private boolean isElsewhere() {
    long differing =
        one.sharedKeys(other)
            .filter(
                key ->
                    one.address.hasPart(key)
                        && other.address.hasPart(key)
                        && !one.agrees(key, other))
            .count();
    return differing >= (one.address.isFirstLine() || other.address.isFirstLine() ? 1 : 2);
  }

  /** Few men take a new surname, so john.smith and john.okafor are rather two colleagues. */
  private boolean isManWithOtherSurname(NameOverlap name) {
    return one.isPerson()
        && Stream.of(one, other)
            .allMatch(it -> DistinctWords.isMansName(it.features.name().words().get(0)))
        && name.compareTo(NameOverlap.NEAR) < 0;
  }

  /** Whether two e-mail addresses of one domain differ only in the words of the names. */
  private boolean emailFollowsName(String key) {
    List<String> words =
        Stream.concat(one.features.name().words().stream(), other.features.name().words().stream())
            .sorted(
                Comparator.comparingInt(String::length)
                    .reversed()
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
    return !Collections.disjoint(emailsWithout(one, key, words), emailsWithout(other, key, words));
  }

  private static List<String> emailsWithout(ComparedRow row, String key, List<String> words) {
    List<String> remainders = new ArrayList<>();
    for (AttributeValue value : row.values(key)) {
      String email = value.exactForm();
      int at = Math.max(0, email.indexOf('@'));
      String local = WordNormalizer.allJoined(email.substring(0, at));
      for (String word : words) {
        local = local.replace(word, "");
      }
      remainders.add(local + email.substring(at));
    }
    return remainders;
  }

  /** False for a placeholder, such as 000-000-0000. */
  private static boolean holdsContact(ComparedRow row, String key) {
    String value = row.text(key);
    return switch (ContactKeys.kindOf(key)) {
      case "address", "postcode" ->
          WordNormalizer.hasDigit(value) || !NO_ADDRESS.matcher(value).find();
      case "email" -> value.contains("@");
      case "phone" -> value.chars().filter(Character::isDigit).distinct().count() > 2;
      default -> false;
    };
  }
}
