package coref.tools.bench;

import static coref.server.client.CorefClient.encode;

import coref.model.mentions.Mention;
import coref.server.client.CorefClient;
import coref.tools.bench.Question.Kind;
import coref.tools.corpus.Corpus;
import coref.tools.corpus.Planted;
import coref.tools.corpus.PlantedQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the analysts ask. Of each hundred questions one is the hottest name, one the largest entity,
 * eight open an entity that a look-up has just found, and the rest are the corpus's own look-ups
 * and searches, with Zipf popularity. One search in ten is narrowed by an attribute.
 */
final class Questions {
  private static final int SAMPLE = 20_000;

  private final Corpus corpus;
  private final Question hottestName;
  private final Question largestEntity;
  private volatile String lastFound;

  /** Finds the hottest name and the largest entity in a sample of the base. */
  Questions(Corpus corpus, CorefClient client) throws IOException, InterruptedException {
    this.corpus = corpus;
    List<Planted> sample = new ArrayList<>();
    long size = corpus.size(0);
    for (long index = 0; index < size; index += Math.max(1, size / SAMPLE)) {
      sample.add(corpus.mention(0, index));
    }
    Mention hottest = commonest(sample, planted -> planted.mention().name());
    Mention largest = commonest(sample, Planted::entity);
    lastFound = client.get(lookUp(largest).path()).required("entity").asText();
    hottestName = new Question(Kind.HOTTEST_NAME, search(hottest), hottest);
    largestEntity = new Question(Kind.LARGEST_ENTITY, "/v1/entities/" + lastFound, null);
  }

  private static Mention commonest(List<Planted> sample, Function<Planted, Object> key) {
    Map<Object, List<Planted>> groups =
        sample.stream()
            .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    return Collections.max(groups.values(), Comparator.comparingInt(List::size)).get(0).mention();
  }

  /** Notes the entity that a look-up gave. */
  void found(String entity) {
    lastFound = entity;
  }

  Question get(long number) {
    long slot = number % 100;
    if (slot == 0 || slot == 50) {
      return slot == 0 ? hottestName : largestEntity;
    }
    if (slot % 12 == 7) {
      return new Question(Kind.ENTITY, "/v1/entities/" + lastFound, null);
    }
    PlantedQuery query = corpus.query(number);
    Mention mention = query.mention();
    if (!query.byName()) {
      return lookUp(mention);
    }
    String city = mention.attrs().getOrDefault("city", "");
    return slot % 10 == 2 && !city.isBlank()
        ? new Question(
            Kind.NARROWED_SEARCH, search(mention) + "&attr.city=" + encode(city), mention)
        : new Question(Kind.SEARCH, search(mention), mention);
  }

  static Question lookUp(Mention mention) {
    return new Question(Kind.MENTION, "/v1/mentions/" + encode(mention.id()), mention);
  }

  private static String search(Mention mention) {
    return "/v1/search?name=" + encode(mention.name()) + "&type=" + mention.type().label();
  }
}
