package coref.inference;

import static coref.inference.TestPopulation.MODEL;
import static coref.model.Decision.Kind.DIFFERENT;
import static coref.model.Decision.Kind.SAME;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.RowReader;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.context.InferenceSettings.PlacementStrategy;
import coref.inference.sampler.SamplerSettings;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionState.Status;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.ids.SettleIds;
import coref.model.Decision;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class DecisionsTest {
  private static final Map<String, String> MARIA =
      Map.of("identifier", "40417735", "birth_date", "1961-03-14");

  private final long seed = TestPopulation.seed();
  private final TestPopulation people = new TestPopulation(seed);
  private final Random random = new Random(seed);
  private final Map<String, Mention> corpus = new HashMap<>();
  private final Set<Decision> standing = new LinkedHashSet<>();
  private final List<Mention> mentions = new ArrayList<>();
  private final Set<String> erased = new HashSet<>();
  private final List<DecisionEvent> rulings = new ArrayList<>();
  private InMemoryResolver resolver = new InMemoryResolver(4, 2, InferenceSettings.STANDARD, MODEL);
  private Map<String, Long> entityOf;
  private long tickets;

  /** Null unless the ids are settled, as a service does and `resolve` does not. */
  private SettleIds.PublishedSizes published;

  @AfterEach
  void close() {
    resolver.close();
  }

  @Test
  void everyEpochObeysARandomHistoryExactlyThroughRevisionsAndASlicedRefit() {
    resolver.close();
    // Two rounds an epoch leave work to carry over, and small slices make a refit last.
    InferenceSettings settings =
        new InferenceSettings(seed, SamplerSettings.STANDARD, PlacementStrategy.EDGES, 2, 700, 0);
    resolver = new InMemoryResolver(5, 2, settings, null);
    mentions.addAll(people.mentions("m", 10_500, 2500));
    Set<Long> ids = new HashSet<>(epoch(false).values());
    Set<RefitPhase> phases = new HashSet<>();
    for (int day = 0; day < 10; day++) {
      for (int i = 0; i < 40; i++) {
        ruleAtRandom();
      }
      for (int i = 0; i < 10; i++) {
        reviseAtRandom();
      }
      if (day != 2) { // The pause lets the fit end.
        mentions.addAll(people.mentions("day" + day + "-", 100, 2500));
      }
      Collections.shuffle(rulings, random);
      ids.addAll(epoch(day == 1).values());
      ids.forEach(id -> InvariantChecker.assertReserved(id, resolver));
      ResolutionState.RefitProgress refit = resolver.resolution().refit();
      phases.add(refit == null ? null : refit.phase());
    }
    assertThat(phases).contains(RefitPhase.RESCORING, RefitPhase.REVIEWING);
  }

  @Test
  void erasuresLeaveEveryEpochExactThroughDecisionsRevisionsAndASlicedRefit() {
    resolver.close();
    InferenceSettings settings =
        new InferenceSettings(seed, SamplerSettings.STANDARD, PlacementStrategy.EDGES, 2, 700, 0);
    resolver = new InMemoryResolver(5, 2, settings, null);
    mentions.addAll(people.mentions("m", 10_200, 2500));
    add("g", 300, "Maria Okafor", MARIA);
    epoch(false);
    Set<RefitPhase> phases = new HashSet<>();
    for (int day = 0; day < 7; day++) {
      IntStream.range(0, 40).forEach(i -> ruleAtRandom());
      IntStream.range(0, 10).forEach(i -> reviseAtRandom());
      if (day != 1) { // The pause lets the fit end.
        mentions.addAll(people.mentions("day" + day + "-", 100, 2500));
        erase("day" + day + "-7");
      }
      for (int i = 0; i < 5; i++) {
        erase("m" + random.nextInt(120));
        erase("m" + random.nextInt(10_200));
        erase("g" + random.nextInt(300));
      }
      epoch(day == 0);
      ResolutionState.RefitProgress refit = resolver.resolution().refit();
      phases.add(refit == null ? null : refit.phase());
      DecisionStore store = new DecisionStore(resolver.shardFor(DecisionStore.FIRST_KEY).rows());
      assertThat(erased)
          .flatMap(id -> Arrays.stream(store.keysOn(id)).mapToObj(store::state).toList())
          .isEmpty();
    }
    assertThat(phases).contains(RefitPhase.RESCORING, RefitPhase.REVIEWING);
  }

  @Test
  void anEntityComesApartWhenTheMentionThatHeldItTogetherIsErased() {
    add("a", 1, "Maria Okafor", MARIA);
    add("b", 1, "Wei Dorsen", Map.of());
    add("link", 1, "Maria Okafor", MARIA);
    epoch(false);
    make(SAME, "a0", "link0");
    make(SAME, "link0", "b0");
    assertThat(new HashSet<>(epoch(false).values())).hasSize(1);

    erase("link0");

    assertThat(new HashSet<>(epoch(false).values())).hasSize(2);
  }

  @Test
  void aSameThatWasOverruledByWayOfAnErasedMentionComesIntoForce() {
    List.of("a", "b", "c", "m").forEach(id -> add(id, 1, "Person " + id.repeat(5), Map.of()));
    epoch(false);
    make(SAME, "a0", "m0");
    make(SAME, "m0", "b0");
    make(DIFFERENT, "m0", "c0");
    Decision overruled = make(SAME, "a0", "c0");
    epoch(false);
    assertThat(verdictOn(overruled).inForce()).isFalse();

    erase("m0");
    epoch(false);

    assertThat(verdictOn(overruled).status()).isEqualTo(Status.HELD);
  }

  @Test
  void aDecisionThatArrivesAfterItsRevocationLeavesNoNoteOnAnErasedMention() {
    add("g", 3, "Maria Okafor", MARIA);
    epoch(false);
    erase("g0");
    epoch(false);
    Decision decision = new Decision(SAME, "g0", "g1");
    var late = new DecisionEvent.Attribution(++tickets, 0, "", "She lives in Hiddenham");
    revoke(decision);
    epoch(false);

    rulings.add(new DecisionEvent(decision, false, late));
    epoch(false);

    DecisionStore store = new DecisionStore(resolver.shardFor(DecisionStore.FIRST_KEY).rows());
    assertThat(store.keysOn("g0")).isEmpty();
  }

  @Test
  void erasingAFewMentionsStartsNoRefit() {
    mentions.addAll(people.mentions("m", 500, 100));
    resolver.close();
    resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null);
    epoch(false);

    erase("m3");

    assertThat(advance(false).refit()).isNull();
  }

  /** The ruling was still in the log when a salvage gave up its mentions. */
  @Test
  void aRulingOnAMentionThatWasLostIsRevoked() {
    add("g", 3, "Maria Okafor", MARIA);
    epoch(false);
    List<Decision> orphans =
        List.of(make(SAME, "g0", "lost"), make(DIFFERENT, "g1", "lost"), make(SAME, "lost", "too"));
    standing.clear();
    epoch(false);
    assertThat(orphans).allMatch(decision -> verdictOn(decision).status() == Status.REVOKED);
  }

  @Test
  void aNewMentionThatIsRuledOutOfAnOldEntityDoesNotTakeItsId() {
    List<Mention> old =
        IntStream.range(0, 20)
            .mapToObj(i -> new TestPopulation(i).mention("old" + i, i, 0))
            .toList();
    mentions.addAll(old);
    Map<String, Long> before = epoch(false);

    for (Mention mention : old) {
      add("new-" + mention.id(), 1, mention.name(), mention.attrs());
      make(DIFFERENT, mention.id(), "new-" + mention.id() + 0);
    }
    assertThat(epoch(false)).containsAllEntriesOf(before);
  }

  @Test
  void anEntityOfTwoPeopleIsTheOneSuspect() {
    add("g", 21, "Maria Okafor", MARIA);
    add("w", 20, "Wei Dorsen", Map.of("identifier", "77120394", "birth_date", "1990-11-02"));
    add("h", 300, "Tomas Lindqvist", Map.of("identifier", "58203716"));
    epoch(false);
    assertThat(resolver.suspectedFalseMerges(20)).isEmpty();

    // A chain of decisions forces the two people together.
    for (int i = 0; i < 20; i++) {
      make(SAME, "g" + i, "w" + i);
      make(SAME, "w" + i, "g" + (i + 1));
    }
    epoch(false);
    assertThat(resolver.suspectedFalseMerges(20))
        .singleElement()
        .satisfies(
            suspect -> {
              assertThat(suspect.entity()).isEqualTo(entityOf.get("g0"));
              assertThat(suspect.names()).containsExactly("Maria Okafor", "Wei Dorsen");
            });
  }

  @Test
  void aSealedMentionLeavesItsGiantForAStrangerAndComesBackWhenThatIsRevoked() {
    add("g", 300, "Maria Okafor", MARIA);
    add("s", 1, "Wei Dorsen", Map.of());
    long giant = epoch(false).get("g0");
    long key = ShardLookup.keyOf("g7");
    assertThat(resolver.shardFor(key).assignment(key).page()).isNotEqualTo(EntityIds.NONE);
    long score = resolver.resolution().score();

    List<Decision> both = List.of(make(SAME, "g7", "s0"), make(DIFFERENT, "g7", "g8"));
    epoch(false);
    assertThat(entityOf.get("g7")).isEqualTo(entityOf.get("s0")).isNotEqualTo(giant);
    assertThat(entityOf.values()).filteredOn(entity -> entity == giant).hasSize(299);

    both.forEach(this::revoke);
    epoch(false);
    assertThat(entityOf.get("g7")).isEqualTo(giant).isNotEqualTo(entityOf.get("s0"));
    assertThat(resolver.resolution().score()).isEqualTo(score);
  }

  @Test
  void entitiesTooLargeToSampleLoseOnlyMentionsThatTheDecisionsName() {
    resolver.limitTaskBytes(16 << 10);
    add("a", 10, "Maria Okafor", Map.of("birth_date", "1961-03-14", "address", "17 polwick Road"));
    add("b", 9, "Maria Okafor", Map.of("birth_date", "1961-03-14", "address", "80 dorsen Road"));
    add("w", 19, "Wei Dorsen", Map.of("identifier", "77120394", "birth_date", "1990-11-02"));
    add("s", 1, "Tomas Lindqvist", Map.of());
    Map<String, Long> before = new HashMap<>(epoch(false));
    assertThat(new HashSet<>(before.values())).hasSize(3);

    make(SAME, "w2", "w3");
    make(SAME, "a4", "w4");
    before.keySet().removeAll(List.of("a4", "w4"));
    assertThat(epoch(false)).containsAllEntriesOf(before);

    make(DIFFERENT, "a1", "b1");
    make(SAME, "w5", "s0");
    before.keySet().removeAll(List.of("a1", "b1", "w5", "s0"));
    assertThat(epoch(false)).containsAllEntriesOf(before);
    assertThat(List.of(entityOf.get("a1"), entityOf.get("b1"))).contains(before.get("a0"));
  }

  @Test
  void anEntityThatIsTooLargeToMoveMergesThoughItHasOnlyDecidedMentionsAndTwoCandidates() {
    resolver.close();
    // Large entities would use up all rounds, however many.
    InferenceSettings settings =
        new InferenceSettings(1, SamplerSettings.STANDARD, PlacementStrategy.EDGES, 2, 700, 0);
    resolver = new InMemoryResolver(4, 2, settings, MODEL);
    add("a", 4, "Maria Okafor", MARIA);
    add("t", 6, "Wei Dorsen", Map.of());
    add("u", 6, "Tomas Lindqvist", Map.of());
    epoch(false);
    IntStream.range(1, 4).forEach(i -> make(SAME, "a0", "a" + i));
    IntStream.range(1, 6).forEach(i -> make(SAME, "t0", "t" + i));
    IntStream.range(1, 6).forEach(i -> make(SAME, "u0", "u" + i));
    make(DIFFERENT, "t0", "u0");
    advance(false);

    resolver.limitTaskBytes(8 << 10);
    for (String id : corpus.keySet()) {
      if (!id.startsWith("a")) {
        mentions.add(
            new Mention(id, null, Mention.Type.PERSON, "Maria Okafor", MARIA, null, 1, Map.of()));
      }
    }
    IntStream.range(0, 5).forEach(i -> advance(false));

    assertThat(resolver.resolution().settled()).isTrue();
    assertThat(resolver.resolution().entities()).as("t and u are different").isEqualTo(2);
  }

  @Test
  void twoMentionsThatAreDifferentEachTakeTheirOwnKin() {
    add("a", 6, "Maria Okafor", Map.of("birth_date", "1961-03-14", "address", "17 polwick Road"));
    add("b", 5, "Maria Okafor", Map.of("birth_date", "1961-03-14", "address", "80 dorsen Road"));
    assertThat(new HashSet<>(epoch(false).values())).hasSize(1);
    long entity = entityOf.get("a0");

    make(DIFFERENT, "a1", "b1");
    epoch(false).forEach((id, found) -> assertThat(found == entity).isEqualTo(id.startsWith("a")));
    assertThat(resolver.resolution().entities()).isEqualTo(2);
  }

  /** The feed of changes comes too late for that: later rounds and passes draw new ids. */
  @Test
  void anErasedEntitysIdIsBarredByTheRoundThatRetiresIt() {
    add("s", 1, "Wei Dorsen", Map.of());
    long alone = epoch(false).get("s0");

    erase("s0");
    epoch(false);

    assertThat(resolver.shardFor(alone).successor(alone)).isEqualTo(alone);
  }

  @Test
  void aNamesakeWhoComesInTheEpochOfAnErasureDoesNotGetTheErasedEntitysId() {
    add("old", 2, "Maria Okafor", MARIA);
    long id = epoch(false).get("old0");
    published = (home, entity) -> entity == id ? 2 : 0;

    erase("old0");
    erase("old1");
    add("new", 1, "Maria Okafor", MARIA);

    assertThat(epoch(false).get("new0")).isNotEqualTo(id);
  }

  @Test
  void anEntityThatIsMergedAwayAndPartsAgainInOneEpochKeepsItsId() {
    add("a", 6, "Maria Okafor", MARIA);
    add("s", 1, "Maria Okafor", Map.of("birth_date", "1990-07-21"));
    long alone = epoch(false).get("s0");
    long large = entityOf.get("a0");
    assertThat(large).isNotEqualTo(alone);
    published = (home, entity) -> entity == alone ? 1 : entity == large ? 6 : 0;

    // The search merges it for its revision, and the decision then takes it out again.
    mentions.add(
        new Mention("s0", null, Mention.Type.PERSON, "Maria Okafor", MARIA, null, 1, Map.of()));
    IntStream.range(0, 6).forEach(i -> make(DIFFERENT, "s0", "a" + i));
    assertThat(epoch(false).get("s0")).isEqualTo(alone);
    assertThat(resolver.shardFor(alone).successor(alone)).isEqualTo(EntityIds.NONE);
  }

  /** Decisions and revisions take entities apart, and later rounds put many together again. */
  @Test
  void anEntityThatEndsAnEpochWithTheSameMentionsKeepsItsId() {
    mentions.addAll(people.mentions("m", 300, 40));
    Map<Set<String>, Long> before = idsByMembers(epoch(false));
    for (int epoch = 0; epoch < Integer.getInteger("epochs", 100); epoch++) {
      while (standing.size() > 30) {
        revoke(standing.iterator().next());
      }
      IntStream.range(0, 20).forEach(i -> ruleAtRandom());
      Map<String, Mention> bodies = new HashMap<>(corpus);
      IntStream.range(0, 6).forEach(i -> reviseAtRandom());
      // An entity loses its id if half of its mentions are corrected to another party.
      before
          .keySet()
          .removeIf(
              members ->
                  2 * members.stream().filter(id -> isCorrected(bodies.get(id))).count()
                      >= members.size());
      mentions.addAll(people.mentions("n" + epoch + "-", epoch < 20 ? 5 : 0, 40));
      Map<Long, Long> sizes = new HashMap<>();
      entityOf.values().forEach(entity -> sizes.merge(entity, 1L, Long::sum));
      published = (home, entity) -> sizes.getOrDefault(entity, 0L);
      Map<Set<String>, Long> after = idsByMembers(epoch(false));
      before.keySet().retainAll(after.keySet());
      assertThat(after).containsAllEntriesOf(before);
      before = after;
    }
  }

  private boolean isCorrected(Mention old) {
    return PartyComparison.isReplacement(old, corpus.get(old.id()));
  }

  private static Map<Set<String>, Long> idsByMembers(Map<String, Long> entityOf) {
    Map<Long, Set<String>> members = new HashMap<>();
    entityOf.forEach((id, entity) -> members.computeIfAbsent(entity, e -> new HashSet<>()).add(id));
    Map<Set<String>, Long> ids = new HashMap<>();
    members.forEach((entity, all) -> ids.put(all, entity));
    return ids;
  }

  @Test
  void aChainThatADifferentCutsIsReportedWholeUntilEitherIsRevoked() {
    add("m", 4, "Maria Okafor", MARIA);
    epoch(false);
    List<Decision> chain =
        List.of(make(SAME, "m0", "m1"), make(SAME, "m2", "m3"), make(SAME, "m1", "m2"));
    epoch(false);
    Decision fence = make(DIFFERENT, "m3", "m0");
    epoch(false);
    assertThat(verdictOn(fence).contradicts()).containsExactlyInAnyOrderElementsOf(chain);
    assertThat(chain).map(link -> verdictOn(link).contradicts()).containsOnly(List.of(fence));
    assertThat(chain).map(link -> verdictOn(link).inForce()).containsExactly(true, true, false);

    revoke(chain.get(0));
    epoch(false);
    assertThat(resolver.resolution().contradicted()).isZero();
  }

  @Test
  void aChainCountsNoDecisionThatAnErasureHasDeleted() {
    add("m", 10_005, "Maria Okafor", MARIA);
    advance(false);
    make(SAME, "m0", "m1");
    for (int i = 4; i < 10_004; i++) {
      make(DIFFERENT, "m0", "m" + i);
      make(DIFFERENT, "m1", "m" + i);
    }
    advance(false);
    make(SAME, "m1", "m2");
    advance(false);
    assertThat(List.of("m0", "m1", "m2")).allMatch(this::isChainFull);

    erase("m4");
    advance(false);
    assertThat(List.of("m0", "m1", "m2")).allMatch(this::isChainFull);
    erase("m5");
    advance(false);
    assertThat(List.of("m0", "m1", "m2")).noneMatch(this::isChainFull);
  }

  private static boolean isOverLimit(Decision decision, RowReader store) {
    return ChainSize.isOverLimit(
        decision.kind(),
        ChainSize.of(decision.first(), store),
        ChainSize.of(decision.second(), store));
  }

  private boolean isChainFull(String mention) {
    RowReader store = resolver.shardFor(DecisionStore.FIRST_KEY).rows();
    return isOverLimit(new Decision(SAME, mention, "m3"), store);
  }

  @Test
  void everyDecisionStandsHoweverLongItsChainAndHoweverManyComeAtOnce() {
    add("m", 30_010, "Maria Okafor", MARIA);
    advance(false);
    for (int i = 0; i < 10_001; i++) {
      make(SAME, "m" + i, "m" + (i + 1));
    }
    for (int i = 10_002; i < 30_008; i += 2) {
      make(DIFFERENT, "m" + i, "m" + (i + 1));
    }
    assertThat(advance(false).decisions()).isEqualTo(standing.size());
    Map<String, Long> found = new HashMap<>();
    resolver.forEachAssignment(found::put);
    assertThat(standing)
        .allMatch(
            one -> found.get(one.first()).equals(found.get(one.second())) == (one.kind() == SAME));

    RowReader store = resolver.shardFor(DecisionStore.FIRST_KEY).rows();
    Decision further = new Decision(SAME, "m5", "m30009");
    assertThat(isOverLimit(further, store)).isTrue();
    assertThat(isOverLimit(new Decision(SAME, "m10002", "m30009"), store)).isFalse();
    revoke(new Decision(SAME, "m0", "m1"));
    advance(false);
    assertThat(isOverLimit(further, resolver.shardFor(DecisionStore.FIRST_KEY).rows())).isFalse();
  }

  /** With so little memory, a few mentions are a long chain and fill a step. */
  @ParameterizedTest
  @ValueSource(ints = {32 << 10, 96 << 10})
  void everyEpochObeysARandomHistoryWhoseChainsAreRegroupedInSteps(int taskBytes) {
    mentions.addAll(people.mentions("m", 120, 15));
    AtomicInteger steps = new AtomicInteger();
    resolver.observe(
        stage ->
            assertThat(steps.addAndGet(stage.name().contains("Extract") ? 1 : 0)).isLessThan(200));
    for (int epoch = 0; epoch < Integer.getInteger("epochs", 60); epoch++) {
      // A pass takes few decisions with so little memory.
      boolean many = epoch % 6 == 0;
      resolver.limitTaskBytes(many ? 1 << 30 : taskBytes);
      while (many && standing.size() > 120) {
        revoke(new ArrayList<>(standing).get(random.nextInt(standing.size())));
      }
      IntStream.range(0, many ? 80 : 2).forEach(i -> ruleAtRandom());
      IntStream.range(0, epoch == 0 ? 0 : random.nextInt(12)).forEach(i -> reviseAtRandom());
      erase("m" + random.nextInt(1000));
      steps.set(0);
      epoch(false);
    }
  }

  @Test
  void aDecisionOnALongChainTakesOutOnlyTheMentionsThatItChanges() {
    add("m", 200, "Maria Okafor", MARIA);
    add("s", 1, "Wei Dorsen", Map.of());
    IntStream.range(1, 200).forEach(i -> make(SAME, "m" + (i - 1), "m" + i));
    Map<String, Long> before = epoch(false);
    resolver.limitTaskBytes(64 << 10);
    AtomicInteger extracted = new AtomicInteger();
    resolver.observe(stage -> extracted.addAndGet(stage.name().contains("Extract") ? 1 : 0));

    make(SAME, "m7", "s0");
    assertThat(epoch(false).values()).containsOnly(before.get("m0"));
    assertThat(extracted).as("steps").hasValue(1);

    // The halves are parted in steps, and the evidence then joins them again.
    revoke(new Decision(SAME, "m99", "m100"));
    assertThat(epoch(false).values()).containsOnly(before.get("m0"));
    assertThat(extracted).as("steps").hasValueGreaterThan(3);
  }

  @Test
  void twoLongChainsMergeAgainOnceTheirDifferentIsRevoked() {
    add("m", 300, "Maria Okafor", MARIA);
    IntStream.range(1, 300).filter(i -> i != 150).forEach(i -> make(SAME, "m" + (i - 1), "m" + i));
    Decision different = make(DIFFERENT, "m0", "m299");
    assertThat(Set.copyOf(epoch(false).values())).hasSize(2);
    resolver.limitTaskBytes(64 << 10);

    revoke(different);
    for (int i = 0; i < 20 && !advance(false).settled(); i++) {
      epoch(false);
    }
    assertThat(Set.copyOf(epoch(false).values())).hasSize(1);
  }

  @Test
  void aMentionThatWaitsForALaterBatchIsRecheckedThoughItsPartnerIsErased() {
    int pairs = 5_200;
    IntStream.range(0, pairs).forEach(i -> add("p" + i + "-", 2, "Person " + i, Map.of()));
    add("x", 1, "Wei Dorsen", Map.of());
    IntStream.range(0, pairs).forEach(i -> make(SAME, "p" + i + "-0", "p" + i + "-1"));
    IntStream.range(0, pairs).forEach(i -> make(DIFFERENT, "p" + i + "-0", "x0"));
    advance(false);

    for (int i = 0; i < pairs; i++) {
      String id = "p" + i + "-0";
      mentions.add(
          new Mention(id, null, Mention.Type.PERSON, "Other " + i, Map.of(), null, 1, Map.of()));
    }
    erase("x0");
    assertThat(advance(false).decisions()).isEqualTo(pairs);
    InvariantChecker.of(resolver, corpus, standing);
  }

  @Test
  void aDecisionDependsOnItsEventsTicketsAloneAndKeepsEveryNote() {
    add("m", 40, "Maria Okafor", MARIA);
    epoch(false);
    List<Decision> all = new ArrayList<>();
    List<DecisionEvent> events = new ArrayList<>();
    for (int i = 0; i < 40; i += 2) {
      Decision decision = new Decision(DIFFERENT, "m" + i, "m" + (i + 1));
      all.add(0, decision);
      for (String note : List.of("first", "second", "", "anew", "first")) {
        var signed = new DecisionEvent.Attribution(++tickets, 0, "ana", note);
        events.add(new DecisionEvent(decision, note.isEmpty(), signed));
      }
    }
    Collections.shuffle(events, random);
    for (int from = 0; from < events.size(); from += 20) {
      rulings.addAll(events.subList(from, from + 20));
      advance(false);
    }
    standing.addAll(all);
    epoch(false);
    for (Decision decision : all) {
      assertThat(verdictOn(decision).made().note()).isEqualTo("anew");
      assertThat(verdictOn(decision).alsoMade())
          .map(DecisionEvent.Attribution::note)
          .containsExactly("first", "second");
    }

    revoke(all.get(7));
    all.add(0, make(DIFFERENT, all.get(7).first(), all.remove(7).second()));
    IntStream.range(0, 200).forEach(i -> make(DIFFERENT, all.get(0).first(), all.get(0).second()));
    epoch(false);
    List<Decision> listed = new ArrayList<>();
    resolver
        .shardFor(DecisionStore.FIRST_KEY)
        .rows()
        .scan(
            InferenceTables.DECISION_STATES,
            (key, row) -> listed.add(DecisionState.fromRow(row).decision()));
    assertThat(listed).as("the newest first").isEqualTo(all);
    assertThat(verdictOn(all.get(0)).alsoMade()).hasSize(3);
    assertThat(verdictOn(all.get(0)).others()).hasSizeLessThan(40);
  }

  @Test
  void anEpochWithoutNewsOfDecisionsRunsNoStageForThem() {
    add("m", 3, "Maria Okafor", MARIA);
    epoch(false);
    make(SAME, "m0", "m1");
    epoch(false);
    List<String> stages = new ArrayList<>();
    resolver.observe(stage -> stages.add(stage.name()));
    add("n", 3, "Maria Okafor", MARIA);
    epoch(false);
    assertThat(stages).isNotEmpty().noneMatch(name -> name.contains("SendDecisionsStage"));
  }

  /** Among few mentions, so that decisions meet: in one entity, in chains, and in contradiction. */
  private void ruleAtRandom() {
    int one = random.nextInt(120);
    int other = (one + 1 + random.nextInt(random.nextBoolean() ? 4 : 119)) % 120;
    if (random.nextInt(4) == 0 && !standing.isEmpty()) {
      Decision old = new ArrayList<>(standing).get(random.nextInt(standing.size()));
      revoke(old);
      if (random.nextInt(4) == 0) {
        make(old.kind(), old.second(), old.first());
      }
    } else {
      make(random.nextInt(5) < 3 ? SAME : DIFFERENT, "m" + one, "m" + other);
    }
  }

  private void reviseAtRandom() {
    String id = "m" + random.nextInt(120);
    Mention old = corpus.getOrDefault(id, Mention.tombstone(id));
    Mention next = people.mention(old.id(), random.nextInt(20), old.revision() + 1);
    Mention.Type type = random.nextInt(5) == 0 ? Mention.Type.COMPANY : next.type();
    Mention revised =
        new Mention(
            old.id(), null, type, next.name(), next.attrs(), null, next.revision(), Map.of());
    corpus.put(old.id(), revised);
    mentions.add(revised);
  }

  private void erase(String id) {
    mentions.add(Mention.tombstone(id));
    erased.add(id);
  }

  private void add(String prefix, int count, String name, Map<String, String> attrs) {
    IntStream.range(0, count)
        .forEach(
            i ->
                mentions.add(
                    new Mention(prefix + i, null, Mention.Type.PERSON, name, attrs, null)));
  }

  private Decision make(Decision.Kind kind, String one, String other) {
    Decision decision = new Decision(kind, one, other);
    standing.add(decision);
    rulings.add(
        new DecisionEvent(decision, false, new DecisionEvent.Attribution(++tickets, 0, "", "")));
    return decision;
  }

  private void revoke(Decision decision) {
    standing.remove(decision);
    rulings.add(
        new DecisionEvent(decision, true, new DecisionEvent.Attribution(++tickets, 0, "", "")));
  }

  /** Runs one epoch on what was sent since the last. */
  private ResolutionState advance(boolean refit) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    corpus.keySet().removeAll(erased);
    standing.removeIf(decision -> !Collections.disjoint(decision.mentions(), erased));
    MentionInput.WithDecisions source =
        (part, parts, toMentions, toRulings) -> {
          TestPopulation.source(mentions).read(part, parts, toMentions);
          for (int i = part; i < rulings.size(); i += parts) {
            toRulings.accept(rulings.get(i));
          }
        };
    ResolutionState resolution = resolver.advance(source, refit, published);
    mentions.clear();
    rulings.clear();
    return resolution;
  }

  /** The same, and checks all of it. */
  private Map<String, Long> epoch(boolean refit) {
    ResolutionState resolution = advance(refit);
    entityOf = InvariantChecker.of(resolver, corpus, standing);
    standing.forEach(this::checkVerdict);
    assertThat(resolution.decisions()).isEqualTo(standing.size());
    assertThat(resolution.contradicted())
        .isEqualTo(standing.stream().filter(d -> verdictOn(d).status() != Status.HELD).count());
    return entityOf;
  }

  private void checkVerdict(Decision decision) {
    DecisionState state = verdictOn(decision);
    boolean together = entityOf.get(decision.first()).equals(entityOf.get(decision.second()));
    assertThat(state.isActive()).isTrue();
    assertThat(together).as("%s", state).isEqualTo(decision.kind() == SAME && state.inForce());
    assertThat(state.contradicts())
        .allMatch(other -> standing.contains(other) && other.kind() != decision.kind());
    if (decision.kind() == DIFFERENT) {
      assertThat(state.status() == Status.CONTRADICTED)
          .as("%s", state)
          .isEqualTo(chainedTo(decision.first(), new HashSet<>()).contains(decision.second()));
    } else if (!state.inForce()) {
      assertThat(state.contradicts().isEmpty()).isNotEqualTo(isOfOneType(decision));
    }
  }

  private Set<String> chainedTo(String mention, Set<String> reached) {
    if (reached.add(mention)) {
      standing.stream()
          .filter(link -> link.kind() == SAME && link.mentions().contains(mention))
          .filter(this::isOfOneType)
          .forEach(link -> chainedTo(link.other(mention), reached));
    }
    return reached;
  }

  private boolean isOfOneType(Decision decision) {
    return corpus.get(decision.first()).type() == corpus.get(decision.second()).type();
  }

  private DecisionState verdictOn(Decision decision) {
    DecisionStore store = new DecisionStore(resolver.shardFor(DecisionStore.FIRST_KEY).rows());
    return Arrays.stream(store.keysOn(decision.first()))
        .mapToObj(store::state)
        .filter(state -> state.decision().equals(decision))
        .findAny()
        .orElseThrow();
  }
}
