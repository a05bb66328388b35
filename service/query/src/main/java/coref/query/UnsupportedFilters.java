package coref.query;

import coref.common.BadInputException;
import coref.dataflow.Sharding;
import coref.model.dates.DateParser;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.model.text.WordNormalizer;
import coref.query.index.AttributeTerms;
import coref.query.names.NameSpelling;
import coref.query.postings.AttributeKeyIndex;
import coref.query.shard.PostingsQuery.HasAttributeKey;
import coref.query.shard.ShardClient;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Refuses the filters of a search that ask for more than an attribute's equal value or a range of
 * dates. Taken literally they would find nobody, or the wrong entities, and the answer would look
 * exact.
 */
public final class UnsupportedFilters {
  /** What "attr.city!=Leeds" and "attr.dob[gte]=1970" leave in the key. */
  private static final Pattern OPERATOR_IN_KEY =
      Pattern.compile(
          "(?i)(?:[!<>~]|\\[(?:[gl]te?|eq|ne|in)]|\\.(?:[gl]te|ne)|__(?:[gl]te?|ne|in|range|contains))\\s*$");

  /** The parser of dates would skip these, and seek the one year beside them. */
  private static final Pattern OPEN_PERIOD =
      Pattern.compile(
          "(?i)\\.\\.|[<>≤≥…]|\\d\\*|^\\s*(?:before|after|since|until)\\b|\\b\\d{3}0'?s\\b");

  private static final Pattern TWO_YEARS =
      Pattern.compile("(?<!\\d)(?:1[89]|20)\\d\\d(?!\\d).*(?<!\\d)(?:1[89]|20)\\d\\d(?!\\d)");

  private static final Pattern RANGE = Pattern.compile("\\d ?\\.\\.|\\.\\. ?\\d|^[<>≤≥]=? ?\\d");

  /** With a dash, bounds are round or short, since a reference such as 2019-4821 has one too. */
  private static final Pattern TWO_BOUNDS =
      Pattern.compile(
          "(?:[1-9][\\d,.]*)?0 ?[-–] ?[1-9][\\d,.]*[09]|(?:0|[1-9]\\d{0,2}) ?[-–] ?[1-9]\\d{0,2}"
              + "|\\d[\\d,.]*(?: to \\d[\\d,.]*|\\+)");

  private static final Pattern WILDCARD = Pattern.compile("\\*(?![* -]*\\d)|^%|\\p{L}%$");

  /** What stands around a date in "1970-", "~1970" and "[1970]". A time may be before 1970. */
  private static final Pattern SIGN_BESIDE_DATE =
      Pattern.compile("^(?:[~!=≠\\[{±+]|[-–](?!\\d{5}))|[-–+~?]$|\\|");

  /** Beside months, all the words that a date may have: weekdays, ordinals, times and zones. */
  private static final Pattern WORD_OF_DATE =
      Pattern.compile(
          "(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*|st|nd|rd|th|er|the|of|de|del|day|date|[ap]m|[tzgr]"
              + "|utc|gmt|[a-z]{1,2}[sde]t|nian|yue|ri|nyeon|wol|il|goda");

  private static final Pattern LETTERS = Pattern.compile("[a-z]+");

  /** A search drops these with all other punctuation, and would seek the value beside them. */
  private static final Pattern OPERATOR =
      Pattern.compile("^[<>≤≥]=? ?[-\\d]|^[!~≠]|^\\.\\.\\d|\\d(?:\\.\\.|\\+)$|[\\p{L}\\d]\\*$");

  /** As in 1970-80, which is read as a month. */
  private static final Pattern SHORT_PERIOD = Pattern.compile("\\d{4} ?[-–/] ?(?:1[3-9]|[2-9]\\d)");

  /** Alternatives, negations and single wildcards, as other search engines write them. */
  private static final Pattern EXPRESSION =
      Pattern.compile(
          "\\S ?\\| ?\\S|\\p{Ll} (?:OR|AND) \\p{L}|^NOT \\p{L}\\p{Ll}|^!|\\p{L}\\?\\p{L}");

  private static final Set<String> FIELDS = Set.of("id", "doc", "name", "context", "revision");
  private static final Set<String> TYPES = Set.of("person", "company");

  private static final String NO_PERIODS =
      "give one year, month or day, or a range with both of its ends, as in 1971-04 or 1970..1980-06-30";

  /** Each round of {@link #requireKey} asks this many times as many shards as all before it. */
  private static final int SHARDS_GROWTH = 15;

  private UnsupportedFilters() {}

  /** Throws {@link BadInputException} for a filter that no stored value could answer rightly. */
  public static void checkBeforeSearch(Map<String, String> attrs) {
    check(attrs, UnsupportedFilters::neverWorks);
  }

  /**
   * The same for a filter that is probably meant otherwise, but may be a true attribute's literal
   * value. Such a filter is refused only if the search has found nobody.
   */
  public static void checkEmptyResult(Map<String, String> attrs) {
    check(attrs, UnsupportedFilters::worksOnlyLiterally);
  }

  /** For a first page with results: an operator counts as text only if a stored value has one. */
  public static void checkOperators(Map<String, String> attrs, List<SearchPage.Result> results) {
    check(
        attrs,
        (key, value) ->
            hasOperator(value)
                    && results.stream()
                        .flatMap(result -> result.matched().stream())
                        .filter(
                            it ->
                                AttributeKeys.identity(it.key())
                                    .equals(AttributeKeys.identity(key)))
                        .noneMatch(it -> it.value() == null || hasOperator(it.value()))
                ? "a filter has no negations or wildcards, and ranges only of dates; give the whole value"
                : null);
  }

  private static boolean hasOperator(String value) {
    return OPERATOR.matcher(value.strip()).find();
  }

  /**
   * Also for an empty result: fails if no mention has one of the keys. A well-known key passes,
   * since it is no mistake even if no source has it yet.
   */
  public static CompletableFuture<Void> checkKeys(Set<String> keys, ShardClient shards) {
    CompletableFuture<Void> checked = CompletableFuture.completedFuture(null);
    for (String key : keys) {
      if (!AttributeKeys.isWellKnown(key)) {
        checked = checked.thenCompose(earlier -> requireKey(key, 0, shards));
      }
    }
    return checked;
  }

  /** Mentions lie on shards by chance, so the first shard has all but the rarest keys. */
  private static CompletableFuture<Void> requireKey(
      String key, int firstShard, ShardClient shards) {
    Sharding sharding = shards.sharding();
    if (firstShard == sharding.shards()) {
      throw refusal(
          key,
          "no mention has that key among its attributes; check the spelling. A field beside \"attrs\" is not indexed, so send it within them");
    }
    int end = Math.min(sharding.shards(), firstShard + Math.max(1, SHARDS_GROWTH * firstShard));
    int hash = AttributeKeyIndex.hashOf(key);
    return shards
        .queryAll(
            IntStream.range(firstShard, end)
                .mapToObj(shard -> new HasAttributeKey(sharding.firstKey(shard), hash))
                .toList())
        .thenCompose(
            found ->
                found.contains(true)
                    ? CompletableFuture.completedFuture(null)
                    : requireKey(key, end, shards));
  }

  private static BadInputException refusal(String key, String reason) {
    return new BadInputException(
        "cannot narrow by \"attr." + NameSpelling.shorten(key) + "\": " + reason);
  }

  private static void check(Map<String, String> attrs, BinaryOperator<String> reasons) {
    attrs.forEach(
        (key, value) -> {
          String reason = reasons.apply(key, NameSpelling.shorten(value));
          if (reason != null) {
            throw refusal(key, reason);
          }
        });
  }

  private static String neverWorks(String key, String value) {
    if (key.isBlank()) {
      return "the key is missing; write it as in attr.city=Leeds";
    }
    if (MentionAttributes.isMarkedPrivate(key)) {
      return "a key that begins with \"_\" is stored and shown, but not indexed; to search by it,"
          + " send it without the underscore";
    }
    if (OPERATOR_IN_KEY.matcher(key).find()) {
      return "a filter can only ask for an equal value; write it as in attr.city=Leeds";
    }
    Optional<SoughtDates> range = SoughtDates.of(key, value);
    if (range.isPresent()) {
      return range.get().flaw();
    }
    boolean isMisread =
        holdsDates(key)
            && (OPEN_PERIOD.matcher(value).find()
                || AttributeTerms.partsOf(key, value).stream().anyMatch(it -> saysMore(key, it)));
    return isMisread ? NO_PERIODS : null;
  }

  /** Whether a search would take the one date in the text, and drop something that qualifies it. */
  private static boolean saysMore(String key, String text) {
    String words = String.join(" ", WordNormalizer.of(text, WordNormalizer.MAX_JOINED));
    if (SIGN_BESIDE_DATE.matcher(text).find()) {
      return WordNormalizer.hasDigit(text);
    }
    return new AttributeValue(key, text).isSoughtAsDate()
        && (TWO_YEARS.matcher(text).find()
            || LETTERS
                .matcher(words)
                .results()
                .map(MatchResult::group)
                .anyMatch(
                    it -> DateParser.month(it) == null && !WORD_OF_DATE.matcher(it).matches()));
  }

  private static String worksOnlyLiterally(String key, String value) {
    String identity = AttributeKeys.identity(key);
    if (Mention.isDateField(key)) {
      return "a mention's \"date\" is not indexed; to search by it, also send it as an attribute"
          + " such as \"filing_date\"";
    }
    if (FIELDS.contains(identity)
        || (identity.equals("type") && TYPES.contains(value.toLowerCase(Locale.ROOT)))) {
      return "that is a field of a mention, and no attribute; use name= or type= in a search, or"
          + " /v1/mentions/{id} or /v1/documents/{id}";
    }
    if (SoughtDates.of(key, value).isPresent()) {
      return null;
    }
    if (holdsDates(key)) {
      for (String item : AttributeTerms.partsOf(key, value)) {
        if (TWO_YEARS.matcher(item).find() || SHORT_PERIOD.matcher(item).matches()) {
          return NO_PERIODS;
        }
        if (identity.equals("birth_date") && !new AttributeValue(identity, item).isDate()) {
          return "the value is no date; write it as 1971, 1971-04 or 1971-04-19";
        }
      }
    }
    if (EXPRESSION.matcher(value).find()) {
      return "a filter has no alternatives, negations or wildcards; search once for each value";
    }
    boolean mayBeAmount =
        !AttributeKeys.isWellKnown(identity)
            && !AttributeKeys.namesAnyIdentifier(identity)
            && !holdsDates(key);
    return (mayBeAmount && TWO_BOUNDS.matcher(value.strip()).matches())
            || RANGE.matcher(value).find()
            || WILDCARD.matcher(value).find()
        ? "a filter has no wildcards, and ranges only of dates, as in 2019-01..2019-12; give the whole value"
        : null;
  }

  private static boolean holdsDates(String key) {
    return AttributeValue.isDateKey(AttributeKeys.identity(key));
  }
}
