package coref.inference;

import static coref.inference.TestPopulation.MODEL;
import static coref.model.Decision.Kind.DIFFERENT;
import static coref.model.Decision.Kind.SAME;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.sampler.SamplerSettings;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionState.Status;
import coref.model.Decision;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class EntityDecisionsTest extends DecisionHistory {
  private static final Map<String, String> MARIA =
      Map.of("identifier", "40417735", "birth_date", "1961-03-14");
  private static final Map<String, String> WEI =
      Map.of("identifier", "99120458", "birth_date", "1987-11-02");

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

  /** The later mentions are collapsed with bound ones, so no move of the sampler parts them. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aMergeKeepsADifferentBetweenMentionsThatItDoesNotBind(boolean onEntity, boolean inSteps) {
    add("a", 60, "Maria Okafor", MARIA);
    epoch(false);
    Decision obstacle = setApart(membersWith("a0").subList(0, 30));
    epoch(false);
    String other = entityOf.keySet().stream().max(String::compareTo).orElseThrow();
    membersWith(other).forEach(id -> revise(id, "Wei Dorsen", WEI));
    join("a0", other);
    add("x", 2, "Maria Okafor", MARIA);
    epoch(false);
    if (onEntity) {
      add("y", 2, "Ines Tarrant", Map.of("identifier", "55103872"));
      epoch(false);
      setApart(List.of("y1"));
      revise("y0", "Maria Okafor", MARIA);
      revise("y1", "Wei Dorsen", WEI);
    } else {
      decide(DIFFERENT, "x0", "x1");
      revise("x1", "Wei Dorsen", WEI);
    }
    epoch(false);
    add("laterA", 25, "Maria Okafor", MARIA);
    add("laterB", 25, "Wei Dorsen", WEI);
    assertThat(sizes()).hasSize(2);
    if (inSteps) {
      resolver.limitTaskBytes(32 << 10);
    }

    revoke(obstacle);

    assertThat(sizes()).containsExactlyInAnyOrder(corpus.size() - 1, 1);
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

  @Test
  void twoLargeMergesThatTheEvidenceHasJoinedArePartedInSteps() {
    add("a", 400, "Maria Okafor", MARIA);
    add("b", 30, "Wei Dorsen", WEI);
    add("c", 300, "Ines Tarrant", Map.of("identifier", "55103872"));
    add("d", 1, "Tomas Lindqvist", Map.of());
    epoch(false);
    join("a0", "b0");
    join("c0", "d0");
    epoch(false);
    membersWith("c0")
        .forEach(
            id ->
                mentions.add(
                    new Mention(
                        id, null, Mention.Type.PERSON, "Maria Okafor", MARIA, null, 1, Map.of())));
    assertThat(sizes()).containsExactly(731);
    resolver.limitTaskBytes(256 << 10);
    List<String> stages = new ArrayList<>();
    resolver.observe(stage -> stages.add(stage.name()));

    decide(DIFFERENT, "a7", "c7");

    assertThat(sizes()).containsExactlyInAnyOrder(430, 301);
    assertThat(stages).filteredOn(name -> name.contains("GatherBound")).hasSizeGreaterThan(2);
  }

  @Test
  void aDifferentIsSeenAcrossALongChainOfMergesAndPairs() {
    IntStream.range(0, 60).forEach(i -> mentions.add(new TestPopulation(i).mention("p" + i, i, 0)));
    epoch(false);
    List<String> ids =
        entityOf.keySet().stream()
            .map(id -> membersWith(id).get(0))
            .distinct()
            .sorted()
            .limit(50)
            .toList();
    for (int i = 0; i < 48; i += 2) {
      join(ids.get(i), ids.get(i + 1));
      decide(SAME, ids.get(i + 1), ids.get(i + 2));
    }
    Decision newest = join(ids.get(48), ids.get(49));
    epoch(false);

    decide(DIFFERENT, ids.get(0), ids.get(49));
    epoch(false);

    assertThat(bound.keySet()).filteredOn(one -> !stateOf(one).inForce()).containsExactly(newest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void ofTwoMentionsThatTheDecisionsTreatAlikeTheWorseFitLeavesAMerge(String stray) {
    add("m", 5, "Maria Okafor", MARIA);
    add(stray, 1, "Wei Dorsen", WEI);
    epoch(false);
    join("m0", stray + 0);
    epoch(false);

    decide(DIFFERENT, "m0", stray + 0);
    epoch(false);

    assertThat(membersWith(stray + 0)).hasSize(1);
  }

  @Test
  void aMergeThatTheHeapCannotHoldIsNotInForceUntilItIsSentAgainWithMoreMemory() {
    resolver.close();
    resolver = new InMemoryResolver(4, 2, InferenceSettings.STANDARD.withWorkerHeapBytes(0), MODEL);
    for (int i = 0; i < 100; i++) {
      add("a" + i + "-", 1, "Maria Okafor", Map.of("identifier", "40417735", "receipt", "ra" + i));
      add("b" + i + "-", 1, "Wei Dorsen", Map.of("identifier", "99120458", "receipt", "rb" + i));
    }
    epoch(false);
    resolver.limitTaskBytes(8 << 10);
    Decision same = join("a0-0", "b0-0");
    advance(false);
    assertThat(stateOf(same).inForce()).isFalse();

    resolver.limitTaskBytes(1 << 30);
    events.add(new DecisionEvent(same, false, signed("a note")));
    epoch(false);

    assertThat(stateOf(same).inForce()).isTrue();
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
}
