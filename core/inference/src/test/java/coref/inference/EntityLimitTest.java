package coref.inference;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.InMemoryWorkers;
import coref.dataflow.KeyRange;
import coref.dataflow.plan.Pipeline;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.CounterNames;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.context.RefitDiskSpace;
import coref.inference.pass.PassSpec;
import coref.inference.pass.RefitAllowance;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.stages.admission.MentionInput;
import coref.model.mentions.Mention;
import coref.model.mentions.Mention.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EntityLimitTest {
  private static final Map<String, String> NUMBER = Map.of("identifier", "40417735");
  private static final Map<String, String> HOUSED =
      Map.of("identifier", "40417735", "address", "17 polwick Road");
  private static final Map<String, String> BORN =
      Map.of("birth_date", "1961-03-14", "email", "mo@dorsen.example");

  private static final RecoveryPass ISOLATED =
      new RecoveryPass(RecoveryAction.RESOLVE, KeyRange.ALL, null);

  private final Map<String, Mention> corpus = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anEntityThatIsAtItsLimitOfBytesAcceptsNoMoreMentions() {
    assertThat(entitiesOfOnePerson(InferenceSettings.STANDARD)).isOne();
    assertThat(entitiesOfOnePerson(InferenceSettings.STANDARD.withTaskBytes(2000)))
        .isBetween(2L, 15L);
  }

  /** A model that is given is never amended, so a limit would hold for good. */
  @Test
  void aBatchJobHasNoSuchLimitUnderAGivenModel() {
    InferenceSettings settings = InferenceSettings.STANDARD.withTaskBytes(2000);
    try (InMemoryResolver resolver = new InMemoryResolver(2, 1, settings, TestPopulation.MODEL)) {
      filingsOfOnePerson().forEach(filing -> resolver.resolve(send(filing)));
      assertThat(resolver.resolution().entities()).isOne();
    }
  }

  /** With {@code NOT_YET} the refit waits for room, and with {@code NONE} it is given up. */
  @ParameterizedTest
  @EnumSource(names = {"NOT_YET", "NONE"})
  void anEntityGoesOnGrowingWhileTheDisksHaveNoRoomForItsRefit(RefitDiskSpace room) {
    try (InMemoryResolver resolver = withOneFiler(() -> room)) {
      Set<Long> id = entitiesOf("-", resolver);
      for (int day = 1; day < 7; day++) {
        MentionInput filings = send(filings(day + "-", 400, "Quorra Zyxwell", NUMBER));
        resolver.advance(filings, false, (home, entity) -> Integer.MAX_VALUE);

        assertThat(entitiesOf("-", resolver)).isEqualTo(id);
      }
    }
  }

  /** It fills up in passes that no snapshot shows. */
  @Test
  void oneThatHasOverflowedComesTogetherOnceItsRefitIsGivenUp() {
    RefitDiskSpace[] room = {RefitDiskSpace.NOT_YET};
    try (InMemoryResolver resolver = withOneFiler(() -> room[0])) {
      Set<Long> id = entitiesOf("-", resolver);
      for (int day = 1; day < 7; day++) {
        resolver.advance(send(filings(day + "-", 400, "Quorra Zyxwell", NUMBER)), false);
      }
      assertThat(entitiesOf("-", resolver)).hasSizeGreaterThan(1);

      room[0] = RefitDiskSpace.NONE;
      resolver.resolve(send(List.of()));

      assertThat(entitiesOf("-", resolver)).isEqualTo(id);
    }
  }

  /** That refit's model was fitted while the entity was small, and no growth calls for another. */
  @ParameterizedTest
  @EnumSource(names = {"ENOUGH", "NOT_YET"})
  void oneThatOutgrowsItsRowWhileARefitRescoresIsWholeInTheEnd(RefitDiskSpace meanwhile) {
    RefitDiskSpace[] room = {RefitDiskSpace.ENOUGH};
    InferenceSettings settings = InferenceSettings.STANDARD.withSliceMentions(200);
    try (InMemoryResolver resolver = withOneFiler(() -> room[0], settings, 6000)) {
      Set<Long> id = entitiesOf("-", resolver);
      resolver.advance(send(List.of()), true);
      assertThat(resolver.resolution().refit().phase()).isEqualTo(RefitPhase.RESCORING);

      room[0] = meanwhile;
      for (int day = 1; day < 7; day++) {
        MentionInput filings = send(filings(day + "-", 400, "Quorra Zyxwell", NUMBER));
        resolver.advance(filings, false, (home, entity) -> Integer.MAX_VALUE);
      }
      assertThat(entitiesOf("-", resolver)).hasSizeGreaterThan(1);

      room[0] = RefitDiskSpace.ENOUGH;
      resolver.resolve(send(List.of()));

      assertThat(entitiesOf("-", resolver)).isEqualTo(id);
    }
  }

  private InMemoryResolver withOneFiler(Supplier<RefitDiskSpace> room) {
    return withOneFiler(room, InferenceSettings.STANDARD, 3000);
  }

  private InMemoryResolver withOneFiler(
      Supplier<RefitDiskSpace> room, InferenceSettings settings, int others) {
    InMemoryResolver resolver = new InMemoryResolver(2, 2, settings, null);
    resolver.limitRefits(new RefitAllowance(room, /* atOnce= */ false));
    resolver.limitTaskBytes(2 << 20);
    List<Mention> base =
        new ArrayList<>(new TestPopulation(1).mentions("m", others, others * 7 / 30));
    base.addAll(filings("0-", 100, "Quorra Zyxwell", NUMBER));
    resolver.advance(send(base), false);
    assertThat(resolver.model().hasProlificEntities()).isFalse();
    return resolver;
  }

  @Test
  void publishedEntitiesThatAreTooLargeToMoveMergeInSteps() {
    List<Mention> apart = new ArrayList<>(copies("a", "Maria Okafor", HOUSED));
    apart.addAll(copies("b", "Maria Lindqvist", BORN));
    List<Mention> links = links();
    assertThat(entitiesAfter(List.of(apart), InferenceSettings.STANDARD)).isEqualTo(2);
    assertThat(entitiesAfter(List.of(apart, links), InferenceSettings.STANDARD)).isOne();

    try (InMemoryResolver resolver =
        new InMemoryResolver(2, 1, InferenceSettings.STANDARD, TestPopulation.MODEL)) {
      resolver.limitTaskBytes(8 << 10);
      resolver.resolve(send(apart));
      resolver.advance(send(links), false);
      assertThat(resolver.resolution().entities()).isEqualTo(2);
      assertThat(resolver.resolution().settled()).isFalse();
      assertThat(resolver.resolve(send(List.of())).entities()).isOne();
      InvariantChecker.of(resolver, corpus);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RESOLVE", "SUSPECT", "QUARANTINE", "RETRY", "CONFIRM", "ABANDON_REFIT"})
  void aMergeInStepsGoesOnAfterAnEpochThatHasKeptFailing(RecoveryAction action) {
    try (InMemoryResolver resolver = beginMergeInSteps()) {
      RecoveryPass pass = new RecoveryPass(action, KeyRange.ALL, "killed");
      resolver.advance(
          PassSpec.of(send(List.of()), pass)
              .withRefitRequested(action == RecoveryAction.ABANDON_REFIT));

      assertThat(resolver.resolution().settled()).isFalse();
      assertThat(resolver.resolve(send(List.of())).entities()).isOne();
      InvariantChecker.of(resolver, corpus);
    }
  }

  @Test
  void aSearchThatFailsWithNoOtherWorkIsDropped() {
    try (InMemoryResolver resolver = beginMergeInSteps()) {
      RecoveryPass pass = new RecoveryPass(RecoveryAction.ABANDON_REFIT, KeyRange.NONE, "a bug");
      resolver.advance(PassSpec.of(send(List.of()), pass));

      assertThat(resolver.resolution().settled()).isTrue();
      assertThat(resolver.resolve(send(List.of())).entities()).isEqualTo(2);
    }
  }

  @Test
  void andTheRefitThatIsOwedForItEndsTheMerge() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 1, InferenceSettings.STANDARD, null)) {
      List<Mention> apart = new ArrayList<>(new TestPopulation(1).mentions("m", 300, 70));
      apart.addAll(copies("a", "Maria Okafor", HOUSED));
      apart.addAll(copies("b", "Maria Lindqvist", BORN));
      resolver.resolve(send(apart));
      resolver.limitTaskBytes(8 << 10);
      resolver.advance(send(links()), false);
      RecoveryPass pass = new RecoveryPass(RecoveryAction.ABANDON_REFIT, KeyRange.NONE, "killed");
      resolver.advance(PassSpec.of(send(List.of()), pass));
      assertThat(resolver.resolve(send(List.of())).model().refitGivenUp()).isNotNull();
      assertThat(entitiesOf("a", resolver)).isNotEqualTo(entitiesOf("b", resolver));

      resolver.advance(send(List.of()), true);

      assertThat(resolver.resolve(send(List.of())).model().refitGivenUp()).isNull();
      assertThat(entitiesOf("a", resolver)).hasSize(1).isEqualTo(entitiesOf("b", resolver));
    }
  }

  private InMemoryResolver beginMergeInSteps() {
    InMemoryResolver resolver =
        new InMemoryResolver(2, 1, InferenceSettings.STANDARD, TestPopulation.MODEL);
    resolver.limitTaskBytes(8 << 10);
    List<Mention> apart = new ArrayList<>(copies("a", "Maria Okafor", HOUSED));
    apart.addAll(copies("b", "Maria Lindqvist", BORN));
    resolver.resolve(send(apart));
    resolver.advance(send(links()), false);
    return resolver;
  }

  @Test
  void aRowThatGrowsInAnIsolatedPassBringsOnItsRefit() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 1, InferenceSettings.STANDARD, null)) {
      resolver.resolve(send(new TestPopulation(1).mentions("m", 300, 70)));
      String first = resolver.model().version();
      resolver.intercept(
          stage -> stage.then((shard, exchange, sums) -> sums.add(CounterNames.OUTGROWN, 1)));
      resolver.advance(PassSpec.of(send(new TestPopulation(1).mentions("n", 30, 70)), ISOLATED));
      resolver.intercept(stage -> stage);

      resolver.resolve(send(List.of()));

      assertThat(resolver.model().version()).isNotEqualTo(first);
    }
  }

  @Test
  void aLoadInIsolatedPassesEndsInItsRefit() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 1, InferenceSettings.STANDARD, null)) {
      resolver.advance(PassSpec.of(send(new TestPopulation(1).mentions("m", 300, 70)), ISOLATED));
      resolver.advance(PassSpec.of(send(new TestPopulation(1).mentions("n", 280, 70)), ISOLATED));

      assertThat(resolver.resolve(send(List.of())).model().corpusSize()).isEqualTo(580);
    }
  }

  @Test
  void aMergeInStepsIsUndoneIfItsEvidenceIsErasedMeanwhile() {
    List<Mention> apart = new ArrayList<>(copies("b0", "Maria Lindqvist", BORN));
    IntStream.range(0, 5).forEach(i -> apart.addAll(copies("a" + i, "Maria Okafor", HOUSED)));
    List<Mention> links = links();
    try (InMemoryResolver resolver =
        new InMemoryResolver(2, 1, InferenceSettings.STANDARD, TestPopulation.MODEL)) {
      resolver.resolve(send(apart));
      resolver.limitTaskBytes(8 << 10);
      resolver.advance(send(links), false);

      links.forEach(link -> corpus.remove(link.id()));
      resolver.resolve(
          TestPopulation.source(links.stream().map(link -> Mention.tombstone(link.id())).toList()));

      assertThat(resolver.totals().get(CounterNames.TRANSFERRED)).isPositive();
      assertThat(entitiesOf("b", resolver)).hasSize(1).isNotEqualTo(entitiesOf("a", resolver));
      assertThat(resolver.resolution().entities()).isEqualTo(2);
    }
  }

  @Test
  void aRowThatShrinksAndGrowsAgainWithoutNewMentionsCallsForNoFurtherRefit() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 1, InferenceSettings.STANDARD, null)) {
      resolver.resolve(send(new TestPopulation(1).mentions("m", 300, 70)));
      String first = resolver.model().version();
      resolver.intercept(
          stage -> stage.then((shard, exchange, sums) -> sums.add(CounterNames.OUTGROWN, 1)));

      resolver.advance(send(new TestPopulation(1).mentions("n", 30, 70)), false);
      for (int i = 0; i < 10 && !resolver.resolution().settled(); i++) {
        resolver.advance();
      }

      assertThat(resolver.model().version()).isNotEqualTo(first);
      assertThat(resolver.resolution().settled()).isTrue();
    }
  }

  @Test
  void anEntityWhoseFilingsListEverNewValuesGoesOnGrowing() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.limitTaskBytes(2 << 20);
      resolver.resolve(send(new TestPopulation(1).mentions("m", 3000, 700)));
      for (int day = 0; day < 8; day++) {
        resolver.resolve(send(filings(day + "-", 250, "Quorra Zyxwell", NUMBER)));
      }
      assertThat(entitiesOf("-", resolver)).hasSize(1);
    }
  }

  /** Her namesake has another birth date, and so keeps all of her evidence. */
  @ParameterizedTest
  @ValueSource(strings = {"associates", "address", "former_names"})
  void soDoesAPersonWithoutAnIdentifier(String everNew) {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.limitTaskBytes(1 << 20);
      resolver.resolve(send(new TestPopulation(1).mentions("m", 3000, 700)));
      boolean list = everNew.equals("associates");
      for (int day = 0; day < (list ? 4 : 24); day++) {
        List<Mention> filings = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
          Map<String, String> attrs = new HashMap<>(BORN);
          attrs.put("city", "quorrafield");
          attrs.put(everNew, list ? words(30, "; ") : words(3, " "));
          filings.add(new Mention(day + "-" + i, null, Type.PERSON, "Quorra Zyxwell", attrs, null));
        }
        resolver.resolve(send(filings));
      }
      assertThat(entitiesOf("-", resolver)).hasSize(1);
      Map<String, String> other = Map.of("birth_date", "1988-01-02", "associates", "Ann; Bob");
      Mention namesake = new Mention("n", null, Type.PERSON, "Quorra Zyxwell", other, null);
      assertThat(resolver.model().summarize(namesake).omittedBytes()).isZero();
    }
  }

  @Test
  void everNewOtherNamesDoNotCostAProlificEntityItsMainName() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.limitTaskBytes(1 << 20);
      resolver.resolve(send(new TestPopulation(1).mentions("m", 3000, 700)));
      for (int day = 0; day < 4; day++) {
        List<Mention> filings = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
          Map<String, String> attrs = new HashMap<>(HOUSED);
          attrs.put("associates", words(15, "; "));
          if (i % 2 == 0) {
            attrs.put("former_names", words(3, " "));
          }
          filings.add(new Mention(day + "-" + i, null, Type.PERSON, "Quorra Zyxwell", attrs, null));
        }
        resolver.resolve(send(filings));
      }
      assertThat(resolver.model().hasProlificEntities()).isTrue();
      Map<String, String> address = Map.of("address", HOUSED.get("address"));
      Mention letter = new Mention("letter-", null, Type.PERSON, "Quorra Zyxwell", address, null);
      resolver.resolve(send(List.of(letter)));
      assertThat(entitiesOf("-", resolver)).hasSize(1);
    }
  }

  @Test
  void norDoEverNewFormsOfItsMainName() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.limitTaskBytes(1 << 20);
      resolver.resolve(
          send(
              new TestPopulation(1)
                  .mentions("m", 3000, 700).stream()
                      .map(m -> new Mention(m.id(), null, Type.COMPANY, m.name(), m.attrs(), null))
                      .toList()));
      for (int day = 0; day < 4; day++) {
        List<Mention> filings = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
          Map<String, String> attrs = new HashMap<>(HOUSED);
          attrs.put("associates", words(15, "; "));
          String branch = i % 2 == 0 ? " " + words(2, " ").replaceAll("\\d", "k") : "";
          String name = "Quorra Zyxwell" + branch;
          filings.add(new Mention(day + "-" + i, null, Type.COMPANY, name, attrs, null));
        }
        resolver.resolve(send(filings));
      }
      assertThat(resolver.model().hasProlificEntities()).isTrue();
      assertThat(entitiesOf("-", resolver)).hasSize(1);
      Map<String, String> address = Map.of("address", HOUSED.get("address"));
      resolver.resolve(
          send(
              List.of(
                  new Mention("letter-", null, Type.COMPANY, "Quorra Zyxwell", address, null))));
      assertThat(entitiesOf("-", resolver)).hasSize(1);
    }
  }

  @Test
  void aPersonIsOneEntityThoughEachFilingDeclaresAnotherName() {
    assertThat(entitiesAfter(List.of(withEverNewAliases()), InferenceSettings.STANDARD)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 150})
  void herFilingsUnderAFormerNameJoinThose(int former) {
    List<Mention> filings = withEverNewAliases();
    for (int i = 0; i < former; i++) {
      filings.add(new Mention("old" + i, null, Type.PERSON, "Maria Lindqvist", HOUSED, null));
    }
    assertThat(entitiesAfter(List.of(filings), InferenceSettings.STANDARD)).isOne();
  }

  private List<Mention> withEverNewAliases() {
    List<Mention> filings = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      Map<String, String> attrs = new HashMap<>(HOUSED);
      attrs.put("alias", words(2, " "));
      filings.add(new Mention("f" + i, null, Type.PERSON, "Maria Okafor", attrs, null));
    }
    return filings;
  }

  private String words(int count, String between) {
    return random.longs(count).mapToObj(Long::toHexString).collect(joining(between));
  }

  /** Their rows are small, but the query index has all their values. */
  @Test
  void prolificEntitiesMergeInStepsAndTheLargerKeepsItsId() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.limitTaskBytes(2 << 20);
      resolver.resolve(send(new TestPopulation(1).mentions("m", 3000, 700)));
      Map<String, String> born = Map.of("birth_date", "1961-03-14", "identifier", "X7");
      resolver.resolve(send(filings("large-", 900, "Quorra Zyxwell", NUMBER)));
      resolver.resolve(send(filings("small-", 600, "Quorra Vantrix", born)));
      Set<Long> larger = entitiesOf("large-", resolver);
      assertThat(resolver.model().hasProlificEntities()).isTrue();
      assertThat(entitiesOf("-", resolver)).hasSize(2);

      List<Mention> corrected = new ArrayList<>();
      for (Mention old : filings("small-", 600, "Quorra Vantrix", NUMBER)) {
        corrected.add(
            new Mention(old.id(), null, old.type(), old.name(), old.attrs(), null, 1, Map.of()));
      }
      resolver.resolve(send(corrected));

      assertThat(entitiesOf("-", resolver)).isEqualTo(larger);
      assertThat(resolver.totals().get(CounterNames.TRANSFERRED)).isGreaterThan(400);
    }
  }

  private List<Mention> filings(String prefix, int count, String name, Map<String, String> own) {
    List<Mention> filings = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Map<String, String> attrs = new HashMap<>(own);
      attrs.put("associates", random.longs(30).mapToObj(Long::toHexString).collect(joining("; ")));
      filings.add(new Mention(prefix + i, null, Type.PERSON, name, attrs, null));
    }
    return filings;
  }

  /** Of the mentions whose ids have this in them. */
  private Set<Long> entitiesOf(String part, InMemoryResolver resolver) {
    Map<String, Long> entityOf = InvariantChecker.of(resolver, corpus);
    entityOf.keySet().removeIf(id -> !id.contains(part));
    return Set.copyOf(entityOf.values());
  }

  private MentionInput send(List<Mention> mentions) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    return TestPopulation.source(mentions);
  }

  private static List<Mention> links() {
    Map<String, String> both = new HashMap<>(HOUSED);
    both.putAll(BORN);
    List<Mention> links = new ArrayList<>(copies("c", "Maria Okafor", both));
    links.addAll(copies("d", "Maria Lindqvist", both));
    return links;
  }

  private static List<Mention> copies(String prefix, String name, Map<String, String> attrs) {
    return IntStream.range(0, 8)
        .mapToObj(i -> new Mention(prefix + i, null, Type.PERSON, name, attrs, null))
        .toList();
  }

  private static long entitiesOfOnePerson(InferenceSettings settings) {
    return entitiesAfter(filingsOfOnePerson(), settings);
  }

  /** One for each epoch. */
  private static List<List<Mention>> filingsOfOnePerson() {
    Mention model = new TestPopulation(1).mention("m", 0, 0);
    return IntStream.range(0, 30)
        .mapToObj(i -> new Mention("m" + i, null, model.type(), model.name(), model.attrs(), null))
        .map(List::of)
        .toList();
  }

  private static long entitiesAfter(List<List<Mention>> epochs, InferenceSettings settings) {
    EpochResolver resolver =
        new EpochResolver(new InMemoryModelStore(), settings, TestPopulation.MODEL);
    ResolutionState resolution = ResolutionState.EMPTY;
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      for (List<Mention> mentions : epochs) {
        Pipeline pipeline = new Pipeline(workers);
        resolution =
            resolver
                .runEpoch(pipeline, resolution, PassSpec.of(TestPopulation.source(mentions)))
                .resolution();
        pipeline.await();
        workers.endEpoch();
      }
    }
    return resolution.entities();
  }
}
