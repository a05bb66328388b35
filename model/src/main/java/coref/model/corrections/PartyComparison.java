package coref.model.corrections;

import coref.model.comparison.DistinctWords;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.features.Features;
import coref.model.features.IdentifierParser;
import coref.model.features.MentionAttributes;
import coref.model.features.ParsedName;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.model.text.EditDistance;
import coref.model.text.MissingValues;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells a corrected row from one that gives the same id to another person or company.
 *
 * <p>The more a name has changed, the more of the row has to support it; docs/loading.md has the
 * table. A doubtful row counts as a stranger, since a conflict loses nothing. It uses no fitted
 * model: a first load has none, and a replayed log must be judged as it was the first time. The
 * error rates are in journal/strangers-under-one-id.md.
 */
public final class PartyComparison {
  /** Admission has no quarantine, so the work on any mention has to be small. */
  private static final int MAX_CHARS = 500;

  private static final int MAX_ATTRIBUTES = 200;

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

  private static final Pattern HAN_OR_HANGUL = Pattern.compile("[\\p{IsHan}\\p{IsHangul}\\h]+");

  /** Such as "home_phone" and "work_email". */
  private static final Pattern EMAIL_KEY = Pattern.compile("e_?mail");

  private static final Pattern PHONE_KEY = Pattern.compile("phone|mobile|(^|_)(tel|cell)(_|$)");

  /** Of two identifiers, or of two dates of birth. */
  private enum Agreement {
    SAME,
    /** Strangers may share it: a month of birth, a masked identifier, or a sender's own number. */
    PARTLY,
    UNKNOWN,
    /** Consecutive numbers differ by as little. */
    TYPO,
    DIFFERENT
  }

  /**
   * What has become of the contact details that both rows have.
   *
   * @param stays whether the address is the same, or without one a phone or an email
   */
  private record Contacts(boolean anySame, boolean stays, boolean moved, boolean newPhoneOrEmail) {
    boolean changed() {
      return moved || newPhoneOrEmail;
    }
  }

  private final Mention mention;
  private final Features features;
  private final AddressColumn address;

  private PartyComparison(Mention whole, Mention.Type type) {
    List<Map.Entry<String, String>> given =
        MentionAttributes.of(whole).entrySet().stream()
            .filter(attr -> !MissingValues.isMissing(attr.getValue()))
            .limit(MAX_ATTRIBUTES)
            .toList();
    address = AddressColumn.mainOf(given.stream().map(Map.Entry::getKey));
    Map<String, String> attrs = new TreeMap<>();
    for (Map.Entry<String, String> attr : given) {
      attrs.merge(keyOf(attr.getKey(), type), cut(attr.getValue()), (a, b) -> cut(a + ";" + b));
    }
    mention = new Mention(whole.id(), null, type, cut(whole.name()), attrs, null);
    features = Features.withoutFields(mention, ReadingRules.USUAL);
  }

  private String keyOf(String given, Mention.Type type) {
    return AttributeKeys.namesIdentifier(given, type == Mention.Type.PERSON)
        ? "identifier"
        : AttributeKeys.identity(given).equals(address.key())
            ? "address"
            : AttributeKeys.canonical(given);
  }

  private static String cut(String text) {
    return text.substring(0, Math.min(text.length(), MAX_CHARS));
  }

  /** Whether two bodies of one id plainly name different parties. Their order does not matter. */
  public static boolean areStrangers(Mention one, Mention other) {
    Mention.Type type = one.type() == other.type() ? one.type() : Mention.Type.PERSON;
    PartyComparison a = new PartyComparison(one, type);
    PartyComparison b = new PartyComparison(other, type);
    NameOverlap name = a.name(b);
    boolean isNamedAfter = one.type() != other.type() && name == NameOverlap.NEAR;
    return !a.isCorrectedBy(b, isNamedAfter ? NameOverlap.WEAK : name);
  }

  private boolean isCorrectedBy(PartyComparison other, NameOverlap name) {
    Agreement number = identifier(other);
    Agreement born = birthDate(other);
    if (number == Agreement.SAME) {
      return born != Agreement.DIFFERENT || name.compareTo(NameOverlap.LATER_WORD) > 0;
    }
    if (born == Agreement.SAME && name.compareTo(NameOverlap.NEAR) >= 0) {
      return true;
    }
    Contacts contacts = contacts(other);
    boolean restStays = !contacts.changed() && (contacts.anySame || !hasOtherValues(other));
    if (number == Agreement.DIFFERENT || born == Agreement.DIFFERENT) {
      return name == NameOverlap.WHOLE && number != born && (contacts.stays || restStays);
    }
    boolean supported = born == Agreement.SAME || number == Agreement.PARTLY;
    if (number == Agreement.TYPO && name != NameOverlap.WHOLE && !supported) {
      return name == NameOverlap.NEAR && restStays;
    }
    if (mention.type() == Mention.Type.COMPANY && (supported || contacts.stays)) {
      return true;
    }
    boolean likely = supported || born == Agreement.PARTLY;
    return switch (name) {
      case WHOLE -> true;
      case NEAR -> likely || !(contacts.moved && contacts.newPhoneOrEmail);
      case FIRST_WORD -> likely || restStays;
      case WEAK -> likely || (restStays && contacts.anySame);
      case LATER_WORD -> supported;
      case NONE -> supported && (contacts.stays || (restStays && contacts.anySame));
    };
  }

  private NameOverlap name(PartyComparison other) {
    if (features.name().isMissing() || other.features.name().isMissing()) {
      return mention.name().equals(other.mention.name())
          ? NameOverlap.NEAR
          : NameOverlap.FIRST_WORD;
    }
    boolean person = mention.type() == Mention.Type.PERSON;
    boolean syllabic =
        person && HAN_OR_HANGUL.matcher(mention.name() + other.mention.name()).matches();
    // Two aliases prove nothing: both may be "None known".
    return syllabic
        ? NameOverlap.ofSyllables(
            features.name(), mention.name(), other.features.name(), other.mention.name())
        : Stream.concat(
                names().map(mine -> NameOverlap.of(mine, other.features.name(), person)),
                other.names().map(theirs -> NameOverlap.of(features.name(), theirs, person)))
            .max(Comparator.naturalOrder())
            .orElseThrow();
  }

  private Stream<ParsedName> names() {
    return Stream.concat(Stream.of(features.name()), features.otherNames().stream());
  }

  private Agreement identifier(PartyComparison other) {
    List<String> mine = identifiers();
    List<String> theirs = other.identifiers();
    if (mine.isEmpty() || theirs.isEmpty()) {
      return sharedKeys(other).anyMatch(key -> holdsCode(key) && agrees(key, other))
          ? Agreement.PARTLY
          : Agreement.UNKNOWN;
    }
    if (mine.stream().anyMatch(theirs::contains)) {
      return mine.stream().filter(theirs::contains).allMatch(IdentifierParser::isMasked)
          ? Agreement.PARTLY
          : Agreement.SAME;
    }
    return mine.stream().anyMatch(a -> theirs.stream().anyMatch(b -> isTypo(a, b)))
        ? Agreement.TYPO
        : Agreement.DIFFERENT;
  }

  private List<String> identifiers() {
    String id = WordNormalizer.allJoined(mention.id());
    return Stream.ofNullable(features.identifier())
        .flatMap(codes -> Stream.of(codes.split(";", -1)))
        .map(IdentifierParser::withoutKind)
        .filter(code -> code.length() >= MIN_CODE_LENGTH || !id.endsWith(code))
        .filter(code -> !PLACEHOLDER_CODE.matcher(code).matches())
        .toList();
  }

  private boolean holdsCode(String key) {
    String code = IdentifierParser.code(mention.attrs().get(key));
    return OWN_NUMBER_KEY.matcher(AttributeKeys.identity(key)).matches()
        && !(mention.type() == Mention.Type.PERSON && EMPLOYER_KEY.matcher(key).lookingAt())
        && code != null
        && code.length() >= MIN_CODE_LENGTH;
  }

  private Agreement birthDate(PartyComparison other) {
    String mine = features.birthDate();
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

  private static boolean isTypo(String a, String b) {
    return EditDistance.between(a, b, 1) == 1;
  }

  private Contacts contacts(PartyComparison other) {
    List<String> same = new ArrayList<>();
    List<String> changed = new ArrayList<>();
    for (String key :
        sharedKeys(other).filter(it -> holdsContact(it) && other.holdsContact(it)).toList()) {
      String kind = kindOf(key);
      if (agrees(key, other) && !(kind.equals("address") && isElsewhere(other))) {
        same.add(kind);
      } else if (!kind.equals("email")
          || !emailFollowsName(key, other)
          || isManWithOtherSurname(other)) {
        changed.add(kind);
      }
    }
    boolean sameAddress = same.contains("address");
    return new Contacts(
        !same.isEmpty(),
        sameAddress
            || (!changed.contains("address") && (same.contains("phone") || same.contains("email"))),
        changed.contains("address") || (!sameAddress && changed.contains("postcode")),
        changed.contains("phone") || changed.contains("email"));
  }

  private static String kindOf(String key) {
    return EMAIL_KEY.matcher(key).find() ? "email" : PHONE_KEY.matcher(key).find() ? "phone" : key;
  }

  /**
   * Whether two further values differ, or half of them. Values such as a country or a status are
   * common, so no number of equal ones makes up for two.
   */
  private boolean hasOtherValues(PartyComparison other) {
    List<String> rest =
        sharedKeys(other)
            .filter(
                key ->
                    !key.equals("birth_date")
                        && (LASTING_DATE_KEY.matcher(key).find()
                            || values(key).stream().noneMatch(AttributeValue::isDate)))
            .toList();
    long differing =
        rest.stream()
            .filter(
                key ->
                    !agrees(key, other)
                        && !INCIDENTAL_KEY.matcher(AttributeKeys.identity(key)).find())
            .count();
    return differing >= (rest.size() > 2 ? 2 : 1);
  }

  /** Many buildings have a "Unit 1", and many towns a "1 High Street". */
  private boolean isElsewhere(PartyComparison other) {
    long differing =
        sharedKeys(other)
            .filter(
                key -> address.hasPart(key) && other.address.hasPart(key) && !agrees(key, other))
            .count();
    return differing >= (address.isFirstLine() || other.address.isFirstLine() ? 1 : 2);
  }

  /** Few men take a new surname, so john.smith and john.okafor are rather two colleagues. */
  private boolean isManWithOtherSurname(PartyComparison other) {
    return mention.type() == Mention.Type.PERSON
        && Stream.of(this, other)
            .allMatch(it -> DistinctWords.isMansName(it.features.name().words().get(0)))
        && name(other).compareTo(NameOverlap.NEAR) < 0;
  }

  /** Whether two e-mail addresses of one domain differ only in the words of the names. */
  private boolean emailFollowsName(String key, PartyComparison other) {
    List<String> words =
        Stream.concat(features.name().words().stream(), other.features.name().words().stream())
            .sorted(
                Comparator.comparingInt(String::length)
                    .reversed()
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
    return !Collections.disjoint(emailsWithout(key, words), other.emailsWithout(key, words));
  }

  private List<String> emailsWithout(String key, List<String> words) {
    List<String> remainders = new ArrayList<>();
    for (AttributeValue value : values(key)) {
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
  private boolean holdsContact(String key) {
    String value = mention.attrs().get(key);
    return switch (kindOf(key)) {
      case "address", "postcode" ->
          WordNormalizer.hasDigit(value) || !NO_ADDRESS.matcher(value).find();
      case "email" -> value.contains("@");
      case "phone" -> value.chars().filter(Character::isDigit).distinct().count() > 2;
      default -> false;
    };
  }

  private Stream<String> sharedKeys(PartyComparison other) {
    return mention.attrs().keySet().stream().filter(other.mention.attrs()::containsKey);
  }

  private boolean agrees(String key, PartyComparison other) {
    List<AttributeValue> theirs = other.values(key);
    return values(key).stream().anyMatch(mine -> theirs.stream().anyMatch(mine::isSameAs));
  }

  private List<AttributeValue> values(String key) {
    String identity = AttributeKeys.identity(kindOf(key));
    String text = mention.attrs().get(key);
    List<String> items =
        identity.equals("email") || identity.equals("phone")
            ? AttributeValue.items(identity, text)
            : List.of(text);
    return items.stream().map(item -> new AttributeValue(identity, item)).toList();
  }
}
