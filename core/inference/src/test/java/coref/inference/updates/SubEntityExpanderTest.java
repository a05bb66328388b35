package coref.inference.updates;

import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteWriter;
import coref.inference.InvariantChecker;
import coref.inference.TestPopulation;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.attach.Attachment;
import coref.inference.stages.attach.InitialClusteringStage;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.NewMention;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.model.Summary;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strangers who were sealed into one entity, however they got there. */
final class SubEntityExpanderTest {
  private final TestPopulation people = new TestPopulation(TestPopulation.seed());
  private final Map<String, Mention> corpus = new HashMap<>();
  private final InMemoryResolver resolver =
      new InMemoryResolver(1, 1, InferenceSettings.STANDARD, null);

  @BeforeEach
  void settleOnABase() {
    resolver.resolve(send(people.mentions("base", 2000, 600)));
  }

  @AfterEach
  void close() {
    resolver.close();
  }

  @Test
  void comeApartOnceTheEntityGrowsByContradictions() {
    fuse(strangers(0, 30), null);
    fuse(strangers(30, 130), InvariantChecker.of(resolver, corpus).get("s0"));
    assertThat(resolver.resolution().settled()).isTrue();
    assertThat(entitiesOfStrangers()).isGreaterThan(80);
  }

  @Test
  void comeApartAtARefit() {
    // As companies they share no key with the base. One that joined them would unseal them sooner.
    fuse(strangers(0, 130).stream().map(SubEntityExpanderTest::asCompany).toList(), null);
    resolver.resolve(source(List.of()));
    assertThat(entitiesOfStrangers()).as("before").isLessThan(30);
    resolver.advance(source(List.of()), true);
    resolver.resolve(source(List.of()));
    assertThat(entitiesOfStrangers()).isGreaterThan(80);
  }

  @Test
  void comeApartOnceTheSearchHasSplitTheirSubEntities() {
    fuse(strangers(0, 130), null);
    long entity = InvariantChecker.of(resolver, corpus).get("s0");
    Stage restless =
        (shard, exchange, counters) ->
            shard.put(
                InferenceTables.UNSETTLED, entity, new ByteWriter().longs(new long[0]).toBytes());
    resolver.intercept(
        stage -> stage instanceof InitialClusteringStage ? restless.then(stage) : stage);
    resolver.advance();
    resolver.intercept(stage -> stage);
    resolver.advance();
    assertThat(entitiesOfStrangers()).isGreaterThan(80);
  }

  @ParameterizedTest
  @CsvSource({"10,false", "100,true"})
  void aFullEntityIsExpandedOnlyIfMoreThanAFewStraysLeaveIt(int leaving, boolean expands) {
    List<MoveUnit> units = new ArrayList<>();
    for (int page = 0; page < 8; page++) {
      int size = page == 0 ? leaving : 100;
      Summary sum = TestPopulation.MODEL.empty();
      filings("Henry", 0, size).forEach(one -> sum.add(TestPopulation.MODEL.summarize(one)));
      units.add(MoveUnit.collapsed(1, List.of(new MemberPage(page, size)), sum, new long[0], 0));
    }
    Summary whole = UnpackedEntity.of(units, TestPopulation.MODEL).summary();
    StoredEntity before =
        new StoredEntity(1, StoredEntity.row(units, whole, true, 0), TestPopulation.MODEL, 1);
    List<UnpackedEntity> after =
        List.of(
            UnpackedEntity.of(units.get(0)),
            UnpackedEntity.of(units.subList(1, 8), TestPopulation.MODEL));

    assertThat(SubEntityExpander.unitsIfSplitWhenFull(before, after)).hasSize(expands ? 8 : 0);
  }

  @Test
  void aRivalNameComesApartThoughItIsOnFewMentions() {
    fuse(filings("Henry", 0, 200), null);
    List<Mention> later = new ArrayList<>(filings("Henry", 200, 220));
    later.addAll(filings("Lucas", 0, 6));
    fuse(later, InvariantChecker.of(resolver, corpus).get("Henry0"));

    Map<String, Long> entityOf = InvariantChecker.of(resolver, corpus);
    assertThat(IntStream.range(0, 6).mapToObj(i -> entityOf.get("Lucas" + i)))
        .doesNotContain(entityOf.get("Henry0"));
  }

  /** They are from so many addresses that no sub-entity is left for a further name. */
  private static List<Mention> filings(String given, int from, int to) {
    List<Mention> filings = new ArrayList<>();
    for (int i = from; i < to; i++) {
      String place = String.valueOf((char) ('a' + i % 10)).repeat(5);
      Map<String, String> attrs = Map.of("address", "x" + place, "org", "y" + place);
      filings.add(
          new Mention(given + i, null, Mention.Type.PERSON, given + " Quorzyx", attrs, null));
    }
    return filings;
  }

  @Test
  void aLargeEntityThatIsRightIsQueuedAndThenStaysWhole() {
    Map<String, String> own = Map.of("identifier", "77314321", "address", "17 polwick Road");
    List<Mention> filings = new ArrayList<>();
    for (int i = 0; i < 12_000; i++) {
      Map<String, String> attrs = new HashMap<>(own);
      String typo = "19%d-0%d-1%d".formatted(20 + i % 71, 1 + i % 9, i % 7);
      attrs.put("birth_date", i % 5 == 0 ? typo : "1961-03-14");
      filings.add(new Mention("f" + i, null, Mention.Type.PERSON, "Quorra Zyxwell", attrs, null));
    }
    try (InMemoryResolver fixed =
        new InMemoryResolver(2, 2, InferenceSettings.STANDARD, TestPopulation.MODEL)) {
      fixed.resolve(source(filings.subList(0, 7000)));
      long before = fixed.totals().get(CounterNames.EXPANDED);

      ResolutionState day = fixed.advance(source(filings.subList(7000, filings.size())), false);
      assertThat(day.settled()).isTrue();
      assertThat(day.queuedExpansions()).isBetween(1025L, (long) filings.size());

      long marked = fixed.totals().get(CounterNames.EXPANDED);
      assertThat(marked - before + day.queuedExpansions()).isLessThanOrEqualTo(filings.size());
      ResolutionState after = fixed.runQueuedExpansions();
      assertThat(after.settled()).isTrue();
      assertThat(after.queuedExpansions()).isZero();
      assertThat(after.entities()).isEqualTo(day.entities());
      fixed.advance();
      assertThat(fixed.totals().get(CounterNames.EXPANDED)).isEqualTo(marked);
    }
  }

  @Test
  void aLargeFalseMergeStaysQueuedThroughOtherEpochsAndThenComesApart() {
    fuse(filings("Henry", 0, 2000), null);
    List<Mention> later = new ArrayList<>(filings("Henry", 2000, 2100));
    later.addAll(filings("Lucas", 0, 60));
    fuse(later, InvariantChecker.of(resolver, corpus).get("Henry0"));
    long queued = resolver.resolution().queuedExpansions();
    assertThat(queued).isGreaterThan(1024);

    resolver.advance(send(people.mentions("feed", 50, 600)), false);
    resolver.advance();
    assertThat(resolver.resolution().queuedExpansions()).isEqualTo(queued);
    assertThat(mentionsOfLucasWithHenry()).isPositive();

    assertThat(resolver.resolve(source(List.of())).queuedExpansions()).isZero();
    assertThat(mentionsOfLucasWithHenry()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"32,false", "64,true"})
  void aSmallExpansionIsQueuedOnlyAmongManyShards(int shards, boolean queued) {
    Map<String, String> own = Map.of("identifier", "77314321", "address", "17 polwick Road");
    List<Mention> filings = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      Map<String, String> attrs = new HashMap<>(own);
      String typo = "19%d-0%d-1%d".formatted(20 + i % 71, 1 + i % 9, i % 7);
      attrs.put("birth_date", i % 4 == 0 ? typo : "1961-03-14");
      filings.add(new Mention("f" + i, null, Mention.Type.PERSON, "Quorra Zyxwell", attrs, null));
    }
    try (InMemoryResolver fixed =
        new InMemoryResolver(shards, 2, InferenceSettings.STANDARD, TestPopulation.MODEL)) {
      fixed.resolve(source(filings.subList(0, 110)));
      long before = fixed.totals().get(CounterNames.EXPANDED);

      ResolutionState day = fixed.advance(source(filings.subList(110, filings.size())), false);
      assertThat(day.settled()).isTrue();
      assertThat(day.queuedExpansions() > 0).isEqualTo(queued);
      assertThat(fixed.totals().get(CounterNames.EXPANDED) == before).isEqualTo(queued);
    }
  }

  @Test
  void aLargeDayPartsALargeFalseMergeInItsOwnEpoch() {
    resolver.resolve(send(people.mentions("more", 4000, 3000)));
    fuse(filings("Henry", 0, 5000), null);
    List<Mention> later = new ArrayList<>(filings("Henry", 5000, 15_000));
    later.addAll(filings("Lucas", 0, 400));

    fuse(later, InvariantChecker.of(resolver, corpus).get("Henry0"));

    assertThat(resolver.resolution().queuedExpansions()).isZero();
    assertThat(mentionsOfLucasWithHenry()).isZero();
  }

  @Test
  void aLargeDayTakesAlongWhatSmallEpochsHaveQueued() {
    resolver.resolve(send(people.mentions("more", 8000, 3000)));
    fuse(filings("Henry", 0, 2000), null);
    List<Mention> later = new ArrayList<>(filings("Henry", 2000, 2100));
    later.addAll(filings("Lucas", 0, 60));
    fuse(later, InvariantChecker.of(resolver, corpus).get("Henry0"));
    assertThat(resolver.resolution().queuedExpansions()).isPositive();

    resolver.advance(send(people.mentions("day", 10_500, 3000)), false);

    assertThat(resolver.resolution().queuedExpansions()).isZero();
    assertThat(mentionsOfLucasWithHenry()).isZero();
  }

  /** Every collapsed entity is marked, also those that have edges. */
  @ParameterizedTest
  @CsvSource({"2", "64"})
  void theFirstRoundOfADayTakesItsExpansionsAlong(int shards) {
    corpus.clear();
    try (InMemoryResolver fixed =
        new InMemoryResolver(shards, 2, InferenceSettings.STANDARD, TestPopulation.MODEL)) {
      fixed.resolve(send(people.mentions("old", 12_000, 3000)));
      int before = fixed.rounds().size();
      List<String> tasks = new ArrayList<>();
      fixed.intercept(
          stage -> {
            tasks.add(stage.name());
            return stage instanceof InitialClusteringStage first && first.context().round() == 0
                ? first.then(markingAll(first.context()))
                : stage;
          });

      ResolutionState day = fixed.advance(send(people.mentions("day", 11_000, 3000)), false);

      assertThat(day.queuedExpansions()).isZero();
      Counters round = fixed.rounds().get(before + 1);
      assertThat(round.get(CounterNames.EXPANDED_AT_ONCE)).isGreaterThan(5000);
      assertThat(round.get(CounterNames.GAIN)).isPositive();
      assertThat(tasks)
          .containsSequence(
              "AdmitMentionsStage+DetectCommonValuesStage",
              "SummarizeMentionsStage",
              "LookUpKeysStage",
              "RouteMentionsStage+SendRevisionsStage",
              "InitialClusteringStage",
              "BlockingStage",
              "SelectCandidatesStage",
              "ScoreCandidatesStage+SendExpansionsStage",
              "FormSuperEntitiesStage",
              "SampleSuperEntitiesStage");
      InvariantChecker.of(fixed, corpus);
    }
  }

  private static Stage markingAll(RoundContext context) {
    return Stage.of(
        new Channels().sends(SubEntityExpander.PageMark.CHANNEL),
        (shard, exchange, counters) -> {
          SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
          shard.scan(
              context.tables().entities(),
              (id, row) -> {
                worker.markForExpansion(worker.load(id).units());
                return true;
              });
          worker.report(counters);
        });
  }

  private long mentionsOfLucasWithHenry() {
    Map<String, Long> entityOf = InvariantChecker.of(resolver, corpus);
    return IntStream.range(0, 60)
        .filter(i -> entityOf.get("Lucas" + i).equals(entityOf.get("Henry0")))
        .count();
  }

  @Test
  void aReleaseLeavesQueuedWhatTheHomeOfAnEntityCannotTakeAtOnce() {
    fuse(filings("Henry", 0, 20_000), null);
    Stage queueAll =
        (shard, exchange, counters) ->
            shard.scan(
                InferenceTables.MENTIONS,
                (handle, row) -> {
                  shard.put(InferenceTables.MENTIONS_TO_EXPAND, handle, new byte[] {1});
                  return true;
                });
    resolver.intercept(stage -> stage.name().contains("Release") ? queueAll.then(stage) : stage);
    assertThat(resolver.runQueuedExpansions().queuedExpansions()).isBetween(2000L, 4000L);

    resolver.intercept(stage -> stage);
    assertThat(resolver.runQueuedExpansions().queuedExpansions()).isZero();
    InvariantChecker.of(resolver, corpus);
  }

  @Test
  void anExpansionNeverLowersTheScore() {
    // Mentions that say little gain by joining many others, but not by joining one.
    for (int person = 0; person < 12; person++) {
      List<Mention> filings = new ArrayList<>();
      for (int i = 0; i < 60; i++) {
        Mention full = people.mention("p" + person + "/" + i, 9000 + person, 0);
        String name = full.name().charAt(0) + ". " + full.name().split(" ", -1)[1];
        Map<String, String> attrs =
            person % 2 == 0 || i % 3 > 0 ? Map.of("city", "town" + i % (1 + person)) : full.attrs();
        filings.add(new Mention(full.id(), null, Mention.Type.PERSON, name, attrs, null));
      }
      fuse(filings, null);
    }
    Stage markAll =
        (shard, exchange, counters) ->
            shard.scan(
                InferenceTables.MENTIONS,
                (handle, row) -> {
                  shard.put(InferenceTables.MENTIONS_TO_EXPAND, handle, new byte[1]);
                  return true;
                });
    List<Long> gains = new ArrayList<>();
    resolver.intercept(
        stage -> {
          if (stage instanceof InitialClusteringStage) {
            return stage.then(
                (shard, exchange, counters) -> gains.add(counters.get(CounterNames.GAIN)));
          }
          return stage.name().contains("AdmitMentionsStage") ? markAll.then(stage) : stage;
        });
    for (int time = 0; time < 5; time++) {
      resolver.advance();
    }
    assertThat(gains).hasSize(5).allMatch(gain -> gain >= 0);
    InvariantChecker.of(resolver, corpus);
  }

  /** Sends the mentions, and puts them all into a new entity or the given one, with no search. */
  private void fuse(List<Mention> mentions, Long entity) {
    resolver.intercept(
        stage ->
            stage instanceof InitialClusteringStage real && real.context().round() == 0
                ? fusing(real, entity)
                : stage);
    resolver.advance(send(mentions), false);
    resolver.intercept(stage -> stage);
  }

  private static Stage fusing(InitialClusteringStage real, Long entity) {
    return Stage.of(
        real.channels(),
        (shard, exchange, counters) -> {
          // A new entity does not look for candidates, so that no round samples it.
          RoundContext context =
              real.context()
                  .with(
                      entity == null
                          ? RoundContext.BlockingMode.RESCORING
                          : RoundContext.BlockingMode.INDEXING);
          SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
          List<StoredEntity> before = entity == null ? List.of() : List.of(worker.load(entity));
          List<MoveUnit> parts = new ArrayList<>();
          for (StoredEntity old : before) {
            worker.subtractScore(old);
            parts.addAll(old.units());
          }
          exchange.forEach(
              NewMention.CHANNEL, (home, mention) -> parts.add(mention.toUnit(worker.model())));
          exchange.forEach(
              Attachment.CHANNEL,
              (host, member) -> parts.add(member.toNewMention().toUnit(worker.model())));
          List<UnpackedEntity> all = List.of(UnpackedEntity.of(parts, worker.model()));
          worker.storeUnchanged(new SuperEntity(0, before, all, true, SuperEntityWorker.NO_KEYS));
          worker.report(counters);
        });
  }

  private List<Mention> strangers(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> people.mention("s" + i, 9000 + i, 0)).toList();
  }

  private static Mention asCompany(Mention person) {
    return new Mention(
        person.id(), null, Mention.Type.COMPANY, person.name(), person.attrs(), null);
  }

  private long entitiesOfStrangers() {
    return InvariantChecker.of(resolver, corpus).entrySet().stream()
        .filter(assigned -> assigned.getKey().startsWith("s"))
        .map(Map.Entry::getValue)
        .distinct()
        .count();
  }

  private MentionInput send(List<Mention> mentions) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    return source(mentions);
  }
}
