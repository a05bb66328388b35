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
 * <p>Agreements and disagreements have fixed weights, and a negative sum means another party. It
 * uses no fitted model: a first load has none, and a replayed log must be judged as it was the
 * first time. The error rates are in journal/strangers-under-one-id.md.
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
          "updat|modif|chang|^(last)?edit|time|version|batch|import|export|load|note|comment|title|salutation|marital|^email$|(sur|last|family|full|display)name");

  private static final Pattern NO_ADDRESS =
      Pattern.compile("(?i)\\b(no|not|none|unknown|unavailable|withheld|same)\\b");

  private static final Pattern HAN_OR_HANGUL = Pattern.compile("[\\p{IsHan}\\p{IsHangul}\\h]+");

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
    return a.name(b) + a.identifier(b) + a.birthDate(b) + a.otherAttributes(b) < 0;
  }

  private int name(PartyComparison other) {
    if (features.name().isMissing() || other.features.name().isMissing()) {
      return mention.name().equals(other.mention.name()) ? 1 : 0;
    }
    boolean person = mention.type() == Mention.Type.PERSON;
    boolean syllabic =
        person && HAN_OR_HANGUL.matcher(mention.name() + other.mention.name()).matches();
    // Two aliases prove nothing: both may be "None known".
    NameOverlap best =
        syllabic
            ? NameOverlap.ofSyllables(
                features.name(), mention.name(), other.features.name(), other.mention.name())
            : Stream.concat(
                    names().map(mine -> NameOverlap.of(mine, other.features.name(), person)),
                    other.names().map(theirs -> NameOverlap.of(features.name(), theirs, person)))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    return switch (best) {
      case WHOLE -> 4;
      case RESPELLED -> 3;
      case FIRST_WORD -> 0;
      case WEAK -> -1;
      case LATER_WORD -> person ? -3 : -2;
      case NONE -> person ? -5 : -2;
    };
  }

  private Stream<ParsedName> names() {
    return Stream.concat(Stream.of(features.name()), features.otherNames().stream());
  }

  private int identifier(PartyComparison other) {
    List<String> mine = identifiers();
    List<String> theirs = other.identifiers();
    if (mine.isEmpty() || theirs.isEmpty()) {
      return sharedKeys(other).anyMatch(key -> holdsCode(key) && agrees(key, other)) ? 3 : 0;
    }
    if (mine.stream().anyMatch(theirs::contains)) {
      return mine.stream().filter(theirs::contains).allMatch(IdentifierParser::isMasked) ? 3 : 6;
    }
    // Consecutive numbers differ by as little as a typo does.
    return mine.stream().anyMatch(a -> theirs.stream().anyMatch(b -> isTypo(a, b))) ? -1 : -3;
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

  private int birthDate(PartyComparison other) {
    String mine = features.birthDate();
    String theirs = other.features.birthDate();
    if (mine == null || theirs == null) {
      return 0;
    }
    if (mine.startsWith(theirs) || theirs.startsWith(mine)) {
      boolean whole = Math.min(mine.length(), theirs.length()) == "yyyymmdd".length();
      return whole ? 4 : mine.equals(theirs) && mine.length() > "yyyy".length() ? 2 : 1;
    }
    String swapped = mine.replaceFirst("^(.{4})(..)(..)$", "$1$3$2");
    return isTypo(mine, theirs) || swapped.equals(theirs) ? 0 : -4;
  }

  private static boolean isTypo(String a, String b) {
    return EditDistance.between(a, b, 1) == 1;
  }

  /**
   * A household shares its contact details, and a move changes them all, so they count once. Values
   * such as a city or a status are common, so only their disagreement counts.
   */
  private int otherAttributes(PartyComparison other) {
    List<String> contacts =
        sharedKeys(other).filter(key -> holdsContact(key) && other.holdsContact(key)).toList();
    List<String> agreeing =
        contacts.stream()
            .filter(key -> agrees(key, other) && !(key.equals("address") && isElsewhere(other)))
            .toList();
    if (!agreeing.isEmpty()
        || contacts.stream()
            .anyMatch(
                key ->
                    !key.equals("email")
                        || !emailFollowsName(other)
                        || isManWithOtherSurname(other))) {
      boolean moved = contacts.contains("address") && !agreeing.contains("address");
      return agreeing.isEmpty() ? -1 : moved || agreeing.equals(List.of("postcode")) ? 1 : 2;
    }
    List<String> rest =
        sharedKeys(other)
            .filter(
                key ->
                    !key.equals("birth_date")
                        && (LASTING_DATE_KEY.matcher(key).find()
                            || values(key).stream().noneMatch(AttributeValue::isDate)))
            .toList();
    List<String> differing = rest.stream().filter(key -> !agrees(key, other)).toList();
    boolean telling =
        differing.size() > 1
            || differing.stream()
                .anyMatch(key -> !INCIDENTAL_KEY.matcher(AttributeKeys.identity(key)).find());
    return telling && 2 * differing.size() >= rest.size() ? -1 : 0;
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
        && name(other) <= 0;
  }

  /** Whether two e-mail addresses of one domain differ only in the words of the names. */
  private boolean emailFollowsName(PartyComparison other) {
    List<String> words =
        Stream.concat(features.name().words().stream(), other.features.name().words().stream())
            .sorted(
                Comparator.comparingInt(String::length)
                    .reversed()
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
    return !Collections.disjoint(emailsWithout(words), other.emailsWithout(words));
  }

  private List<String> emailsWithout(List<String> words) {
    List<String> remainders = new ArrayList<>();
    for (AttributeValue value : values("email")) {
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
    return switch (key) {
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
    String identity = AttributeKeys.identity(key);
    String text = mention.attrs().get(key);
    List<String> items =
        key.equals("email") || key.equals("phone")
            ? AttributeValue.items(identity, text)
            : List.of(text);
    return items.stream().map(item -> new AttributeValue(identity, item)).toList();
  }
}
