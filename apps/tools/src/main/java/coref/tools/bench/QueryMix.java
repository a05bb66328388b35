package coref.tools.bench;

import static coref.client.CorefClient.encode;

import coref.client.CorefClient;
import coref.model.mentions.Mention;
import coref.tools.bench.BenchQuery.Kind;
import coref.tools.corpus.GeneratedQuery;
import coref.tools.corpus.LabeledMention;
import coref.tools.corpus.SyntheticCorpus;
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
final class QueryMix {
  private static final int SAMPLE = 20_000;

  private final SyntheticCorpus corpus;
  private final BenchQuery hottestName;
  private final BenchQuery largestEntity;
  private volatile String lastFound;

  /** Finds the hottest name and the largest entity in a sample of the base. */
  QueryMix(SyntheticCorpus corpus, CorefClient client) throws IOException, InterruptedException {
    this.corpus = corpus;
    List<LabeledMention> sample = new ArrayList<>();
    long size = corpus.size(0);
    for (long index = 0; index < size; index += Math.max(1, size / SAMPLE)) {
      sample.add(corpus.mention(0, index));
    }
    Mention hottest = commonest(sample, labeled -> labeled.mention().name());
    Mention largest = commonest(sample, LabeledMention::entity);
    lastFound = client.get(lookUp(largest).path()).required("entity").asText();
    hottestName = new BenchQuery(Kind.HOTTEST_NAME, search(hottest), hottest);
    largestEntity = new BenchQuery(Kind.LARGEST_ENTITY, "/v1/entities/" + lastFound, null);
  }

  private static Mention commonest(
      List<LabeledMention> sample, Function<LabeledMention, Object> key) {
    Map<Object, List<LabeledMention>> groups =
        sample.stream()
            .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    return Collections.max(groups.values(), Comparator.comparingInt(List::size)).get(0).mention();
  }

  /** Notes the entity that a look-up gave. */
  void found(String entity) {
    lastFound = entity;
  }

  BenchQuery get(long number) {
    long slot = number % 100;
    if (slot == 0 || slot == 50) {
      return slot == 0 ? hottestName : largestEntity;
    }
    if (slot % 12 == 7) {
      return new BenchQuery(Kind.ENTITY, "/v1/entities/" + lastFound, null);
    }
    GeneratedQuery query = corpus.query(number);
    Mention mention = query.mention();
    if (!query.byName()) {
      return lookUp(mention);
    }
    String city = mention.attrs().getOrDefault("city", "");
    return slot % 10 == 2 && !city.isBlank()
        ? new BenchQuery(
            Kind.NARROWED_SEARCH, search(mention) + "&attr.city=" + encode(city), mention)
        : new BenchQuery(Kind.SEARCH, search(mention), mention);
  }

  static BenchQuery lookUp(Mention mention) {
    return new BenchQuery(Kind.MENTION, "/v1/mentions/" + encode(mention.id()), mention);
  }

  private static String search(Mention mention) {
    return "/v1/search?name=" + encode(mention.name()) + "&type=" + mention.type().label();
  }
}
