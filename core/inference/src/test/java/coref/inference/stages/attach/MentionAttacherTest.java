package coref.inference.stages.attach;

import static coref.inference.TestPopulation.MODEL;
import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Exchange;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import coref.inference.InvariantChecker;
import coref.inference.TestPopulation;
import coref.inference.batch.InMemoryResolver;
import coref.inference.blocking.BlockingIndexRow;
import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.blocking.BlockingKeyUpdates.KeyUpdate;
import coref.inference.blocking.BlockingKeyUpdates.Operation;
import coref.inference.context.CounterNames;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassSpec;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.rounds.SelectCandidatesStage;
import coref.inference.updates.EntityUpdates;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class MentionAttacherTest {
  private static final Map<String, String> MARIA =
      Map.of("identifier", "40417735", "birth_date", "1961-03-14");

  private final TestPopulation people = new TestPopulation(15);
  private final Map<String, Mention> corpus = new HashMap<>();
  private final InMemoryWorkers workers = new InMemoryWorkers(8, 2);
  private final InMemoryResolver resolver =
      new InMemoryResolver(workers, new InMemoryModelStore(), InferenceSettings.STANDARD, MODEL);
  private final List<String> stages = new ArrayList<>();

  @AfterEach
  void close() {
    resolver.close();
  }

  @Test
  void aMentionThatPlainlyJoinsAnOldEntityIsNeverAnEntityItself() {
    resolver.resolve(send(marias("old", 4)));
    long entity = InvariantChecker.of(resolver, corpus).get("old0");
    AtomicInteger retired = countMessages(EntityUpdates.EntityRow.CHANNEL);
    resolver.resolve(send(marias("new", 1)));
    assertThat(InvariantChecker.of(resolver, corpus)).containsEntry("new0", entity);
    assertThat(retired).hasValue(0);
  }

  @Test
  void norIsItScoredBeforeItReachesTheOwner() {
    resolver.resolve(send(marias("old", 4)));
    AtomicInteger offers = countMessages(SelectCandidatesStage.ScoreRequest.CHANNEL);
    assertThat(resolver.resolve(send(marias("new", 1))).entities()).isOne();
    assertThat(offers).hasValue(0);
  }

  @Test
  void aMentionThatTheIndexLeadsToARetiredEntityStartsItsOwn() {
    resolver.resolve(send(marias("old", 4)));
    Table entities = InferenceTables.of(resolver.resolution().generation()).entities();
    long retired = InvariantChecker.of(resolver, corpus).get("old0");
    workers.run((shard, exchange, counters) -> shard.delete(entities, retired));

    assertThat(resolver.resolve(send(marias("new", 2))).entities()).isEqualTo(2);
    Map<String, Long> entityOf = new HashMap<>();
    resolver.forEachAssignment(entityOf::put);
    assertThat(entityOf.get("new0")).isEqualTo(entityOf.get("new1")).isNotEqualTo(retired);
  }

  @Test
  void aMentionThatConnectsTwoOldEntitiesMergesThem() {
    Map<String, String> home = Map.of("phone", "020 7946 0958", "email", "mokafor@example.com");
    List<Mention> old = new ArrayList<>(marias("old", 1));
    old.add(new Mention("other", null, Mention.Type.PERSON, "Maria Vexley", home, null));
    assertThat(resolver.resolve(send(old)).entities()).isEqualTo(2);

    Map<String, String> both = new HashMap<>(MARIA);
    both.putAll(home);
    Mention link =
        new Mention("link", null, Mention.Type.PERSON, "Maria Okafor Vexley", both, null);
    assertThat(resolver.resolve(send(List.of(link))).entities()).isOne();
    InvariantChecker.of(resolver, corpus);
  }

  @Test
  void anEntityThatGrowsToANewRankIsListedWithItUnderAllOfItsKeys() {
    resolver.resolve(send(marias("old", 7)));
    resolver.resolve(send(marias("new", 1)));
    for (long hash : MODEL.summarize(corpus.get("old0")).keys()) {
      long key = Sharding.shortKey(hash);
      ShardLookup index = resolver.shardFor(key);
      BlockingIndexRow block =
          new BlockingIndexRow().read(index.rows().get(index.tables().keys(), key));
      assertThat(block.listed()).isOne();
      assertThat(block.rank(0)).isEqualTo(BlockingKeyUpdates.rank(8));
    }
  }

  @Test
  void aMentionJoinsAnEntityThatIsRevisedInTheSameEpoch() {
    resolver.resolve(send(marias("old", 4)));
    long entity = InvariantChecker.of(resolver, corpus).get("old0");
    List<Mention> day = new ArrayList<>(marias("new", 1));
    day.add(new Mention("old3", null, Mention.Type.COMPANY, "Acme", Map.of(), null, 1, Map.of()));
    resolver.resolve(send(day));
    assertThat(InvariantChecker.of(resolver, corpus))
        .containsEntry("new0", entity)
        .doesNotContainEntry("old3", entity);
  }

  /**
   * {@link LookUpKeysStage} and {@link RouteMentionsStage} leave candidates out, and rely on it.
   */
  @Test
  void aMentionThatJoinsNobodyProbesAgainByAllOfItsKeys() {
    resolver.resolve(send(marias("old", 4)));
    Mention stranger = people.mention("stranger", 9000, 0);
    AtomicInteger probes = new AtomicInteger();
    watch(
        KeyUpdate.CHANNEL,
        (key, update) -> {
          if (update.operation() == Operation.ADD && update.probes(Long.MAX_VALUE)) {
            probes.incrementAndGet();
          }
        });
    assertThat(resolver.resolve(send(List.of(stranger))).entities()).isEqualTo(2);
    assertThat(probes).hasValue(MODEL.summarize(stranger).keys().length);
  }

  @Test
  void aSettledDayLeavesTheNextEpochNothingToProbe() {
    resolver.resolve(send(people.mentions("m", 12_000, 4000)));
    resolver.resolve(send(people.mentions("day", 1500, 4000)));
    InvariantChecker.of(resolver, corpus);

    long offers = resolver.totals().get(CounterNames.SCORED_PAIRS);
    long score = resolver.resolution().score();
    assertThat(resolver.advance().score()).isEqualTo(score);
    assertThat(resolver.totals().get(CounterNames.SCORED_PAIRS)).isEqualTo(offers);
  }

  @Test
  void aSmallDaySearchesToTheEndInOneEpoch() {
    resolver.resolve(send(people.mentions("m", 12_000, 12_000)));
    assertThat(resolver.advance(send(people.mentions("day", 4900, 12_000)), false).settled())
        .isTrue();
    assertThat(resolver.totals().get(CounterNames.POSTPONED)).isZero();
  }

  @Test
  void theEpochThatCompletesABaseSettlesIt() {
    MentionInput base = send(people.mentions("m", 30_000, 8000));

    assertThat(resolver.advance(PassSpec.of(base, new PassKind.ByName(null))).settled()).isTrue();
    InvariantChecker.of(resolver, corpus);
  }

  @Test
  void aLargeDaySettlesInOneEpochAndTheNextTakesUpItsLastProbes() {
    resolver.resolve(send(people.mentions("m", 30_000, 20_000)));
    assertThat(resolver.advance(send(people.mentions("day", 14_000, 20_000)), false).settled())
        .isTrue();
    assertThat(resolver.totals().get(CounterNames.POSTPONED)).isPositive();
    InvariantChecker.of(resolver, corpus);

    long offers = resolver.totals().get(CounterNames.SCORED_PAIRS);
    // The epoch that restores a backup of this snapshot has to leave them, and the score, as they
    // are.
    assertThat(resolver.advance(PassSpec.of(MentionInput.NOTHING, PassKind.RESTORED)).settled())
        .isTrue();
    assertThat(resolver.totals().get(CounterNames.SCORED_PAIRS)).isEqualTo(offers);
    // So does one without input, such as that of a split.
    resolver.advance();
    assertThat(resolver.totals().get(CounterNames.SCORED_PAIRS)).isEqualTo(offers);

    resolver.advance(send(List.of(corpus.get("m0"))), false);
    assertThat(resolver.totals().get(CounterNames.SCORED_PAIRS)).isGreaterThan(offers);
    InvariantChecker.of(resolver, corpus);
  }

  @Test
  void smallEpochsShareTheProbesThatADayHasLeft() {
    resolver.resolve(send(people.mentions("m", 12_000, 12_000)));
    byte[] probe = new ByteWriter().longs(new long[] {1}).toBytes();
    Table entities = InferenceTables.of(resolver.resolution().generation()).entities();
    workers.run(
        (shard, exchange, counters) ->
            shard.scan(
                entities,
                (entity, row) -> {
                  shard.put(InferenceTables.UNSETTLED, entity, probe);
                  return true;
                }));
    long left = carriedProbes();

    assertThat(resolver.advance(send(people.mentions("few", 10, 12_000)), false).settled())
        .isTrue();
    assertThat(carriedProbes()).isBetween(left / 2, left - 1000);
    InvariantChecker.of(resolver, corpus);

    left = carriedProbes();
    resolver.advance(send(people.mentions("many", 4900, 12_000)), false);
    assertThat(left - carriedProbes()).isBetween(2048L + 4900 / 9, 2048L + 4900 / 8);
    resolver.advance(send(people.mentions("last", 10, 12_000)), false);
    assertThat(carriedProbes()).isZero();
    InvariantChecker.of(resolver, corpus);
  }

  private long carriedProbes() {
    AtomicInteger rows = new AtomicInteger();
    workers.run(
        (shard, exchange, counters) ->
            shard.scan(InferenceTables.UNSETTLED, (entity, row) -> rows.incrementAndGet() > 0));
    return rows.get();
  }

  @Test
  void theMentionsOfAVeryLargeEntityAreNotOfferedToItOneByOne() {
    resolver.resolve(send(marias("old", 12_000)));
    AtomicInteger offers = countMessages(SelectCandidatesStage.ScoreRequest.CHANNEL);
    assertThat(resolver.resolve(send(marias("new", 10_000))).entities()).isOne();
    assertThat(offers.get()).isBetween(1, 100);
  }

  private AtomicInteger countMessages(Channel<?> channel) {
    AtomicInteger count = new AtomicInteger();
    watch(channel, (key, message) -> count.incrementAndGet());
    return count;
  }

  private <T> void watch(Channel<T> channel, Exchange.Receiver<T> watcher) {
    resolver.intercept(
        stage ->
            Stage.of(
                    new Channels().reads(channel),
                    (shard, exchange, counters) -> exchange.forEach(channel, watcher))
                .then(stage));
  }

  private static List<Mention> marias(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> new Mention(prefix + i, null, Mention.Type.PERSON, "Maria Okafor", MARIA, null))
        .toList();
  }

  private MentionInput send(List<Mention> mentions) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    return source(mentions);
  }
}
