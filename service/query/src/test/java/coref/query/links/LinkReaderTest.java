package coref.query.links;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;
import static coref.query.ScriptedCorpus.entity;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.cache.CacheBuilder;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.query.ScriptedCorpus;
import coref.query.links.DocumentReader.DocumentPage;
import coref.query.links.LinkReader.LinkPage;
import coref.query.links.LinkReader.LinkRequest;
import coref.query.results.PageCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class LinkReaderTest {
  private final ScriptedCorpus corpus = new ScriptedCorpus(8);
  private int sample;

  @AfterEach
  void close() {
    corpus.close();
  }

  @Test
  void aFilingListsItsMentionsOnceWhileTheyAreRevisedAndMoved() {
    Random random = new Random(1);
    for (int epoch = 0; epoch < 4; epoch++) {
      for (int i = 0; i < 600; i++) {
        String doc = i % 9 == 0 ? null : "f" + Math.max(0, random.nextInt(80) - 40);
        corpus.put(
            new Mention("m" + random.nextInt(900), doc, PERSON, "Ann Lee", Map.of(), null),
            entity(random.nextInt(50)));
      }
      DocumentReader reader = new DocumentReader(corpus.publish());
      for (String doc : List.of("f0", "f1", "f2")) {
        List<String> listed = new ArrayList<>();
        DocumentPage page = null;
        do {
          page =
              reader
                  .read(doc, 7, page == null ? null : page.mentions().next())
                  .join()
                  .orElseThrow();
          page.mentions().items().forEach(it -> listed.add(it.mention().id() + it.entity()));
        } while (page.mentions().next() != null);
        assertThat(listed)
            .hasSize((int) page.size())
            .containsExactlyInAnyOrderElementsOf(
                corpus.mentions.values().stream()
                    .filter(it -> doc.equals(it.doc()))
                    .map(it -> it.id() + EntityIds.format(corpus.entityOf.get(it.id())))
                    .toList());
      }
    }
    for (String id : List.copyOf(corpus.mentions.keySet())) {
      corpus.put(new Mention(id, " ", PERSON, "Ann Lee", Map.of(), null), entity(1));
    }
    assertThat(new DocumentReader(corpus.publish()).read("f0", 7, null).join()).isEmpty();
    assertThat(corpus.rowLengths(IndexTables.DOCUMENT_HEADS)).isEmpty();
    assertThat(corpus.rowLengths(IndexTables.DOCUMENT_TAILS)).isEmpty();
  }

  @Test
  void linksCountFilingsAndPutLargeEntitiesLast() {
    file("a", 1, 2, 2, 100);
    file("b", 1, 2, 3);
    file("c", 3, 4, 100);
    file("d", 100, 100);
    LinkPage all = links(1, null, null);
    assertThat(described(all)).containsExactly(id(2) + "[a, b]", id(3) + "[b]", id(100) + "[a]");
    assertThat(all.sampled()).isFalse();
    assertThat(described(links(1, COMPANY, null))).containsExactly(id(100) + "[a]");
    LinkPage shared = links(1, null, id(4));
    assertThat(described(shared)).containsExactly(id(3) + "[b]", id(100) + "[a]");
    assertThat(shared.links().items().get(0).tieWithOther().filings()).containsExactly("c");
    assertThat(shared.together().filings()).isEmpty();
    assertThat(links(1, null, id(2)).together().filings()).containsExactly("a", "b");
  }

  @Test
  void aLargeEntityOrAHugeFilingIsSampledAndHidesNoShortFiling() {
    sample = 200;
    IntStream.range(0, 1000).forEach(i -> file("f" + i, 100, 1000 + i));
    file("huge", IntStream.range(1000, 7000).toArray());
    file("long", IntStream.range(1, 90).toArray());
    IntStream.range(0, 150).forEach(i -> file("g" + i, 1));
    LinkPage ofLarge = links(100, null, null);
    assertThat(ofLarge.sampled()).isTrue();
    assertThat(ofLarge.total()).isEqualTo(sample);
    assertThat(links(100, null, id(1999)).together().filings()).containsExactly("f999");
    LinkPage inHuge = links(6000, null, null);
    assertThat(inHuge.sampled()).isTrue();
    assertThat(inHuge.total()).isLessThanOrEqualTo(4000);
    assertThat(links(1, null, null)).matches(page -> !page.sampled() && page.total() == 88);
  }

  @Test
  void aQuarantinedMentionIsLinkedInNeitherDirection() {
    file("f", 1, 2, 3);
    corpus.quarantine("m0");
    assertThat(described(links(2, null, null))).containsExactly(id(3) + "[f]");
    assertThat(described(links(1, null, null))).isEmpty();
    assertThat(links(2, null, id(1)).together().filings()).isEmpty();
  }

  @Test
  void shortPagesTogetherAreTheLongPage() {
    for (int filings = 1; filings <= 3; filings++) {
      for (int i = 0; i < filings; i++) {
        file("f" + filings + i, 1, 10 * filings, 10 * filings + 1, 10 * filings + 2);
      }
    }
    file("other", 11, 20, 20, 30);
    List<String> whole = described(links(1, null, null));
    LinkReader reader = new LinkReader(corpus.publish(), Runnable::run, new HashMap<>());

    List<String> paged = new ArrayList<>();
    PageCursor cursor = null;
    do {
      LinkPage page =
          reader
              .read(new LinkRequest(id(1), null, null, LinkFilter.NONE, 0, 2, cursor))
              .join()
              .orElseThrow();
      assertThat(page.total()).isEqualTo(9);
      paged.addAll(described(page));
      cursor = page.links().next();
    } while (cursor != null);

    assertThat(paged).hasSize(9).isEqualTo(whole);
  }

  @Test
  void thePagesOfALargeEntityHaveEachLinkOnceWithAllItsFilings() {
    IntStream.range(0, 3000).forEach(i -> file("f" + i, 100, 1000 + i % 2500));

    List<LinkPage> pages = allPages(100, forgetfulCache());

    assertThat(pages).allMatch(page -> !page.sampled() && page.total() == 2500);
    assertThat(allPages(100, new HashMap<>()).stream().map(LinkReaderTest::described))
        .containsExactlyElementsOf(pages.stream().map(LinkReaderTest::described).toList());
    assertThat(pages.stream().flatMap(page -> page.links().items().stream()))
        .isSortedAccordingTo(Comparator.comparingInt(link -> -link.tie().filings().size()))
        .extracting(link -> link.entity().id() + link.tie().filings().size())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 2500).mapToObj(i -> id(1000 + i) + (i < 500 ? 2 : 1)).toList());
  }

  @Test
  void thePagesGoThroughEveryPartOfAGiantAndOfItsLongFilings() {
    int filings = LinkReader.MAX_OWN_MENTIONS + 500;
    IntStream.range(0, filings).forEach(i -> file("f" + i, 1, 1000 + i / 4));
    file("huge", 1);
    for (int i = 0; i < 1.2 * LinkReader.MAX_OTHER_MENTIONS; i++) {
      file("huge", i % 100 == 0 ? 10_000 + i / 100 : 2);
    }

    List<LinkPage> pages = allPages(1, new HashMap<>());

    Set<String> listed = new HashSet<>();
    for (LinkPage page : pages) {
      for (LinkReader.Link link : page.links().items()) {
        link.tie().filings().forEach(doc -> listed.add(link.entity().id() + doc));
      }
    }
    assertThat(pages).allMatch(LinkPage::sampled);
    assertThat(listed).hasSize(filings + 1200 + 1);
  }

  /** As if each page were asked of another gateway. */
  private static Map<LinkPart.Key, LinkPart> forgetfulCache() {
    return CacheBuilder.newBuilder().maximumSize(0).<LinkPart.Key, LinkPart>build().asMap();
  }

  private List<LinkPage> allPages(int entity, Map<LinkPart.Key, LinkPart> cache) {
    LinkReader reader = new LinkReader(corpus.publish(), Runnable::run, cache);
    List<LinkPage> pages = new ArrayList<>();
    PageCursor cursor = null;
    do {
      LinkRequest request =
          new LinkRequest(id(entity), null, null, LinkFilter.NONE, 0, 700, cursor);
      pages.add(reader.read(request).join().orElseThrow());
      cursor = pages.get(pages.size() - 1).links().next();
    } while (cursor != null);
    return pages;
  }

  /** Those from 100 on are companies. */
  private void file(String doc, int... entities) {
    for (int entity : entities) {
      corpus.put(
          new Mention(
              "m" + corpus.mentions.size(),
              doc,
              entity < 100 ? PERSON : COMPANY,
              "N" + entity,
              Map.of(),
              null),
          entity(entity));
    }
  }

  private LinkPage links(int entity, Mention.Type type, String other) {
    return new LinkReader(corpus.publish(), Runnable::run, new HashMap<>())
        .read(new LinkRequest(id(entity), type, other, LinkFilter.NONE, sample, 10, null))
        .join()
        .orElseThrow();
  }

  private static List<String> described(LinkPage page) {
    return page.links().items().stream()
        .map(link -> link.entity().id() + link.tie().filings())
        .toList();
  }

  private static String id(int entity) {
    return EntityIds.format(entity(entity));
  }
}
