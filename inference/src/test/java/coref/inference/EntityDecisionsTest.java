package coref.inference;

import static coref.inference.TestPopulation.MODEL;
import static coref.model.Decision.Kind.DIFFERENT;
import static coref.model.Decision.Kind.SAME;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.SamplerSettings;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionState.Status;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.Decision;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class EntityDecisionsTest {
  private static final Map<String, String> MARIA =
      Map.of("identifier", "40417735", "birth_date", "1961-03-14");
  private static final Map<String, String> WEI =
      Map.of("identifier", "99120458", "birth_date", "1987-11-02");

  /** The mentions that a decision on entities has to bind. */
  private record Sides(List<String> first, List<String> second) {}

  private final long seed = TestPopulation.seed();
  private final TestPopulation people = new TestPopulation(seed);
  private final Random random = new Random(seed);
  private final Map<String, Mention> corpus = new HashMap<>();
  private final Set<String> erased = new HashSet<>();
  private final Set<Decision> pairs = new LinkedHashSet<>();
  private final Map<Decision, Sides> bound = new LinkedHashMap<>();
  private final List<Mention> mentions = new ArrayList<>();
  private final List<DecisionEvent> events = new ArrayList<>();
  private InMemoryResolver resolver = new InMemoryResolver(4, 2, InferenceSettings.STANDARD, MODEL);
  private Map<String, Long> entityOf;
  private long tickets;

  @AfterEach
  void close() {
    resolver.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "24, 26", "3, 20000", "3000, 2000"})
  void oneDecisionJoinsTwoEntitiesAndItsRevocationPartsThemWithTheirLaterMentions(
      int one, int other) {
    add("a", one, "Maria Okafor", MARIA);
    add("b", other, "Wei Dorsen", WEI);
    epoch(false);
    Decision same = join("a0", "b0");
    assertThat(sizes()).containsExactly(one + other);
    assertThat(stateOf(same).extent().mentions()).isEqualTo(one + other);
    add("later", 30, "Wei Dorsen", WEI);
    epoch(false);
    revoke(same);
    assertThat(sizes()).containsExactlyInAnyOrder(one, other + 30);
  }

  @Test
  void oneDecisionSetsManyMentionsApartAndItsRevocationLetsThemBack() {
    add("a", 700, "Maria Okafor", MARIA);
    epoch(false);
    Decision different = setApart(membersWith("a0").subList(0, 300));
    assertThat(sizes()).containsExactlyInAnyOrder(300, 400);
    revoke(different);
    assertThat(sizes()).containsExactly(700);
  }

  /** With no rounds, the blocking index cannot lead them back. */
  @Test
  void aRevocationItselfOffersTheMentionsToTheEntityThatTheyLeft() {
    resolver.close();
    InferenceSettings noRounds =
        new InferenceSettings(
            seed,
            SamplerSettings.STANDARD,
            InferenceSettings.PlacementStrategy.EDGES,
            0,
            700,
            512 << 20);
    resolver = new InMemoryResolver(4, 2, noRounds, MODEL);
    add("a", 12, "Maria Okafor", MARIA);
    assertThat(sizes()).containsExactly(12);
    Decision different = setApart(membersWith("a0").subList(0, 5));
    assertThat(sizes()).containsExactlyInAnyOrder(5, 7);
    revoke(different);
    assertThat(sizes()).containsExactly(12);
  }

  @Test
  void aDifferentTakesOnlyItsOwnMentionsOutOfASameAndTheyReturnWhenItEnds() {
    add("a", 40, "Maria Okafor", MARIA);
    add("b", 50, "Wei Dorsen", WEI);
    epoch(false);
    Decision same = join("a0", "b0");
    epoch(false);
    Decision different = setApart(List.of("a1", "a2"));
    assertThat(sizes()).containsExactlyInAnyOrder(2, 88);
    assertThat(stateOf(same).contradicts()).containsExactly(different);
    revoke(different);
    decide(DIFFERENT, "a5", "b5");
    assertThat(sizes()).containsExactlyInAnyOrder(1, 89);
    erase(membersWith("a5").size() == 1 ? "b5" : "a5");
    assertThat(sizes()).containsExactly(89);
  }

  @Test
  void aMentionThatComesInTheEpochOfTheDecisionIsNotBound() {
    add("a", 30, "Maria Okafor", MARIA);
    add("b", 30, "Wei Dorsen", WEI);
    epoch(false);
    Decision same = join("a0", "b0");
    add("later", 5, "Wei Dorsen", WEI);
    epoch(false);
    assertThat(stateOf(same).extent().mentions()).isEqualTo(60);

    List<String> stages = new ArrayList<>();
    resolver.observe(stage -> stages.add(stage.name()));
    add("more", 1, "Wei Dorsen", WEI);
    epoch(false);
    assertThat(stages).isNotEmpty().noneMatch(name -> name.matches(".*(Decision|Bound|Batch).*"));
  }

  @Test
  void veryManyRevisedMentionsAreBoundAgainWithoutBeingRegroupedOneByOne() {
    add("a", 12_000, "Maria Okafor", MARIA);
    add("b", 30, "Wei Dorsen", WEI);
    epoch(false);
    join("a0", "b0");
    epoch(false);
    List<String> stages = new ArrayList<>();
    resolver.observe(stage -> stages.add(stage.name()));
    for (int i = 0; i < 11_000; i++) {
      mentions.add(
          new Mention(
              "a" + i,
              null,
              Mention.Type.PERSON,
              "Ines Tarrant",
              Map.of("identifier", "55103872"),
              null,
              1,
              Map.of()));
    }
    assertThat(sizes()).containsExactly(12_030);
    assertThat(stages).noneMatch(name -> name.contains("RegroupConstrained"));
  }

  /** With little memory, most entities count as large, and the work takes steps. */
  @ParameterizedTest
  @ValueSource(longs = {512 << 20, 400 << 10})
  void everyEpochObeysARandomHistoryThroughRevisionsErasuresAndASlicedRefit(long taskBytes) {
    resolver.close();
    InferenceSettings settings =
        new InferenceSettings(
            seed,
            SamplerSettings.STANDARD,
            InferenceSettings.PlacementStrategy.EDGES,
            2,
            700,
            taskBytes);
    resolver = new InMemoryResolver(5, 2, settings, null);
    mentions.addAll(people.mentions("m", 10_200, 2500));
    add("g", 200, "Maria Okafor", MARIA);
    add("h", 60, "Wei Dorsen", WEI);
    epoch(false);
    Set<RefitPhase> phases = new HashSet<>();
    for (int day = 0; day < 14; day++) {
      for (int i = 0; i < 10; i++) {
        actAtRandom();
      }
      if (day != 3) { // The pause lets the fit end.
        mentions.addAll(people.mentions("day" + day + "-", 100, 2500));
      }
      Collections.shuffle(events, random);
      epoch(day == 2);
      ResolutionState.RefitProgress refit = resolver.resolution().refit();
      phases.add(refit == null ? null : refit.phase());
    }
    assertThat(phases).contains(RefitPhase.RESCORING, RefitPhase.REVIEWING);

    Stream.concat(pairs.stream(), bound.keySet().stream())
        .filter(one -> one.kind() == DIFFERENT)
        .toList()
        .forEach(this::revoke);
    epoch(false);
    bound.forEach(
        (same, sides) -> {
          if (stored(sides).map(id -> corpus.get(id).type()).distinct().count() == 1) {
            assertThat(stateOf(same).status()).as("%s", same).isEqualTo(Status.HELD);
          }
        });
  }

  /** Among few mentions, so that decisions meet. */
  private void actAtRandom() {
    String one = anyMention();
    List<String> members = membersWith(one);
    Collections.shuffle(members, random);
    String other = random.nextInt(3) == 0 ? members.get(0) : anyMention();
    List<Decision> standing = Stream.concat(pairs.stream(), bound.keySet().stream()).toList();
    int action = random.nextInt(12);
    if (action < 3 && !members.contains(other)) {
      join(one, other);
    } else if (action < 5 && members.size() > 1) {
      setApart(members.subList(0, 1 + random.nextInt(members.size() - 1)));
    } else if (action < 7 && !one.equals(other)) {
      decide(random.nextBoolean() ? SAME : DIFFERENT, one, other);
    } else if (action < 10 && !standing.isEmpty()) {
      revoke(standing.get(random.nextInt(standing.size())));
    } else if (action == 10) {
      erase(members.get(0));
    } else {
      Mention next = people.mention(one, random.nextInt(20), corpus.get(one).revision() + 1);
      Mention.Type type = random.nextInt(8) == 0 ? Mention.Type.COMPANY : next.type();
      corpus.put(
          one,
          new Mention(one, null, type, next.name(), next.attrs(), null, next.revision(), Map.of()));
      mentions.add(corpus.get(one));
    }
  }

  private String anyMention() {
    return Stream.generate(
            () -> List.of("m", "m", "m", "g", "h").get(random.nextInt(5)) + random.nextInt(30))
        .filter(entityOf::containsKey)
        .findFirst()
        .orElseThrow();
  }

  private List<String> membersWith(String mention) {
    return entityOf.keySet().stream()
        .filter(id -> entityOf.get(id).equals(entityOf.get(mention)))
        .sorted()
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Decision join(String one, String other) {
    Decision same =
        new Decision(
            SAME,
            EntityIds.format(entityOf.get(one)),
            EntityIds.format(entityOf.get(other)),
            resolver.resolution().epoch());
    bound.put(same, new Sides(membersWith(one), membersWith(other)));
    events.add(new DecisionEvent(same, false, signed("a note")));
    return same;
  }

  private Decision setApart(List<String> apart) {
    Decision different =
        Decision.settingApart(
            EntityIds.format(entityOf.get(apart.get(0))), apart, resolver.resolution().epoch());
    List<String> rest = membersWith(apart.get(0));
    rest.removeAll(apart);
    bound.put(different, new Sides(rest, apart));
    events.add(new DecisionEvent(different, false, signed("a note"), apart));
    return different;
  }

  private void decide(Decision.Kind kind, String one, String other) {
    Decision decision = new Decision(kind, one, other);
    pairs.add(decision);
    events.add(new DecisionEvent(decision, false, signed("")));
  }

  private void revoke(Decision decision) {
    pairs.remove(decision);
    bound.remove(decision);
    events.add(new DecisionEvent(decision, true, signed("")));
  }

  private DecisionEvent.Attribution signed(String note) {
    return new DecisionEvent.Attribution(++tickets, 0, "ana", note);
  }

  private void erase(String id) {
    mentions.add(Mention.tombstone(id));
    erased.add(id);
  }

  private void add(String prefix, int count, String name, Map<String, String> attrs) {
    for (int i = 0; i < count; i++) {
      mentions.add(new Mention(prefix + i, null, Mention.Type.PERSON, name, attrs, null));
    }
  }

  /** Runs an epoch, and gives the sizes of its entities. */
  private Collection<Integer> sizes() {
    epoch(false);
    return entityOf.values().stream()
        .collect(Collectors.toMap(entity -> entity, entity -> 1, Integer::sum))
        .values();
  }

  /** Runs one epoch on what was sent since the last, and checks all of it. */
  private void epoch(boolean refit) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    corpus.keySet().removeAll(erased);
    pairs.removeIf(pair -> !Collections.disjoint(pair.mentions(), erased));
    bound.values().removeIf(sides -> stored(sides).findAny().isEmpty());
    MentionInput.WithDecisions source =
        (part, parts, toMentions, toEvents) -> {
          TestPopulation.source(mentions).read(part, parts, toMentions);
          for (int i = part; i < events.size(); i += parts) {
            toEvents.accept(events.get(i));
          }
        };
    ResolutionState resolution = resolver.advance(source, refit, null);
    mentions.clear();
    events.clear();
    entityOf = InvariantChecker.of(resolver, corpus, pairs);
    bound.forEach(this::check);
    for (Decision pair : pairs) {
      assertThat(entityOf.get(pair.first()).equals(entityOf.get(pair.second())))
          .as("%s", stateOf(pair))
          .isEqualTo(pair.kind() == SAME && stateOf(pair).inForce());
    }
    assertThat(resolution.decisions()).isEqualTo(pairs.size() + bound.size());
    assertThat(resolution.contradicted())
        .isEqualTo(
            Stream.concat(pairs.stream(), bound.keySet().stream())
                .filter(one -> stateOf(one).status() != Status.HELD)
                .count());
  }

  private void check(Decision decision, Sides sides) {
    DecisionState state = stateOf(decision);
    Map<Long, Long> holders =
        stored(sides).collect(Collectors.groupingBy(entityOf::get, Collectors.counting()));
    assertThat(state.extent().mentions()).as("%s", state).isEqualTo(stored(sides).count());
    assertThat(state.made().note().isEmpty())
        .as("%s", state)
        .isEqualTo(stored(sides).count() < sides.first.size() + sides.second.size());
    holders.forEach(
        (entity, count) -> {
          ShardLookup home = resolver.shardFor(entity);
          StoredEntity row =
              new StoredEntity(
                  entity, home.rows().get(home.tables().entities(), entity), resolver.model(), 0);
          assertThat(row.summary().constraints().bindings().mentionsOf(decision.number()))
              .as("%s", state)
              .isEqualTo(count);
        });
    if (decision.kind() == DIFFERENT) {
      assertThat(Collections.disjoint(entitiesOf(sides.first), entitiesOf(sides.second)))
          .as("%s", state)
          .isTrue();
    }
    assertThat(state.status() == Status.HELD)
        .as("%s in %s", state, holders)
        .isEqualTo(decision.kind() == DIFFERENT || holders.size() == 1);
  }

  private List<Long> entitiesOf(List<String> ids) {
    return ids.stream().map(entityOf::get).filter(Objects::nonNull).toList();
  }

  private Stream<String> stored(Sides sides) {
    return Stream.concat(sides.first.stream(), sides.second.stream()).filter(corpus::containsKey);
  }

  private DecisionState stateOf(Decision decision) {
    DecisionStore store = new DecisionStore(resolver.shardFor(DecisionStore.FIRST_KEY).rows());
    return Arrays.stream(store.keysOn(decision.subjects().get(0)))
        .mapToObj(store::state)
        .filter(state -> state.decision().equals(decision))
        .findAny()
        .orElseThrow();
  }
}
