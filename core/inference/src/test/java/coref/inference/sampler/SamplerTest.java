package coref.inference.sampler;

import static coref.inference.TestPopulation.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.TestPopulation;
import coref.inference.moves.Move;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.WorkCounter;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.comparison.FixedPoint;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SamplerTest {
  /** Two namesakes, and mentions that could be either. Every two share the key of the name. */
  private static final List<Mention> HANDFUL =
      List.of(
          maria(Map.of("birth_date", "1971-04-09", "address", "4 kafor Road")),
          maria(Map.of("birth_date", "1971-04-09")),
          maria(Map.of("address", "4 kafor Road", "city", "milton")),
          maria(Map.of("birth_date", "1988-11-23", "city", "milton")),
          maria(Map.of("birth_date", "1988-11-23", "identifier", "55310277")),
          maria(Map.of()));

  @Test
  void everyMoveChangesTheScoreByItsDelta() {
    long seed = TestPopulation.seed();
    List<Mention> mentions = new TestPopulation(seed).mentions("m", 150, 25);
    OwnedEntities entities = singletons(mentions);
    Sampler sampler =
        new Sampler(entities, new SamplerSettings(true, true, 20, 40), seed, new WorkCounter());
    Set<Move.Kind> made = EnumSet.noneOf(Move.Kind.class);
    sampler.observe(
        (move, gained) -> {
          made.add(move.kind);
          assertThat(gained)
              .as("after the %s of %s", move.kind, move.units)
              .isEqualTo(score(entities.partition(), mentions))
              .isEqualTo(entities.score());
        });
    sampler.anneal();
    sampler.finishGreedily();
    assertThat(made).containsExactlyInAnyOrder(Move.Kind.values());
  }

  /** Two further decisions stand in for the evidence of large entities, which can gain as much. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMoveBreaksADecisionWhateverItWouldGain(boolean same) {
    List<MoveUnit> two = new ArrayList<>();
    for (boolean first : List.of(true, false)) {
      long[] ends = {
        ConstraintFactor.end(1, same, first),
        ConstraintFactor.end(2, !same, first),
        ConstraintFactor.end(3, !same, first)
      };
      two.add(
          MoveUnit.newMention(two.size(), MODEL.summarize(HANDFUL.get(0)).withConstraints(ends)));
    }
    OwnedEntities entities =
        new OwnedEntities(
            MODEL,
            same
                ? List.of(UnpackedEntity.of(two, MODEL))
                : two.stream().map(UnpackedEntity::of).toList());
    Sampler sampler = new Sampler(entities, SamplerSettings.STANDARD, 1, new WorkCounter());
    sampler.anneal();
    sampler.tryEdgeMoves(0, 1, 0);
    sampler.finishGreedily();
    assertThat(entities.partition()).hasSize(same ? 1 : 2);
  }

  @Test
  void followingTheEdgesOfALargeEntityTakesLinearWork() {
    long seed = TestPopulation.seed();
    TestPopulation people = new TestPopulation(seed);
    int size = 2000;
    List<UnpackedEntity> alone =
        singletons(
                IntStream.range(0, 2 * size)
                    .mapToObj(i -> people.mention("m" + i, i < size ? 0 : i, 0))
                    .toList())
            .entities();
    List<MoveUnit> members = alone.stream().limit(size).map(one -> one.units().get(0)).toList();
    List<UnpackedEntity> start = new ArrayList<>(alone.subList(size, 2 * size));
    start.add(0, UnpackedEntity.of(members, MODEL));
    WorkCounter work = new WorkCounter();
    Sampler sampler =
        new Sampler(new OwnedEntities(MODEL, start), SamplerSettings.STANDARD, seed, work);
    for (int stranger = size; stranger < 2 * size; stranger++) {
      sampler.tryEdgeMoves(stranger, 0, members.get(stranger - size).keys());
    }
    assertThat(work.work()).isLessThan(200L * size);
  }

  @Test
  void theGreedyFinishPartsAnEntityThatSwallowedOthers() {
    long seed = TestPopulation.seed();
    TestPopulation people = new TestPopulation(seed);
    List<Mention> mentions =
        IntStream.range(0, 120).mapToObj(i -> people.mention("m" + i, i % 6, 0)).toList();
    List<MoveUnit> all =
        singletons(mentions).entities().stream()
            .flatMap(unpacked -> unpacked.units().stream())
            .toList();
    OwnedEntities entities = new OwnedEntities(MODEL, List.of(UnpackedEntity.of(all, MODEL)));
    long before = entities.score();
    Sampler sampler = new Sampler(entities, SamplerSettings.STANDARD, seed, new WorkCounter());
    sampler.observe(
        (move, gained) -> {
          assertThat(move.delta).isPositive();
          assertThat(before + gained).isEqualTo(score(entities.partition(), mentions));
        });
    sampler.enqueueAll();
    sampler.finishGreedily();
    assertThat(entities.partition().stream().filter(entity -> entity.length >= 10)).hasSize(6);
  }

  @Test
  void reheatingGainsWhereGreedyMovesCannotAndChangesNothingElse() {
    // Namesakes whose values agree and conflict at random make many local optima.
    List<Mention> mentions = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    while (mentions.size() < 300) {
      mentions.add(
          maria(
              Map.of(
                  "birth_date", (1920 + random.nextInt(20)) + "-04-14",
                  "identifier", Integer.toString(10_000_000 + 1_111_111 * random.nextInt(20)),
                  "address", "street" + random.nextInt(20))));
    }
    OwnedEntities entities = singletons(mentions);
    for (long before = -1, seed = 0; entities.score() > before; seed++) {
      before = entities.score();
      Sampler greedy = new Sampler(entities, SamplerSettings.STANDARD, seed, new WorkCounter());
      greedy.enqueueAll();
      greedy.finishGreedily();
    }
    long stuck = entities.score();
    SamplerSettings hot = new SamplerSettings(true, true, 6, 5, true);
    for (int seed = 0; seed < 10; seed++) {
      long before = entities.score();
      List<int[]> partition = entities.partition();
      new Sampler(entities, hot, seed, new WorkCounter()).finishGreedily();
      assertThat(entities.score()).isEqualTo(score(entities.partition(), mentions));
      if (entities.score() <= before) {
        assertThat(entities.partition()).containsExactlyElementsOf(partition);
      }
    }
    assertThat(entities.score()).isGreaterThan(stuck);
  }

  /**
   * Chance leaves a distance of about 0.004; without any one of the proposal ratios, 0.01 or more.
   */
  @ParameterizedTest
  @ValueSource(doubles = {3, 10})
  void visitsPartitionsAtTheirExactProbabilities(double temperature) {
    Map<String, Double> exact = new HashMap<>();
    for (List<int[]> partition : partitions(HANDFUL.size())) {
      exact.put(
          name(partition), Math.exp(score(partition, HANDFUL) / (FixedPoint.NAT * temperature)));
    }
    double total = exact.values().stream().mapToDouble(weight -> weight).sum();

    int sweeps = 1_200_000;
    OwnedEntities entities = singletons(HANDFUL);
    Sampler sampler =
        new Sampler(entities, SamplerSettings.STANDARD, TestPopulation.seed(), new WorkCounter());
    Map<String, Integer> visits = new HashMap<>();
    for (int sweep = 0; sweep < sweeps; sweep++) {
      sampler.sweep(temperature);
      visits.merge(name(entities.partition()), 1, Integer::sum);
    }

    double distance = 0;
    for (String partition : exact.keySet()) {
      double seen = visits.getOrDefault(partition, 0) / (double) sweeps;
      distance += Math.abs(seen - exact.get(partition) / total) / 2;
    }
    assertThat(Collections.max(exact.values()) / total).as("a spread-out target").isLessThan(0.5);
    assertThat(distance).isLessThan(0.008);
  }

  @Test
  void findsTheBestPartitionThatEnumerationFinds() {
    long best =
        partitions(HANDFUL.size()).stream().mapToLong(p -> score(p, HANDFUL)).max().orElseThrow();
    for (long seed = 0; seed < 50; seed++) {
      OwnedEntities entities = singletons(HANDFUL);
      Sampler sampler = new Sampler(entities, SamplerSettings.STANDARD, seed, new WorkCounter());
      sampler.anneal();
      sampler.finishGreedily();
      assertThat(entities.score()).as("seed %d", seed).isEqualTo(best);
    }
  }

  @Test
  void placingNewMentionsScoresAsWellAsAnnealingThemAllForFarLess() {
    // These are rates, so the people are always the same ones.
    List<Mention> mentions = new TestPopulation(1).mentions("m", 600, 60);
    OwnedEntities annealed = singletons(mentions);
    WorkCounter annealing = new WorkCounter();
    Sampler thorough = new Sampler(annealed, SamplerSettings.STANDARD, 0, annealing);
    thorough.anneal();
    thorough.finishGreedily();

    List<MoveUnit> parts =
        annealed.entities().stream().flatMap(one -> one.units().stream()).toList();
    OwnedEntities placed = new OwnedEntities(MODEL, Sampler.initializationOrder(parts));
    WorkCounter placing = new WorkCounter();
    Sampler quick = new Sampler(placed, SamplerSettings.STANDARD, 0, placing);
    quick.observe((move, gained) -> assertThat(gained).isEqualTo(placed.score()));
    quick.initialize();
    quick.finishGreedily();

    assertThat(placed.score()).isGreaterThan(annealed.score() - annealed.score() / 200);
    assertThat(3 * placing.proposals()).isLessThan(2 * annealing.proposals());
  }

  @Test
  void placingSamplesTheMentionsInDoubtByMetropolisHastings() {
    List<Mention> mentions = new TestPopulation(1).mentions("m", 1500, 300);
    assertThat(movesOfPlacing(mentions, SamplerSettings.STANDARD))
        .as("beyond the obvious ones")
        .hasSizeGreaterThan(movesOfPlacing(mentions, new SamplerSettings(true, true, 1, 0)).size());
    assertThat(movesOfPlacing(mentions, new SamplerSettings(true, true, 0, 10)))
        .allMatch(delta -> delta > 0);
    assertThat(movesOfPlacing(mentions, new SamplerSettings(true, true, 20, 10)))
        .anyMatch(delta -> delta < 0);
  }

  /** The delta of each move that is made before the greedy finish. */
  private static List<Long> movesOfPlacing(
      List<Mention> mentions, SamplerSettings samplerSettings) {
    List<MoveUnit> parts =
        singletons(mentions).entities().stream().flatMap(one -> one.units().stream()).toList();
    Sampler sampler =
        new Sampler(
            new OwnedEntities(MODEL, Sampler.initializationOrder(parts)),
            samplerSettings,
            0,
            new WorkCounter());
    List<Long> deltas = new ArrayList<>();
    sampler.observe((move, gained) -> deltas.add(move.delta));
    sampler.initialize();
    return deltas;
  }

  @Test
  void workGrowsInProportionToOneEntitysSize() {
    assertThat(workOnOneEntity(16_000)).isLessThan(2 * 16 * workOnOneEntity(1_000));
  }

  private static long workOnOneEntity(int size) {
    TestPopulation people = new TestPopulation(size);
    WorkCounter work = new WorkCounter();
    List<Mention> mentions =
        IntStream.range(0, size).mapToObj(i -> people.mention("m" + i, 0, 0)).toList();
    Sampler sampler = new Sampler(singletons(mentions), SamplerSettings.STANDARD, 0, work);
    sampler.anneal();
    sampler.finishGreedily();
    return work.work();
  }

  private static Mention maria(Map<String, String> attrs) {
    return new Mention("m", null, Mention.Type.PERSON, "Maria Kafor", attrs, null);
  }

  private static OwnedEntities singletons(List<Mention> mentions) {
    List<UnpackedEntity> entities = new ArrayList<>();
    mentions.forEach(
        m ->
            entities.add(
                UnpackedEntity.of(MoveUnit.newMention(entities.size(), MODEL.summarize(m)))));
    return new OwnedEntities(MODEL, entities);
  }

  private static long score(List<int[]> partition, List<Mention> mentions) {
    return partition.stream()
        .mapToLong(
            entity ->
                TestPopulation.score(MODEL, Arrays.stream(entity).mapToObj(mentions::get).toList()))
        .sum();
  }

  private static String name(List<int[]> partition) {
    return Arrays.deepToString(partition.toArray());
  }

  /**
   * Every partition of the numbers below {@code size}, in the order of its entities' first parts.
   */
  private static List<List<int[]>> partitions(int size) {
    if (size == 0) {
      return List.of(List.of());
    }
    List<List<int[]>> all = new ArrayList<>();
    for (List<int[]> smaller : partitions(size - 1)) {
      for (int joins = 0; joins <= smaller.size(); joins++) {
        List<int[]> partition = new ArrayList<>(smaller);
        int[] entity = joins == smaller.size() ? new int[0] : partition.remove(joins);
        partition.add(
            joins, IntStream.concat(Arrays.stream(entity), IntStream.of(size - 1)).toArray());
        all.add(partition);
      }
    }
    return all;
  }
}
