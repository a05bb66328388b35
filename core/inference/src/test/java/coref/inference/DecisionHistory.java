package coref.inference;

import static coref.inference.TestPopulation.MODEL;
import static coref.model.Decision.Kind.DIFFERENT;
import static coref.model.Decision.Kind.SAME;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ResolutionState;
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
import java.util.Comparator;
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

/** Makes decisions of all kinds on a corpus in memory, and checks every epoch against them. */
abstract class DecisionHistory {
  /** The mentions that a decision on entities has to bind. */
  record Sides(List<String> first, List<String> second) {
    boolean lieIn(Set<String> one, Set<String> other) {
      return !(Collections.disjoint(first, one) || Collections.disjoint(second, other))
          || !(Collections.disjoint(first, other) || Collections.disjoint(second, one));
    }
  }

  final long seed = TestPopulation.seed();
  final TestPopulation people = new TestPopulation(seed);
  final Random random = new Random(seed);
  final Map<String, Mention> corpus = new HashMap<>();
  final Set<String> erased = new HashSet<>();
  final Set<Decision> pairs = new LinkedHashSet<>();
  final Map<Decision, Sides> bound = new LinkedHashMap<>();
  final List<Mention> mentions = new ArrayList<>();
  final List<DecisionEvent> events = new ArrayList<>();
  InMemoryResolver resolver = new InMemoryResolver(4, 2, InferenceSettings.STANDARD, MODEL);
  Map<String, Long> entityOf;
  long tickets;

  @AfterEach
  void close() {
    resolver.close();
  }

  /** Among few mentions, so that decisions meet. */
  void actAtRandom() {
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

  String anyMention() {
    return Stream.generate(
            () -> List.of("m", "m", "m", "g", "h").get(random.nextInt(5)) + random.nextInt(30))
        .filter(entityOf::containsKey)
        .findFirst()
        .orElseThrow();
  }

  List<String> membersWith(String mention) {
    return entityOf.keySet().stream()
        .filter(id -> entityOf.get(id).equals(entityOf.get(mention)))
        .sorted()
        .collect(Collectors.toCollection(ArrayList::new));
  }

  Decision join(String one, String other) {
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

  Decision setApart(List<String> apart) {
    Decision different =
        Decision.settingApart(
            EntityIds.format(entityOf.get(apart.get(0))), apart, resolver.resolution().epoch());
    List<String> rest = membersWith(apart.get(0));
    rest.removeAll(apart);
    bound.put(different, new Sides(rest, apart));
    events.add(new DecisionEvent(different, false, signed("a note"), apart));
    return different;
  }

  void decide(Decision.Kind kind, String one, String other) {
    Decision decision = new Decision(kind, one, other);
    pairs.add(decision);
    events.add(new DecisionEvent(decision, false, signed("")));
  }

  void revoke(Decision decision) {
    pairs.remove(decision);
    bound.remove(decision);
    events.add(new DecisionEvent(decision, true, signed("")));
  }

  DecisionEvent.Attribution signed(String note) {
    return new DecisionEvent.Attribution(++tickets, 0, "ana", note);
  }

  void erase(String id) {
    mentions.add(Mention.tombstone(id));
    erased.add(id);
  }

  void add(String prefix, int count, String name, Map<String, String> attrs) {
    for (int i = 0; i < count; i++) {
      mentions.add(new Mention(prefix + i, null, Mention.Type.PERSON, name, attrs, null));
    }
  }

  void revise(String id, String name, Map<String, String> attrs) {
    var revision = corpus.get(id).revision() + 1;
    corpus.put(
        id, new Mention(id, null, Mention.Type.PERSON, name, attrs, null, revision, Map.of()));
    mentions.add(corpus.get(id));
  }

  /** Runs an epoch, and gives the sizes of its entities. */
  Collection<Integer> sizes() {
    epoch(false);
    return entityOf.values().stream()
        .collect(Collectors.toMap(entity -> entity, entity -> 1, Integer::sum))
        .values();
  }

  /** Runs one epoch on what was sent since the last. */
  ResolutionState advance(boolean refit) {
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
    return resolution;
  }

  /** The same, and checks all of it. */
  void epoch(boolean refit) {
    ResolutionState resolution = advance(refit);
    entityOf = InvariantChecker.of(resolver, corpus, pairs);
    bound.forEach(this::check);
    checkThatOnlyTheNewestGivesWay();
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

  void check(Decision decision, Sides sides) {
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

  List<Long> entitiesOf(List<String> ids) {
    return ids.stream().map(entityOf::get).filter(Objects::nonNull).toList();
  }

  Stream<String> stored(Sides sides) {
    return Stream.concat(sides.first.stream(), sides.second.stream()).filter(corpus::containsKey);
  }

  DecisionState stateOf(Decision decision) {
    DecisionStore store = new DecisionStore(resolver.shardFor(DecisionStore.FIRST_KEY).rows());
    return Arrays.stream(store.keysOn(decision.subjects().get(0)))
        .mapToObj(store::state)
        .filter(state -> state.decision().equals(decision))
        .findAny()
        .orElseThrow();
  }

  /**
   * Two mentions of a "same" may be apart only if their types differ, or if a "different" lies
   * between those that this decision and older ones have joined to them.
   */
  private void checkThatOnlyTheNewestGivesWay() {
    Map<Decision, Sides> all = new HashMap<>(bound);
    pairs.forEach(pair -> all.put(pair, new Sides(List.of(pair.first()), List.of(pair.second()))));
    Map<String, Set<String>> joined = new HashMap<>();
    for (Decision same :
        all.keySet().stream()
            .filter(one -> one.kind() == SAME)
            .sorted(Comparator.comparingLong(one -> stateOf(one).made().ticket()))
            .toList()) {
      Map<Long, Set<String>> parts = new HashMap<>();
      stored(all.get(same))
          .forEach(
              id ->
                  parts
                      .computeIfAbsent(entityOf.get(id), absent -> new HashSet<>())
                      .addAll(joined.getOrDefault(id, Set.of(id))));
      for (Set<String> part : parts.values()) {
        part.forEach(id -> joined.put(id, part));
        for (Set<String> other : parts.values()) {
          if (!part.equals(other) && typeOf(part) == typeOf(other)) {
            assertThat(all.keySet())
                .as("what parts %s from %s in %s", part, other, same)
                .anyMatch(one -> one.kind() == DIFFERENT && all.get(one).lieIn(part, other));
            assertThat(stateOf(same).contradicts())
                .as("the causes of %s", same)
                .isNotEmpty()
                .allMatch(one -> one.kind() == DIFFERENT && all.containsKey(one));
          }
        }
      }
    }
  }

  private Mention.Type typeOf(Set<String> ids) {
    return corpus.get(ids.iterator().next()).type();
  }
}
