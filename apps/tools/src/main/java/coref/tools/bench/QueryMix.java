package coref.tools.bench;

import static coref.client.CorefClient.encode;

import coref.client.CorefClient;
import coref.model.mentions.Mention;
import coref.tools.bench.BenchQuery.Kind;
import coref.tools.corpus.GeneratedQuery;
import coref.tools.corpus.LabeledMention;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.filings.TypoGenerator;
import coref.tools.corpus.world.SeededRandom;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What the analysts ask. Mentions, and so names and entities, have Zipf popularity. */
public final class QueryMix {
  public enum Name {
    /**
     * Of each hundred questions one is the hottest name, one the largest entity, eight open an
     * entity that a look-up has just found, and the rest are the corpus's own look-ups and exact
     * searches. One search in ten is narrowed by an attribute. All have the service's own token.
     */
    BASIC,

    /** What people send through the pages, beside programs, with tokens that can be revoked. */
    ANALYSTS
  }

  private static final int SAMPLE = 20_000;
  private static final int CROWDED_NAMES = 200;
  private static final int REMEMBERED_ENTITIES = 1024;
  private static final String AS_THE_PAGES = "&similar=true&limit=25";
  private static final String UNKNOWN_WORD_LETTERS = "bdfgklmnprstvz";

  /** Of a hundred questions of {@link Name#ANALYSTS}. */
  private static final Map<Kind, Integer> SHARES =
      new EnumMap<>(
          Map.ofEntries(
              Map.entry(Kind.MENTION, 30),
              Map.entry(Kind.SEARCH, 15),
              Map.entry(Kind.NARROWED_SEARCH, 3),
              Map.entry(Kind.CROWDED_SEARCH, 8),
              Map.entry(Kind.SIMILAR_SEARCH, 15),
              Map.entry(Kind.MISSPELT_SEARCH, 6),
              Map.entry(Kind.UNKNOWN_SEARCH, 3),
              Map.entry(Kind.ENTITY, 8),
              Map.entry(Kind.PROFILE, 8),
              Map.entry(Kind.LINKS, 2),
              Map.entry(Kind.HOTTEST_NAME, 1),
              Map.entry(Kind.LARGEST_ENTITY, 1)));

  private final SyntheticCorpus corpus;
  private final Name name;
  private final BenchQuery hottestName;
  private final BenchQuery largestEntity;
  private final List<Mention> crowded;
  private final List<Kind> slots = new ArrayList<>();

  /** The entities that the last look-ups gave, in a ring. */
  private final List<String> found = new ArrayList<>();

  private long lookUps;

  /** Finds the crowded names and the largest entity in a sample of the base. */
  QueryMix(SyntheticCorpus corpus, CorefClient client, Name name)
      throws IOException, InterruptedException {
    this.corpus = corpus;
    this.name = name;
    List<LabeledMention> sample = new ArrayList<>();
    long size = corpus.size(0);
    for (long index = 0; index < size; index += Math.max(1, size / SAMPLE)) {
      sample.add(corpus.mention(0, index));
    }
    Mention hottest = commonest(sample, labeled -> labeled.mention().name()).get(0);
    Mention largest = commonest(sample, LabeledMention::entity).get(0);
    crowded = commonest(oneOfEachEntity(sample), labeled -> labeled.mention().name());
    found.add(client.get(lookUp(largest).path()).required("entity").asText());
    hottestName = new BenchQuery(Kind.HOTTEST_NAME, search(hottest), hottest);
    largestEntity = new BenchQuery(Kind.LARGEST_ENTITY, "/v1/entities/" + found.get(0), null);
    SHARES.forEach((kind, share) -> slots.addAll(Collections.nCopies(share, kind)));
    Collections.shuffle(slots, new Random(1));
  }

  private static List<LabeledMention> oneOfEachEntity(List<LabeledMention> sample) {
    Map<Long, LabeledMention> first = new LinkedHashMap<>();
    sample.forEach(labeled -> first.putIfAbsent(labeled.entity(), labeled));
    return List.copyOf(first.values());
  }

  /** A mention of each of the largest groups, the largest first. */
  private static List<Mention> commonest(
      List<LabeledMention> sample, Function<LabeledMention, Object> key) {
    return sample.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .sorted(Comparator.comparingInt(group -> -group.size()))
        .limit(CROWDED_NAMES)
        .map(group -> group.get(0).mention())
        .toList();
  }

  /** Notes the entity that a look-up gave. */
  synchronized void found(String entity) {
    int at = (int) (++lookUps % REMEMBERED_ENTITIES);
    if (at == found.size()) {
      found.add(entity);
    } else {
      found.set(at, entity);
    }
  }

  private synchronized String entityPath(long lookUpsAgo) {
    return "/v1/entities/" + found.get(Math.floorMod(lookUps - lookUpsAgo, found.size()));
  }

  BenchQuery get(long number) {
    return name == Name.BASIC ? basic(number) : of(slots.get((int) (number % 100)), number, 0);
  }

  /** For a run of one kind. It opens other entities than the last that was found. */
  BenchQuery get(Kind kind, long number) {
    return of(kind, number, number);
  }

  private BenchQuery basic(long number) {
    long slot = number % 100;
    if (slot == 0 || slot == 50) {
      return slot == 0 ? hottestName : largestEntity;
    }
    if (slot % 12 == 7) {
      return new BenchQuery(Kind.ENTITY, entityPath(0), null);
    }
    GeneratedQuery query = corpus.query(number);
    if (!query.byName()) {
      return lookUp(query.mention());
    }
    return slot % 10 == 2 ? narrowed(query.mention()) : exact(query.mention());
  }

  private BenchQuery of(Kind kind, long number, long lookUpsAgo) {
    Mention mention = corpus.query(number).mention();
    SeededRandom random = new SeededRandom(number);
    return switch (kind) {
      case MENTION -> lookUp(mention);
      case SEARCH -> exact(mention);
      case NARROWED_SEARCH -> narrowed(mention);
      case CROWDED_SEARCH -> {
        Mention namesake = random.pick(crowded);
        yield new BenchQuery(kind, search(namesake), namesake);
      }
      case SIMILAR_SEARCH -> new BenchQuery(kind, search(mention) + AS_THE_PAGES, mention);
      case MISSPELT_SEARCH -> altered(kind, mention, TypoGenerator.typo(mention.name(), random, 1));
      case UNKNOWN_SEARCH ->
          altered(kind, mention, mention.name().split(" ", -1)[0] + " " + unknownWord(random));
      case ENTITY -> new BenchQuery(kind, entityPath(lookUpsAgo) + "?limit=25", null);
      case PROFILE -> new BenchQuery(kind, entityPath(lookUpsAgo) + "/profile", null);
      case LINKS ->
          new BenchQuery(kind, entityPath(lookUpsAgo) + "/links?limit=25&sample=200", null);
      case HOTTEST_NAME -> hottestName;
      case LARGEST_ENTITY -> largestEntity;
    };
  }

  private static String unknownWord(SeededRandom random) {
    StringBuilder word = new StringBuilder("Q");
    for (int syllable = 0; syllable < 3; syllable++) {
      word.append("aeiou".charAt(random.nextBelow(5)));
      word.append(UNKNOWN_WORD_LETTERS.charAt(random.nextBelow(UNKNOWN_WORD_LETTERS.length())));
    }
    return word.toString();
  }

  static BenchQuery lookUp(Mention mention) {
    return new BenchQuery(Kind.MENTION, "/v1/mentions/" + encode(mention.id()), mention);
  }

  private static BenchQuery exact(Mention mention) {
    return new BenchQuery(Kind.SEARCH, search(mention), mention);
  }

  private static BenchQuery narrowed(Mention mention) {
    String city = mention.attrs().getOrDefault("city", "");
    return city.isBlank()
        ? exact(mention)
        : new BenchQuery(
            Kind.NARROWED_SEARCH, search(mention) + "&attr.city=" + encode(city), mention);
  }

  private static BenchQuery altered(Kind kind, Mention mention, String typed) {
    return new BenchQuery(kind, search(typed, mention.type()) + AS_THE_PAGES, mention);
  }

  private static String search(Mention mention) {
    return search(mention.name(), mention.type());
  }

  private static String search(String typed, Mention.Type type) {
    return "/v1/search?name=" + encode(typed) + "&type=" + type.label();
  }
}
