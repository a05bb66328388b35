package coref.inference;

import static coref.inference.TestPopulation.MODEL;
import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.Hashes;
import coref.dataflow.plan.Pipeline;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.CounterNames;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.context.InferenceSettings.PlacementStrategy;
import coref.inference.context.ModelStore;
import coref.inference.context.RefitDiskSpace;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassSpec;
import coref.inference.pass.RefitAllowance;
import coref.inference.sampler.SamplerSettings;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.ModelFitter;
import coref.inference.stages.fitting.RefitTrial;
import coref.inference.superentities.SuperEntityMember;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EpochResolverTest {
  private RefitAllowance refitAllowance = RefitAllowance.UNLIMITED;
  private final long seed = TestPopulation.seed();
  private final TestPopulation people = new TestPopulation(seed);
  private final Random random = new Random(seed);
  private final Map<String, Mention> corpus = new HashMap<>();

  @Test
  void everyEpochIsWholeAndExactThroughRevisionsAndASlicedRefit() {
    // Two rounds an epoch leave work to carry over, and small slices make a refit last.
    InferenceSettings settings =
        new InferenceSettings(seed, SamplerSettings.STANDARD, PlacementStrategy.EDGES, 2, 700, 0);
    try (InMemoryResolver resolver = new InMemoryResolver(5, 2, settings, null)) {
      resolver.advance(send(people.mentions("base", 11_000, 2500)), false);
      String firstModel = resolver.resolution().model().version();
      Set<Long> ids = new HashSet<>(InvariantChecker.of(resolver, corpus).values());
      Set<RefitPhase> phases = new HashSet<>();
      for (int day = 0; day < 10; day++) {
        List<Mention> sent = new ArrayList<>();
        if (day != 2) { // The pause lets the fit end.
          sent.addAll(people.mentions("day" + day + "-", 300, 2500));
          sent.addAll(revisions(60));
        }
        ResolutionState resolution = resolver.advance(send(sent), day == 1);
        if (resolution.refit() != null) {
          phases.add(resolution.refit().phase());
        }
        ids.addAll(InvariantChecker.of(resolver, corpus).values());
        ids.forEach(id -> InvariantChecker.assertReserved(id, resolver));
      }
      assertThat(phases).contains(RefitPhase.RESCORING, RefitPhase.REVIEWING);
      assertThat(resolver.resolution().model().version()).isNotEqualTo(firstModel);
      assertThat(resolver.resolve(source(List.of())).settled()).isTrue();
      InvariantChecker.of(resolver, corpus);
    }
  }

  @Test
  void aRefitThatHasNoRoomIsLeftOutAndTheSearchSettles() {
    refitAllowance = new RefitAllowance(() -> RefitDiskSpace.NONE, true);
    EpochResolver resolver =
        new EpochResolver(new InMemoryModelStore(), InferenceSettings.STANDARD, null);
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 2)) {
      List<Mention> base = people.mentions("base", 11_000, 2500);
      ResolutionState first = advance(resolver, workers, ResolutionState.EMPTY, base, false);
      ResolutionState next = advance(resolver, workers, first, List.of(), true);
      assertThat(next.model().withRefitGivenUp(null).withTimesGivenUp(0)).isEqualTo(first.model());
      assertThat(next.model().refitGivenUp()).contains("no room");
      assertThat(next.settled()).isTrue();

      // A model that is outgrown counts as tried, so that its refit is not begun every day.
      next = advance(resolver, workers, next, people.mentions("a", 6000, 2500), false);
      next = advance(resolver, workers, next, people.mentions("b", 6000, 2500), false);
      while (!next.settled()) {
        next = advance(resolver, workers, next, List.of(), false);
      }
      assertThat(next.model().corpusSize()).isEqualTo(23_000);
      assertThat(next.model().version()).isEqualTo(first.model().version());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(value = 300, threadMode = SEPARATE_THREAD)
  void aRefitEndsUnderSteadyIngestThoughItsDistributorIsReplaced(boolean requested) {
    ModelStore models = new InMemoryModelStore();
    EpochResolver resolver = new EpochResolver(models, InferenceSettings.STANDARD, null);
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 2)) {
      ResolutionState now = ResolutionState.EMPTY;
      // The corpus doubles, though in no one epoch, unless the refit is asked for.
      for (int size : requested ? new int[] {11_000, 1} : new int[] {7000, 6000, 2000}) {
        now = advance(resolver, workers, now, people.mentions(size + "-", size, 2500), size == 1);
      }
      assertThat(now.settled()).isFalse();
      EpochResolver successor = new EpochResolver(models, InferenceSettings.STANDARD, null);
      while (!now.settled()) {
        now = advance(successor, workers, now, people.mentions(now.epoch() + "+", 1, 2500), false);
      }
      assertThat(now.model().corpusSize()).isGreaterThan(11_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLoadEndsWithAModelThatWasFittedToAllOfIt(int epochs) {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.advance(
          PassSpec.of(
              send(people.mentions("first", 5500, 80_000)), new PassKind.LoadStart(64_000)));
      ModelRef first = resolver.resolution().model();
      for (int epoch = 1; epoch < epochs; epoch++) {
        resolver.advance(send(people.mentions(epoch + "-", 6000, 80_000)), false);
      }
      assertThat(resolver.resolution().model().version()).isEqualTo(first.version());
      assertThat(resolver.resolve(source(List.of())).model().madeFor()).isEqualTo(corpus.size());
    }
  }

  @Test
  void aLoadThatIsRecognisedLateIsRefittedAtOnceAlthoughTheCorpusHasNotDoubled() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.advance(send(people.mentions("first", 10_500, 80_000)), false);
      resolver.advance(
          PassSpec.of(send(people.mentions("more", 2000, 80_000)), new PassKind.LoadStart(50_000)));
      assertThat(resolver.resolution().model().madeFor()).isBetween(50_000L, 50_010L);
      InvariantChecker.of(resolver, corpus);
    }
  }

  @Test
  void noTrialCallsForARefitIfTheNewMentionsAreLikeTheOld() {
    assertThat(trialsOfThreePopulations(later -> later)).noneMatch(RefitTrial::isWorthRescoring);
  }

  /** In one population of 70, the new fit hardly differs, and the trial rightly says so. */
  @Test
  void trialsCallForARefitIfTheNewMentionsAreUnlikeTheOld() {
    List<RefitTrial> trials = trialsOfThreePopulations(EpochResolverTest::withSerialNumbers);
    assertThat(trials)
        .as("regrets %s", trials.stream().map(RefitTrial::regret).toList())
        .filteredOn(RefitTrial::isWorthRescoring)
        .hasSizeGreaterThanOrEqualTo(2);
  }

  /** Two of three would hide a trial that misses now and then, so these leave no excuse. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theTrialOfAFixedPopulationCallsForARefit(long fixedSeed) {
    RefitTrial trial = trial(fixedSeed, EpochResolverTest::withSerialNumbers);
    assertThat(trial.isWorthRescoring()).as("regret %f", trial.regret()).isTrue();
  }

  private List<RefitTrial> trialsOfThreePopulations(UnaryOperator<List<Mention>> change) {
    return LongStream.of(seed, random.nextLong(), random.nextLong())
        .mapToObj(own -> trial(own, change))
        .toList();
  }

  private static RefitTrial trial(long seed, UnaryOperator<List<Mention>> change) {
    TestPopulation population = new TestPopulation(seed);
    TrainingSample sample = new TrainingSample(1);
    population.mentions("first", 6000, 80_000).forEach(sample::offer);
    Model old = ModelFitter.fit(sample);
    change.apply(population.mentions("later", 2500, 80_000)).forEach(sample::offer);
    return RefitTrial.of(old, new TrainingSampleBySource(SourceClassifier.ONE, List.of(sample)));
  }

  /** As from a source that numbers its filings where others identify people. Its layout is old. */
  private static List<Mention> withSerialNumbers(List<Mention> mentions) {
    List<Mention> numbered = new ArrayList<>();
    for (Mention m : mentions) {
      Map<String, String> attrs = new TreeMap<>(m.attrs());
      attrs.put("identifier", Long.toString(Math.floorMod(Hashes.of(m.id()), 100_000_000L)));
      numbered.add(new Mention(m.id(), null, m.type(), m.name(), attrs, null));
    }
    return numbered;
  }

  private ResolutionState advance(
      EpochResolver resolver,
      InMemoryWorkers workers,
      ResolutionState from,
      List<Mention> sent,
      boolean refit) {
    Pipeline pipeline = new Pipeline(workers);
    ResolutionState next =
        resolver
            .runEpoch(
                pipeline,
                from,
                PassSpec.of(send(sent)).withRefitRequested(refit).with(refitAllowance))
            .resolution();
    pipeline.await();
    workers.endEpoch();
    return next;
  }

  @Test
  void aCorpusThatGrowsFromNothingIsRefittedAsItGrows() {
    try (InMemoryResolver resolver = new InMemoryResolver(3, 2, InferenceSettings.STANDARD, null)) {
      assertThat(resolver.resolve(source(List.of()))).isEqualTo(ResolutionState.EMPTY);
      for (int size : new int[] {1, 2, 30, 1500}) {
        List<Mention> sent = new ArrayList<>(revisions(corpus.size() / 2));
        sent.addAll(people.mentions("of" + size + "-", size, 300));
        ResolutionState resolution = resolver.resolve(send(sent));
        assertThat(resolution.model().corpusSize()).isEqualTo(corpus.size());
        InvariantChecker.of(resolver, corpus);
      }
    }
  }

  @Test
  void companiesThatBeginToComeAfterThePersonsGetWeightsOfTheirOwn() {
    List<Mention> companies =
        people.mentions("c", 400, 100).stream()
            .map(m -> new Mention(m.id(), null, Mention.Type.COMPANY, m.name(), m.attrs(), null))
            .toList();
    try (InMemoryResolver resolver = new InMemoryResolver(3, 2, InferenceSettings.STANDARD, null)) {
      resolver.resolve(send(people.mentions("m", 2000, 500)));
      assertThat(resolver.resolve(send(companies.subList(0, 5))).model().corpusSize())
          .isEqualTo(2000);
      assertThat(resolver.resolve(send(companies)).model().corpusSize()).isEqualTo(2400);
      InvariantChecker.of(resolver, corpus);
    }
  }

  @Test
  void aNewKindOfSourceIsFittedWithoutARequestAndMoreOfTheOldKindIsNot() {
    List<Mention> authors = new ArrayList<>();
    for (Mention m : people.mentions("a", 900, 200)) {
      Map<String, String> attrs = Map.of("journal", "Acta" + random.nextInt(3), "year", "2001");
      authors.add(new Mention(m.id(), null, m.type(), m.name() + "escu", attrs, null));
    }
    try (InMemoryResolver resolver = new InMemoryResolver(3, 2, InferenceSettings.STANDARD, null)) {
      String first = resolver.resolve(send(people.mentions("m", 4000, 900))).model().version();
      assertThat(resolver.resolve(send(people.mentions("n", 900, 900))).model().version())
          .isEqualTo(first);
      resolver.resolve(send(authors));
      assertThat(authors).noneMatch(m -> resolver.model().kindOf(m) == Model.UNFAMILIAR);
      InvariantChecker.of(resolver, corpus);
    }
  }

  @Test
  void theAnswerIsTheSameOnAnyNumberOfThreadsAndInAnyOrder() {
    List<Mention> mentions = new ArrayList<>(people.mentions("m", 4000, 900));
    send(mentions);
    List<Map<String, Long>> answers = new ArrayList<>();
    for (int threads : new int[] {1, 7}) {
      Collections.shuffle(mentions, random);
      try (InMemoryResolver resolver =
          new InMemoryResolver(16, threads, InferenceSettings.STANDARD, null)) {
        resolver.resolve(source(mentions));
        answers.add(InvariantChecker.of(resolver, corpus));
      }
    }
    assertThat(answers.get(0)).isEqualTo(answers.get(1));
  }

  @Test
  void aThousandShardsReachTheScoreOfOneWorkerThatOwnsEverything() {
    MentionInput input = send(people.mentions("m", 4000, 900));
    InferenceSettings together =
        new InferenceSettings(0, SamplerSettings.STANDARD, PlacementStrategy.RANDOM, 0, 1, 0);
    try (InMemoryResolver one = new InMemoryResolver(1, 1, together, MODEL);
        InMemoryResolver many = new InMemoryResolver(1000, 2, InferenceSettings.STANDARD, MODEL)) {
      assertThat(many.resolve(input).score()).isGreaterThan(one.resolve(input).score() * 99 / 100);
    }
  }

  @ParameterizedTest
  @EnumSource(PlacementStrategy.class)
  void noEntityHasTwoOwnersInARound(PlacementStrategy placement) {
    AtomicInteger visits = new AtomicInteger();
    try (InMemoryWorkers local = new InMemoryWorkers(8, 2)) {
      Workers watched =
          new Workers() {
            @Override
            public Sharding sharding() {
              return local.sharding();
            }

            @Override
            public Counters run(Stage stage) {
              Set<Long> owned = ConcurrentHashMap.newKeySet();
              return local.run(
                  Stage.of(
                          new Channels().reads(SuperEntityMember.CHANNEL),
                          (shard, exchange, counters) ->
                              exchange.forEachKey(
                                  SuperEntityMember.CHANNEL,
                                  (host, group) -> {
                                    visits.addAndGet(group.size());
                                    assertThat(group)
                                        .allMatch(member -> owned.add(member.entity()));
                                  }))
                      .then(stage));
            }
          };
      InferenceSettings settings =
          new InferenceSettings(seed, SamplerSettings.STANDARD, placement, 4, 1, Integer.MAX_VALUE);
      new EpochResolver(new InMemoryModelStore(), settings, MODEL)
          .runEpoch(
              new Pipeline(watched),
              ResolutionState.EMPTY,
              PassSpec.of(source(people.mentions("m", 3000, 500))));
    }
    assertThat(visits.get()).isGreaterThan(100);
  }

  @Test
  void aHotNameIsDividedAndItsGiantPutTogetherFromSummaries() {
    List<Mention> giant =
        IntStream.range(0, 12_000).mapToObj(i -> people.mention("g" + i, 0, 0)).toList();
    try (InMemoryResolver resolver =
        new InMemoryResolver(16, 2, InferenceSettings.STANDARD, MODEL)) {
      resolver.resolve(send(giant));
      long entity = InvariantChecker.of(resolver, corpus).get("g0");
      long[] largest = {0};
      resolver.forEachEntity((handles, id) -> largest[0] = Math.max(largest[0], handles.length));
      assertThat(largest[0]).as("more than one group's worth").isGreaterThan(9000);
      assertThat(resolver.resolution().score())
          .isGreaterThan(TestPopulation.score(MODEL, giant) / 1000 * 999);

      long work = resolver.totals().get(CounterNames.WORK);
      resolver.resolve(send(List.of(people.mention("one more", 0, 0))));
      assertThat(resolver.totals().get(CounterNames.WORK) - work).isLessThan(500);
      assertThat(InvariantChecker.of(resolver, corpus)).containsEntry("g0", entity);
    }
  }

  @Test
  void aGiantIsRevisedAndRescoredWithoutItsHomeBeingSentEveryMention() {
    Map<String, String> attrs = Map.of("identifier", "40417735", "birth_date", "1961-03-14");
    List<Mention> giant = new ArrayList<>();
    List<Mention> revised = new ArrayList<>();
    for (int i = 0; i < 12_000; i++) {
      giant.add(person("g" + i, "Maria Okafor", attrs));
      revised.add(
          new Mention(
              "g" + i, null, Mention.Type.PERSON, "Maria A. Okafor", attrs, null, 1, Map.of()));
    }
    try (InMemoryResolver resolver = new InMemoryResolver(4, 2, InferenceSettings.STANDARD, null)) {
      resolver.resolve(send(people.mentions("m", 3000, 700)));
      resolver.resolve(send(giant));
      long entity = InvariantChecker.of(resolver, corpus).get("g0");
      AtomicInteger most = new AtomicInteger();
      resolver.intercept(
          stage ->
              Stage.of(
                      new Channels().reads(SummaryRevision.CHANNEL),
                      (shard, exchange, counters) ->
                          exchange.forEachKey(
                              SummaryRevision.CHANNEL,
                              (home, sent) -> {
                                sent.removeIf(SummaryRevision::isRemoval);
                                most.accumulateAndGet(sent.size(), Math::max);
                              }))
                  .then(stage));
      resolver.advance(send(revised), true);
      InvariantChecker.of(resolver, corpus);
      resolver.resolve(source(List.of()));
      Map<String, Long> after = InvariantChecker.of(resolver, corpus);
      assertThat(giant).allMatch(mention -> after.get(mention.id()) == entity);
      assertThat(resolver.resolution().generation()).as("after two refits").isZero();
      assertThat(most.get()).isBetween(1, 5000);
    }
  }

  @Test
  void thePiecesOfAGiantAllMeetThoughEachMergeGainsLittle() {
    Map<String, String> attrs = Map.of("birth_date", "1971-04-09", "city", "Leeds");
    List<Mention> same =
        IntStream.range(0, 70_000).mapToObj(i -> person("m" + i, "Maria Okafor", attrs)).toList();
    try (InMemoryResolver resolver =
        new InMemoryResolver(16, 2, InferenceSettings.STANDARD, MODEL)) {
      assertThat(resolver.resolve(source(same)).entities()).isOne();
    }
  }

  @Test
  void newEvidenceJoinsOldEntitiesAndTheLargerKeepsItsId() {
    Map<String, String> first = Map.of("identifier", "40417735", "birth_date", "1961-03-14");
    Map<String, String> second = Map.of("address", "17 polwicksen Road", "city", "dorgan");
    Map<String, String> both = new HashMap<>(first);
    both.putAll(second);
    try (InMemoryResolver resolver =
        new InMemoryResolver(8, 2, InferenceSettings.STANDARD, MODEL)) {
      List<Mention> old = new ArrayList<>();
      List.of("a1", "a2", "a3").forEach(id -> old.add(person(id, "Maria Okafor", first)));
      List.of("b1", "b2").forEach(id -> old.add(person(id, "M. Okafo", second)));
      resolver.resolve(send(old));
      Map<String, Long> before = InvariantChecker.of(resolver, corpus);
      assertThat(new HashSet<>(before.values())).hasSize(2);

      resolver.resolve(
          send(List.of(person("c1", "M. Okafo", both), person("c2", "Maria Okafor", both))));
      assertThat(InvariantChecker.of(resolver, corpus).values()).containsOnly(before.get("a1"));
      InvariantChecker.assertReserved(before.get("b1"), resolver);
    }
  }

  @Test
  void revisionsAndConflictsEndTheSameInAnyOrderAndNothingIsDropped() {
    List<Mention> bodies = new ArrayList<>();
    for (int revision = 0; revision < 2; revision++) {
      for (String name : List.of("Ann", "Bob", "Cy")) {
        bodies.add(
            new Mention("x", null, Mention.Type.PERSON, name, Map.of(), null, revision, Map.of()));
      }
    }
    List<Mention> sent = new ArrayList<>(bodies);
    sent.addAll(bodies);
    for (int order = 0; order < 20; order++) {
      Collections.shuffle(sent, random);
      try (InMemoryResolver resolver =
          new InMemoryResolver(2, 1, InferenceSettings.STANDARD, MODEL)) {
        for (int from = 0; from < sent.size(); from += 3) {
          resolver.resolve(source(sent.subList(from, from + 3)));
        }
        ShardLookup lookup = resolver.shardFor(ShardLookup.keyOf("x"));
        assertThat(lookup.mention(lookup.handleOf("x"))).isEqualTo(bodies.get(3));
        assertThat(resolver.resolution().conflicts()).isEqualTo(4);
        assertThat(resolver.conflicts())
            .containsExactlyInAnyOrder(bodies.get(1), bodies.get(2), bodies.get(4), bodies.get(5));
      }
    }
  }

  private static Mention person(String id, String name, Map<String, String> attrs) {
    return new Mention(id, null, Mention.Type.PERSON, name, attrs, null);
  }

  /** Known mentions that now name someone else, and now and then a company. */
  private List<Mention> revisions(int count) {
    List<Mention> known = new ArrayList<>(corpus.values());
    Collections.shuffle(known, random);
    List<Mention> revised = new ArrayList<>();
    for (Mention old : known.subList(0, count)) {
      Mention next = people.mention(old.id(), random.nextInt(50), old.revision() + 1);
      Mention.Type type = random.nextInt(8) == 0 ? Mention.Type.COMPANY : next.type();
      revised.add(
          new Mention(
              next.id(), null, type, next.name(), next.attrs(), null, next.revision(), Map.of()));
    }
    return revised;
  }

  private MentionInput send(List<Mention> mentions) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    return source(mentions);
  }
}
