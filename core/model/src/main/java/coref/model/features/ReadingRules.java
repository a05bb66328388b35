package coref.model.features;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.dates.DateLayout;
import coref.model.dates.DatePeriod;
import coref.model.dates.FeedDateOrders;
import coref.model.mentions.Mention;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How one source writes the names, dates and identifiers of one type of mention. The fit infers
 * these rules first, so that no estimate rests on a misread value.
 *
 * @param placeholderDates those that stand for "unknown", as {@link DateLayout#paddedDigits}
 * @param identifierKinds by {@linkplain AttributeKeys#identity key}: the {@linkplain
 *     IdentifierParser kind} of the identifiers under it
 * @param codesNeedNoDigit whether many values of {@code identifier} have only letters
 * @param placeholderNames those that stand for nobody, by their {@link ParsedName#hash}
 * @param skipsPeriods whether a period of birth is no date. A model of format 37 reads its first
 *     year
 */
public record ReadingRules(
    DateLayout dates,
    Set<String> placeholderDates,
    Map<String, Integer> identifierKinds,
    boolean codesNeedNoDigit,
    NameEndings nameEndings,
    FeedDateOrders feedOrders,
    Set<Long> placeholderNames,
    boolean skipsPeriods) {
  /** The key that always holds identifiers, of the main kind. */
  public static final String IDENTIFIER = "identifier";

  /** For a mention of which nothing is known. */
  public static final ReadingRules USUAL =
      new ReadingRules(
          DateLayout.USUAL,
          Set.of(),
          Map.of(IDENTIFIER, 0),
          false,
          NameEndings.NONE,
          FeedDateOrders.NONE,
          Set.of(),
          true);

  // The flags in its bytes.
  private static final int CODES_NEED_NO_DIGIT = 1;
  private static final int HAS_ENDINGS = 2;
  private static final int HAS_FEED_ORDERS = 4;
  private static final int HAS_PLACEHOLDER_NAMES = 8;
  private static final int SKIPS_PERIODS = 16;

  /** What registers enter when a date is not known, and the day 0 of Excel and of SQL Server. */
  private static final Set<String> USUAL_PLACEHOLDERS =
      Set.of("1900", "190001", "19000101", "18991230", "18991231", "17530101");

  /**
   * As {@link DateLayout#paddedDigits}. Null if it cannot be read, or is a placeholder or a period.
   */
  String birthDate(String text, Mention mention) {
    return skipsPeriods && DatePeriod.isPeriod(text)
        ? null
        : unlessPlaceholder(feedOrders.layoutOf(mention, dates).paddedDigits(text));
  }

  /** Whether the mention's birth date shows an order that the fit did not see in its feed. */
  public boolean hasUnexpectedDate(Mention mention) {
    return mention.type() == Mention.Type.PERSON
        && MentionAttributes.of(mention).entrySet().stream()
            .filter(attr -> AttributeKeys.identity(attr.getKey()).equals("birth_date"))
            .anyMatch(attr -> feedOrders.isUnexpected(mention, attr.getValue(), dates));
  }

  ParsedName nameUnlessPlaceholder(ParsedName name) {
    return !placeholderNames.isEmpty()
            && name.qualifier() == null
            && placeholderNames.contains(name.hash())
        ? ParsedName.MISSING
        : name;
  }

  String unlessPlaceholder(String date) {
    return date == null || isUsualPlaceholder(date) || placeholderDates.contains(date)
        ? null
        : date;
  }

  public static boolean isUsualPlaceholder(String date) {
    return USUAL_PLACEHOLDERS.contains(date);
  }

  /** The code of an identifier, with its kind. Null if the text is none. */
  public String code(int kind, String text) {
    String code =
        codesNeedNoDigit && kind == 0
            ? IdentifierParser.codeOrWord(text)
            : IdentifierParser.code(text);
    return code == null ? null : IdentifierParser.withKind(kind, code);
  }

  public void writeTo(ByteWriter out) {
    dates.writeTo(out);
    out.varint(placeholderDates.size());
    new TreeSet<>(placeholderDates).forEach(out::string);
    out.varint(identifierKinds.size());
    new TreeMap<>(identifierKinds).forEach((key, kind) -> out.string(key).varint(kind));
    Set<String> endings = new TreeSet<>(nameEndings.endings());
    out.varint(
        (codesNeedNoDigit ? CODES_NEED_NO_DIGIT : 0)
            | (endings.isEmpty() ? 0 : HAS_ENDINGS)
            | (feedOrders.isEmpty() ? 0 : HAS_FEED_ORDERS)
            | (placeholderNames.isEmpty() ? 0 : HAS_PLACEHOLDER_NAMES)
            | (skipsPeriods ? SKIPS_PERIODS : 0));
    if (!endings.isEmpty()) {
      out.varint(endings.size());
      endings.forEach(out::string);
    }
    if (!feedOrders.isEmpty()) {
      feedOrders.writeTo(out);
    }
    if (!placeholderNames.isEmpty()) {
      out.varint(placeholderNames.size());
      new TreeSet<>(placeholderNames).forEach(out::fixed64);
    }
  }

  public static ReadingRules read(ByteReader in) {
    DateLayout dates = DateLayout.read(in);
    Set<String> placeholders = new HashSet<>();
    for (int left = in.items(); left > 0; left--) {
      placeholders.add(in.string());
    }
    Map<String, Integer> kinds = new HashMap<>();
    for (int left = in.items(); left > 0; left--) {
      kinds.put(in.string(), in.count());
    }
    int flags = in.count();
    Set<String> endings = new HashSet<>();
    for (int left = (flags & HAS_ENDINGS) == 0 ? 0 : in.items(); left > 0; left--) {
      endings.add(in.string());
    }
    FeedDateOrders feedOrders =
        (flags & HAS_FEED_ORDERS) == 0 ? FeedDateOrders.NONE : FeedDateOrders.read(in);
    Set<Long> names = new HashSet<>();
    for (int left = (flags & HAS_PLACEHOLDER_NAMES) == 0 ? 0 : in.items(); left > 0; left--) {
      names.add(in.fixed64());
    }
    return new ReadingRules(
        dates,
        placeholders,
        kinds,
        (flags & CODES_NEED_NO_DIGIT) != 0,
        new NameEndings(endings),
        feedOrders,
        names,
        (flags & SKIPS_PERIODS) != 0);
  }
}
