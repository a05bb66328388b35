package coref.model.reading;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.ValueWords;
import coref.model.comparison.WeightedValue;
import coref.model.dates.DateParser;
import coref.model.features.AttributeKeys;
import coref.model.features.IdentifierParser;
import coref.model.features.ParsedName;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.model.sampling.WrittenSample;
import coref.model.text.IdentifierScope;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the keys that identify, and which of them hold numbers of one register. A key identifies if
 * its values look like codes, each value keeps to one name, and the mentions of one name keep to
 * one value. It needs no partition. See journal/keys-that-identify.md.
 */
final class IdentifierKeyEstimator {
  /** The survey counts so many keys of a source. */
  private static final int MAX_KEYS = 512;

  private static final int MIN_DIGITS = 3;
  private static final int MAX_LENGTH = 40;

  /** An amount, a position, a phone number or an email address. */
  private static final Pattern NO_CODE = Pattern.compile("^[-+(]|[,@]|^\\d+\\.(?!0+$)\\d+$");

  /** A key whose name does not say that it identifies has to show that on this many values. */
  private static final int MIN_EVIDENCE = 5;

  /**
   * The share of repeated values whose holders have different names. Renamings and noise give up to
   * this; a number of a household, an employer or a case gives more.
   */
  private static final double MAX_SHARED = 0.125;

  private static final double MAX_SHARED_IF_NAMED = 0.4;

  /**
   * The share of a thin sample's values that may meet a stranger's by chance. It shows a postcode,
   * which each surname block alone would take for one person's.
   */
  private static final double MAX_CHANCE_COLLISIONS = 0.002;

  /** The share of pairs that have to agree, if they have a name and more in common. */
  private static final double MIN_STEADY = 0.8;

  /** The same if they have only a name in common, and so may be namesakes. */
  private static final double MIN_STEADY_BY_NAME = 0.6;

  /** Of the mentions of one name or one value, only so many are compared. */
  private static final int MAX_COMPARED = 6;

  /** Two mentions of one name that agree under one of these keys are very likely one entity. */
  private static final Set<String> CONFIRMING_KEYS =
      Set.of("address", "postcode", "email", "phone", "birth_date");

  /** The weight of each word of a name, before any is known. */
  private static final int WORD_WEIGHT = WeightedValue.units(6);

  /** One key in one source. */
  private static final class Column {
    final int source;
    final String key;
    final boolean named;
    int given;
    int coded;

    /** The holders of each number. */
    final Map<String, List<Holder>> holders = new HashMap<>();

    final Map<Column, Agreement> agreements = new HashMap<>();

    Column(int source, String key, boolean named) {
      this.source = source;
      this.key = key;
      this.named = named;
    }

    Agreement with(Column other) {
      return agreements.computeIfAbsent(other, absent -> new Agreement());
    }
  }

  /** How often two mentions of one name have the same number in two columns. */
  private static final class Agreement {
    int pairs;
    int agreeing;
    int confirmedPairs;
    int confirmedAgreeing;

    void count(boolean confirmed, boolean agrees) {
      pairs++;
      agreeing += agrees ? 1 : 0;
      confirmedPairs += confirmed ? 1 : 0;
      confirmedAgreeing += confirmed && agrees ? 1 : 0;
    }

    boolean isSteady() {
      return confirmedPairs >= MIN_EVIDENCE
          ? confirmedAgreeing >= MIN_STEADY * confirmedPairs
          : pairs >= MIN_EVIDENCE && agreeing >= MIN_STEADY_BY_NAME * pairs;
    }
  }

  private record Holder(
      ParsedName name, boolean uniform, List<String> facts, Map<Column, String> numbers) {}

  private final boolean person;
  private final List<WrittenSample> sources;

  /** By source and key. */
  private final List<Map<String, Column>> columns = new ArrayList<>();

  private final int[] surveyed;

  IdentifierKeyEstimator(boolean person, List<WrittenSample> sources) {
    this.person = person;
    this.sources = sources;
    sources.forEach(source -> columns.add(new HashMap<>()));
    surveyed = new int[sources.size()];
  }

  /** Takes each mention of the uniform samples, to see which keys hold codes at all. */
  void survey(int source, Mention mention) {
    surveyed[source]++;
    Map<String, Column> own = columns.get(source);
    for (Map.Entry<String, String> attribute : mention.attrs().entrySet()) {
      String key = AttributeKeys.identity(attribute.getKey());
      if (!own.containsKey(key) && own.size() < MAX_KEYS) {
        boolean possible = AttributeKeys.mayIdentify(attribute.getKey());
        own.put(
            key,
            possible ? new Column(source, key, AttributeKeys.namesIdentifier(key, person)) : null);
      }
      Column column = own.get(key);
      if (column != null && !attribute.getValue().isBlank()) {
        column.given++;
        column.coded += column.named || looksLikeCode(firstItem(attribute.getValue())) ? 1 : 0;
      }
    }
  }

  private static String firstItem(String value) {
    return value.indexOf(';') < 0 ? value : value.substring(0, value.indexOf(';'));
  }

  private static boolean looksLikeCode(String written) {
    String text = IdentifierScope.writtenNumber(written);
    long digits = text.length() > MAX_LENGTH ? 0 : text.chars().filter(Character::isDigit).count();
    if (digits < MIN_DIGITS || 3 * digits < text.length()) {
      return false;
    }
    // A longer number may begin with a birth date.
    String date = digits <= 8 || text.contains(":") ? DateParser.digits(text) : null;
    return (date == null || date.length() < 8 || !DateParser.isPossible(date))
        && !NO_CODE.matcher(text).find();
  }

  /** After the survey: for each source, the {@link ReadingRules#identifierKinds}. */
  List<Map<String, Integer>> kindsBySource() {
    List<Column> candidates =
        columns.stream()
            .flatMap(own -> own.values().stream())
            .filter(column -> column != null && 2 * column.coded > column.given)
            .sorted(
                Comparator.comparing((Column column) -> !isMain(column))
                    .thenComparingInt(column -> -column.coded)
                    .thenComparingInt(column -> column.source)
                    .thenComparing(column -> column.key))
            .limit(IdentifierParser.MAX_KINDS)
            .toList();
    if (!candidates.stream().allMatch(IdentifierKeyEstimator::isMain)) {
      countHolders(candidates);
    }
    List<List<Column>> kinds = groupByKind(candidates.stream().filter(this::identifies).toList());
    List<Map<String, Integer>> bySource = new ArrayList<>();
    for (Map<String, Column> own : columns) {
      Map<String, Integer> kindByKey = new HashMap<>(ReadingRules.USUAL.identifierKinds());
      for (int kind = 0; kind < kinds.size(); kind++) {
        for (Column column : kinds.get(kind)) {
          // A source that was not seen with the key reads it as the largest that was.
          if (column.source == bySource.size() || own.get(column.key) == null) {
            kindByKey.putIfAbsent(column.key, kind);
          }
        }
      }
      bySource.add(kindByKey);
    }
    return bySource;
  }

  private static boolean isMain(Column column) {
    return column.key.equals(ReadingRules.IDENTIFIER);
  }

  private void countHolders(List<Column> candidates) {
    List<Holder> holders = new ArrayList<>();
    for (int source = 0; source < sources.size(); source++) {
      Map<String, Column> own = new HashMap<>(columns.get(source));
      own.values().removeIf(column -> column == null || !candidates.contains(column));
      sources.get(source).uniform().get().forEach(it -> addHolder(it, true, own, holders));
      sources.get(source).others().get().forEach(it -> addHolder(it, false, own, holders));
    }
    holders.stream()
        .collect(groupingBy(holder -> holder.name.words(), LinkedHashMap::new, toList()))
        .values()
        .forEach(IdentifierKeyEstimator::countAgreements);
  }

  private static void addHolder(
      Mention mention, boolean uniform, Map<String, Column> candidates, List<Holder> holders) {
    Map<Column, String> numbers = new HashMap<>();
    List<String> facts = new ArrayList<>();
    mention
        .attrs()
        .forEach(
            (written, value) -> {
              String key = AttributeKeys.identity(written);
              String code =
                  candidates.containsKey(key) ? IdentifierParser.code(firstItem(value)) : null;
              if (code != null && !IdentifierParser.isMasked(code)) {
                numbers.put(candidates.get(key), IdentifierParser.number(code));
              } else if (CONFIRMING_KEYS.contains(key) && value.length() > "yyyy".length()) {
                facts.add(value);
              }
            });
    ParsedName name = numbers.isEmpty() ? ParsedName.MISSING : ParsedName.of(mention);
    if (!name.isMissing()) {
      Holder holder = new Holder(name, uniform, facts, numbers);
      holders.add(holder);
      numbers.forEach(
          (column, number) ->
              column.holders.computeIfAbsent(number, absent -> new ArrayList<>()).add(holder));
    }
  }

  /** Compares a few mentions of one name, evenly spaced so that each source has its share. */
  private static void countAgreements(List<Holder> namesakes) {
    int step = (namesakes.size() + MAX_COMPARED - 1) / MAX_COMPARED;
    for (int i = 0; i < namesakes.size(); i += step) {
      for (int j = 0; j < i; j += step) {
        Holder one = namesakes.get(i);
        Holder other = namesakes.get(j);
        boolean confirmed = !Collections.disjoint(one.facts, other.facts);
        for (Map.Entry<Column, String> mine : one.numbers.entrySet()) {
          for (Map.Entry<Column, String> theirs : other.numbers.entrySet()) {
            boolean agrees = mine.getValue().equals(theirs.getValue());
            mine.getKey().with(theirs.getKey()).count(confirmed, agrees);
            if (!mine.getKey().equals(theirs.getKey())) {
              theirs.getKey().with(mine.getKey()).count(confirmed, agrees);
            }
          }
        }
      }
    }
  }

  private boolean identifies(Column column) {
    if (isMain(column)) {
      return true;
    }
    int repeated = 0;
    double shared = 0;
    double collisions = 0;
    for (List<Holder> all : column.holders.values()) {
      if (all.size() > 1) {
        List<Holder> holders = all.subList(0, Math.min(MAX_COMPARED, all.size()));
        Holder owner =
            Collections.max(holders, Comparator.comparingLong(it -> bearers(it, holders)));
        repeated++;
        double others = shareOfOthers(owner, holders);
        shared += others;
        collisions +=
            holders.stream().anyMatch(it -> it.uniform && areStrangers(owner, it)) ? others : 0;
      }
    }
    if (column.named) {
      return !column.holders.isEmpty() && shared <= MAX_SHARED_IF_NAMED * (repeated + MIN_EVIDENCE);
    }
    double samplingRate =
        (double) surveyed[column.source] / sources.get(column.source).corpusSize();
    double byChance = Math.max(MAX_CHANCE_COLLISIONS, MAX_SHARED * samplingRate);
    return repeated >= MIN_EVIDENCE
        && shared <= MAX_SHARED * repeated
        && collisions <= MIN_EVIDENCE + byChance * column.holders.size()
        && column.with(column).isSteady();
  }

  private static long bearers(Holder holder, List<Holder> holders) {
    return holders.stream().filter(it -> it.name.words().equals(holder.name.words())).count();
  }

  /** How far a value is shared with other names. Noise seldom gives the same other name twice. */
  private double shareOfOthers(Holder owner, List<Holder> holders) {
    List<Holder> others = holders.stream().filter(it -> differ(owner.name, it.name)).toList();
    boolean steady = others.stream().anyMatch(it -> bearers(it, others) > 1);
    return steady ? 1 : others.size() / (holders.size() - 1.0);
  }

  private boolean differ(ParsedName one, ParsedName other) {
    return !one.words().equals(other.words())
        && SingleValuedField.NAME.differLikeRelatives(
            weighed(one), weighed(other), NameVocabulary.empty(person));
  }

  private boolean areStrangers(Holder one, Holder other) {
    return WordNormalizer.phoneticCode(one.name.surname(person))
            != WordNormalizer.phoneticCode(other.name.surname(person))
        && differ(one.name, other.name);
  }

  private static WeightedValue weighed(ParsedName name) {
    int[] weights = new int[name.words().size()];
    Arrays.fill(weights, WORD_WEIGHT);
    String[] words = name.words().toArray(new String[0]);
    return WeightedValue.of(
        new ValueWords(words, weights, WORD_WEIGHT * words.length, name.shape(), null));
  }

  /**
   * Two columns are of one kind if they give one entity the same number, or have the same usual
   * name. Two sources that each have a {@code customer_id} may well number their customers apart.
   */
  private static List<List<Column>> groupByKind(List<Column> identifying) {
    List<List<Column>> kinds = new ArrayList<>();
    for (Column column : identifying) {
      kinds.stream()
          .filter(kind -> kind.stream().anyMatch(other -> areOneKind(column, other)))
          .findFirst()
          .ifPresentOrElse(
              kind -> kind.add(column), () -> kinds.add(new ArrayList<>(List.of(column))));
    }
    return kinds;
  }

  private static boolean areOneKind(Column one, Column other) {
    return (one.named && one.key.equals(other.key)) || one.with(other).isSteady();
  }
}
