package coref.model.reading;

import coref.model.dates.DateLayout;
import coref.model.dates.FeedDateOrders;
import coref.model.features.AttributeKeys;
import coref.model.features.IdentifierParser;
import coref.model.features.NameEndings;
import coref.model.features.ParsedName;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.model.reading.PlaceholderDateEstimator.WrittenDates;
import coref.model.sampling.WrittenSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Infers each source's {@link ReadingRules} from its values as they are written. */
public final class ReadingRulesEstimator {
  /** A list of dates is looked at up to this many. */
  private static final int MAX_LISTED_DATES = 8;

  /** A source has few ways to say that it lacks a number, so more words than this are codes. */
  private static final int MAX_FILLER_WORDS = 20;

  /** In a register, stems would only make relatives' names more alike. */
  private static final double MIN_SHARE_OF_PROSE = 0.8;

  /** So many of a sample show whether its source is prose. */
  private static final int JUDGED_MENTIONS = 500;

  /** Each family counts once for a date, however many mentions it has. */
  private final Set<WrittenDates> birthDates = new LinkedHashSet<>();

  private final Map<Long, Set<String>> datesByFeed = new HashMap<>();

  private final PlaceholderNameEstimator names = new PlaceholderNameEstimator();

  private final Set<String> codes = new HashSet<>();

  private ReadingRulesEstimator() {}

  /** By source. */
  public static List<ReadingRules> estimate(boolean person, List<WrittenSample> sources) {
    IdentifierKeyEstimator keys = new IdentifierKeyEstimator(person, sources);
    List<ReadingRulesEstimator> estimators = new ArrayList<>();
    for (WrittenSample sample : sources) {
      int source = estimators.size();
      ReadingRulesEstimator own = new ReadingRulesEstimator();
      estimators.add(own);
      sample
          .uniform()
          .get()
          .forEach(
              mention -> {
                keys.survey(source, mention);
                own.survey(mention, person);
                own.names.survey(mention);
              });
      sample.others().get().forEach(own.names::survey);
    }
    NameEndings endings = nameEndings(sources);
    List<ReadingRules> rules = new ArrayList<>();
    for (Map<String, Integer> kinds : keys.kindsBySource()) {
      rules.add(estimators.get(rules.size()).rules(person, kinds, endings));
    }
    return rules;
  }

  /**
   * Those of a source of prose that has most of the mentions. All sources get them, or a stem would
   * not match another source's whole word.
   */
  private static NameEndings nameEndings(List<WrittenSample> sources) {
    long all = sources.stream().mapToLong(WrittenSample::corpusSize).sum();
    return sources.stream()
        .filter(source -> source.corpusSize() > MIN_SHARE_OF_PROSE * all && isProse(source))
        .map(prose -> NameEndingEstimator.estimate(prose.uniform().get(), prose.corpusSize()))
        .findAny()
        .orElse(NameEndings.NONE);
  }

  private static boolean isProse(WrittenSample source) {
    List<Mention> some = source.uniform().get().limit(JUDGED_MENTIONS).toList();
    long prose =
        some.stream().filter(one -> one.context() != null && one.attrs().isEmpty()).count();
    return prose > MIN_SHARE_OF_PROSE * some.size();
  }

  private void survey(Mention mention, boolean person) {
    mention
        .attrs()
        .forEach(
            (written, value) -> {
              String key = AttributeKeys.identity(written);
              if (person && key.equals("birth_date")) {
                List<String> dates =
                    Stream.of(value.split(";")).limit(MAX_LISTED_DATES).map(String::strip).toList();
                datesByFeed
                    .computeIfAbsent(FeedDateOrders.hashOf(mention), feed -> new HashSet<>())
                    .addAll(dates);
                birthDates.add(new WrittenDates(ParsedName.of(mention).surname(true), dates));
              } else if (key.equals(ReadingRules.IDENTIFIER)) {
                Stream.ofNullable(IdentifierParser.codeOrWord(value)).forEach(codes::add);
              }
            });
  }

  private ReadingRules rules(
      boolean person, Map<String, Integer> identifierKinds, NameEndings endings) {
    DateLayout layout =
        DateLayout.infer(birthDates.stream().flatMap(it -> it.dates().stream()).toList());
    long words = codes.stream().filter(code -> code.chars().noneMatch(Character::isDigit)).count();
    return new ReadingRules(
        layout,
        PlaceholderDateEstimator.placeholders(birthDates, layout),
        identifierKinds,
        words > MAX_FILLER_WORDS && 4 * words > codes.size(),
        endings,
        FeedDateOrders.infer(layout, datesByFeed),
        names.placeholders(person, identifierKinds.keySet()),
        /* skipsPeriods= */ true);
  }
}
