package coref.query;

import static coref.model.mentions.Mention.Type.PERSON;
import static coref.query.ScriptedCorpus.entity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.query.index.EntityPreview;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.sources.EntitySources;
import coref.query.sources.SourceCount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SourcesTest {
  private static final String NAME = "Maria Okafor";

  private final ScriptedCorpus corpus = new ScriptedCorpus(64);

  @AfterEach
  void close() {
    corpus.close();
  }

  @Test
  void anEntityOfThousandsOfSourcesNamesFewAndIsFoundInEach() {
    IntStream.range(0, 5000).forEach(filing -> put("f" + filing + ":1", 1));
    SnapshotReader reader = corpus.publish();

    for (String source : List.of("f0", "f2500", "f4999")) {
      assertThat(found(reader, source))
          .singleElement()
          .satisfies(it -> assertThat(it.sources()).hasSize(EntitySources.MAX_NAMES));
    }
    assertThat(found(reader, "f5000")).isEmpty();
    assertThat(listed(reader, 700)).hasSize(5000).doesNotHaveDuplicates();
  }

  @Test
  void anEntityNamesAsManyOfItsSourcesAsThereIsRoomForWhateverItHasHad() {
    long seed = System.nanoTime();
    Random random = new Random(seed);
    List<String> held = new ArrayList<>();
    put("bare", 1);
    int sent = 0;
    for (int epoch = 0; epoch < 40; epoch++) {
      Collections.shuffle(held, random);
      for (int left = random.nextInt(held.size() + 1); left > 0; left--) {
        corpus.erase(held.remove(held.size() - 1));
      }
      for (int left = epoch % 5 == 4 ? 0 : random.nextInt(120); left > 0; left--) {
        held.add("s" + random.nextInt(150) + ":" + sent++);
        put(held.get(held.size() - 1), 1);
      }
      Map<String, Long> due = held.stream().collect(groupingBy(Mention::feedOf, counting()));

      var hits = corpus.publish().search(new SearchRequest(NAME, PERSON, Map.of(), 1)).join();
      Map<String, Long> named = hits.get(0).entity().sources();

      assertThat(named).as("seed %d", seed).hasSize(Math.min(due.size(), EntitySources.MAX_NAMES));
      assertThat(due.entrySet()).as("seed %d", seed).containsAll(named.entrySet());
    }
    held.forEach(corpus::erase);
    corpus.erase("bare");
    corpus.publish();
    assertThat(corpus.rowLengths(IndexTables.MORE_SOURCES)).isEmpty();
  }

  @Test
  void theOneListedBearerOfACommonNameIsFoundWithoutAskingForAllTheOthers() {
    IntStream.range(0, 5000).forEach(number -> put("crm:" + number, number + 1));
    corpus.publish();
    put("ofac:1", 4000);
    SnapshotReader reader = corpus.publish();
    corpus.requests = 0;

    assertThat(found(reader, "ofac"))
        .singleElement()
        .satisfies(it -> assertThat(it.id()).isEqualTo(EntityIds.format(entity(4000))))
        .satisfies(it -> assertThat(it.sources()).isEqualTo(Map.of("crm", 1L, "ofac", 1L)));
    assertThat(corpus.requests).isLessThan(200);
  }

  @Test
  void aQuarantinedMentionCountsForItsSourceUntilItIsErased() {
    put("crm:1", 1);
    put("ofac:1", 1);
    put("bare", 1);
    corpus.publish();
    corpus.quarantine("ofac:1");
    assertThat(listed(corpus.publish(), 10))
        .containsExactly(new SourceCount("crm", 1), new SourceCount("ofac", 1));

    corpus.erase("ofac:1");
    SnapshotReader reader = corpus.publish();
    assertThat(listed(reader, 10)).containsExactly(new SourceCount("crm", 1));
    assertThat(found(reader, "crm").get(0).sources()).isEqualTo(Map.of("crm", 1L));
  }

  @Test
  void aSearchWithoutTheFilterAsksNoShardForSources() {
    put("crm:1", 1);
    SnapshotReader reader = corpus.publish();
    corpus.requests = 0;

    reader.sources().requireKnown(Set.of()).join();
    var hits = reader.search(new SearchRequest(NAME, PERSON, Map.of(), 1)).join();
    assertThat(hits.get(0).entity().sources()).isEqualTo(Map.of("crm", 1L));
    assertThat(corpus.requests).isEqualTo(2);
  }

  private void put(String id, long entity) {
    corpus.put(new Mention(id, null, PERSON, NAME, Map.of(), null), entity(entity));
  }

  private static List<EntityPreview> found(SnapshotReader reader, String source) {
    SearchRequest search = new SearchRequest(NAME, PERSON, Map.of(), 1).within(Set.of(source));
    return reader.search(search, null).join().results().stream()
        .map(result -> result.hit().entity())
        .toList();
  }

  private static List<SourceCount> listed(SnapshotReader reader, int limit) {
    List<SourceCount> all = new ArrayList<>();
    PageCursor cursor = null;
    do {
      ResultPage<SourceCount> page = reader.sources().list(limit, cursor).join();
      all.addAll(page.items());
      cursor = page.next();
    } while (cursor != null);
    return all;
  }
}
