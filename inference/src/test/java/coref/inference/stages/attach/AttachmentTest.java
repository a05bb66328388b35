package coref.inference.stages.attach;

import static coref.inference.People.MODEL;
import static coref.inference.People.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.Audit;
import coref.inference.People;
import coref.inference.batch.Resolver;
import coref.inference.blocking.Block;
import coref.inference.blocking.Postings;
import coref.inference.blocking.Postings.News;
import coref.inference.blocking.Postings.Posting;
import coref.inference.context.Counts;
import coref.inference.context.Settings;
import coref.inference.dataflow.Sharding;
import coref.inference.schema.Channels;
import coref.inference.schema.Lookup;
import coref.inference.stages.admission.Source;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class AttachmentTest {
  private static final Map<String, String> MARIA =
      Map.of("identifier", "40417735", "birth_date", "1961-03-14");

  private final People people = new People(15);
  private final Map<String, Mention> corpus = new HashMap<>();
  private final Resolver resolver = new Resolver(8, 2, Settings.STANDARD, MODEL);
  private final List<String> stages = new ArrayList<>();

  @AfterEach
  void close() {
    resolver.close();
  }

  @Test
  void aMentionThatPlainlyJoinsAnOldEntityIsNeverAnEntityItself() {
    resolver.resolve(send(marias("old", 4)));
    long entity = Audit.of(resolver, corpus).get("old0");
    AtomicInteger retired = countMessages(Channels.ENTITIES);
    resolver.resolve(send(marias("new", 1)));
    assertThat(Audit.of(resolver, corpus)).containsEntry("new0", entity);
    assertThat(retired).hasValue(0);
  }

  @Test
  void anEntityThatGrowsToANewRankIsListedWithItUnderAllOfItsKeys() {
    resolver.resolve(send(marias("old", 7)));
    resolver.resolve(send(marias("new", 1)));
    for (long hash : MODEL.summarize(corpus.get("old0")).keys()) {
      long key = Sharding.shortKey(hash);
      Lookup index = resolver.at(key);
      assertThat(Block.of(index.rows().get(index.tables().keys(), key), List.of()).listed())
          .map(Posting::rank)
          .containsExactly(Postings.rank(8));
    }
  }

  @Test
  void aMentionJoinsAnEntityThatIsRevisedInTheSameEpoch() {
    resolver.resolve(send(marias("old", 4)));
    long entity = Audit.of(resolver, corpus).get("old0");
    List<Mention> day = new ArrayList<>(marias("new", 1));
    day.add(new Mention("old3", null, Mention.Type.COMPANY, "Acme", Map.of(), null, 1, Map.of()));
    resolver.resolve(send(day));
    assertThat(Audit.of(resolver, corpus))
        .containsEntry("new0", entity)
        .doesNotContainEntry("old3", entity);
  }

  /**
   * {@link coref.inference.stages.rounds.Offer} leaves out weak candidates while attaching, and
   * relies on this.
   */
  @Test
  void aMentionThatJoinsNobodyProbesAgainByAllOfItsKeys() {
    resolver.resolve(send(marias("old", 4)));
    Mention stranger = people.mention("stranger", 9000, 0);
    AtomicInteger probes = new AtomicInteger();
    resolver.intercept(
        stage ->
            (shard, mail, tally) -> {
              mail.each(
                  Channels.POSTINGS,
                  (key, message) -> {
                    Posting posting = Posting.read(message);
                    if (posting.news() == News.ADDS && posting.probes(Long.MAX_VALUE)) {
                      probes.incrementAndGet();
                    }
                  });
              stage.run(shard, mail, tally);
            });
    assertThat(resolver.resolve(send(List.of(stranger))).entities()).isEqualTo(2);
    assertThat(probes).hasValue(MODEL.summarize(stranger).keys().length);
  }

  @Test
  void aDayTakesOneRoundAndTheNextEpochProbesForWhatItLeft() {
    resolver.resolve(send(people.mentions("m", 12_000, 4000)));
    resolver.observe(stage -> stages.add(stage.name()));
    assertThat(resolver.advance(send(people.mentions("day", 1500, 4000)), false).settled())
        .isTrue();
    assertThat(stages).hasSizeLessThanOrEqualTo(14).containsOnlyOnce("Own");
    Audit.of(resolver, corpus);

    long offers = resolver.totals().get(Counts.OFFERS);
    resolver.advance();
    assertThat(resolver.totals().get(Counts.OFFERS)).isGreaterThan(offers);
    Audit.of(resolver, corpus);
  }

  @Test
  void theMentionsOfAVeryLargeEntityAreNotOfferedToItOneByOne() {
    resolver.resolve(send(marias("old", 12_000)));
    AtomicInteger offers = countMessages(Channels.OFFERS);
    assertThat(resolver.resolve(send(marias("new", 10_000))).entities()).isOne();
    assertThat(offers.get()).isBetween(1, 100);
  }

  private AtomicInteger countMessages(int channel) {
    AtomicInteger count = new AtomicInteger();
    resolver.intercept(
        stage ->
            (shard, mail, tally) -> {
              mail.each(channel, (key, message) -> count.incrementAndGet());
              stage.run(shard, mail, tally);
            });
    return count;
  }

  private static List<Mention> marias(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> new Mention(prefix + i, null, Mention.Type.PERSON, "Maria Okafor", MARIA, null))
        .toList();
  }

  private Source send(List<Mention> mentions) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    return source(mentions);
  }
}
