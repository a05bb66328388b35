package coref.inference;

import static coref.inference.TestPopulation.MODEL;
import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * New evidence takes an old entity apart. Which evidence is enough depends on the model's weights,
 * so these tests draw many cases, and keep those whose best answer, by the model, is the split.
 */
final class OldEntitiesTest {
  private static final long MARGIN = FixedPoint.NAT;
  private static final int MAX_DRAWS = 50_000;
  private static final int CASES = 40;

  private static final List<String> NAMES =
      List.of("Maria Kafor", "M. Kafor", "Maria Kafox", "Maria A. Kafor", "Olga Kafor");

  /** Two values for each key: one for each of two people. */
  private static final List<List<String>> ATTRIBUTES =
      List.of(
          List.of("birth_date", "1961-03-14", "1988-11-23"),
          List.of("identifier", "40417735", "71263980"),
          List.of("address", "17 polwicksen Road", "4 murlanber Road"),
          List.of("city", "dorgan", "rosvic"),
          List.of("email", "mk@example.org", "kafor88@example.com"),
          List.of("phone", "5550173311", "5558240967"));

  /** One old entity of two groups, and newcomers that belong with only the second. */
  private record Case(List<Mention> staying, List<Mention> leaving, List<Mention> newcomers) {
    List<Mention> old() {
      return union(staying, leaving);
    }

    /** What the newcomers gain by joining the old entity as it is. */
    long gainOfJoining() {
      return score(union(old(), newcomers)) - score(old()) - score(newcomers);
    }

    long scoreWhenSplit() {
      return score(staying) + score(union(leaving, newcomers));
    }

    boolean splitIsBest() {
      long unchanged = score(old()) + score(newcomers);
      return score(old()) > score(staying) + score(leaving) + MARGIN
          && scoreWhenSplit() > unchanged + Math.max(0, gainOfJoining()) + MARGIN
          && scoreWhenSplit() > score(union(staying, newcomers)) + score(leaving) + MARGIN;
    }
  }

  /** The entity keeps 8 to 15 mentions, since passing a power of two has it looked at anyway. */
  @Test
  void aNewcomerThatContradictsTheEntityItJoinsSplitsIt() {
    assertThat(shareSplit(one -> one.gainOfJoining() > MARGIN)).isGreaterThan(0.5);
  }

  @Test
  void aPartOfAnOldEntityMovesToANewOneThatTheWholeWouldNeverJoin() {
    assertThat(shareSplit(one -> one.gainOfJoining() < -MARGIN)).isGreaterThan(0.5);
  }

  @Test
  void aRefitLetsOldEntitiesLookForCandidatesThoughNoMentionIsNew() {
    try (InMemoryResolver resolver = new InMemoryResolver(2, 2, InferenceSettings.STANDARD, null)) {
      resolver.resolve(source(new TestPopulation(2).mentions("m", 11_000, 2500)));
      long pairs = resolver.totals().get(CounterNames.PAIRS);
      resolver.advance(source(List.of()), true);
      resolver.resolve(source(List.of()));
      assertThat(resolver.totals().get(CounterNames.PAIRS)).isGreaterThan(pairs);
    }
  }

  /** The search is a heuristic, so it need not find every split. */
  private static double shareSplit(Predicate<Case> wanted) {
    Random random = new Random(1);
    int tried = 0;
    int split = 0;
    for (int draws = 0; draws < MAX_DRAWS && tried < CASES; draws++) {
      Case one = draw(random);
      if (wanted.test(one) && one.splitIsBest()) {
        try (InMemoryResolver resolver =
            new InMemoryResolver(2, 1, InferenceSettings.STANDARD, MODEL)) {
          if (resolver.resolve(source(one.old())).entities() == 1) {
            tried++;
            long score = resolver.resolve(source(one.newcomers)).score();
            split += score >= one.scoreWhenSplit() ? 1 : 0;
          }
        }
      }
    }
    assertThat(tried).as("cases in which the model prefers the split").isGreaterThanOrEqualTo(10);
    return split / (double) tried;
  }

  private static Case draw(Random random) {
    Map<String, String> staying = new HashMap<>();
    Map<String, String> leaving = new HashMap<>();
    Map<String, String> newcomers = new HashMap<>();
    for (List<String> attribute : ATTRIBUTES) {
      String key = attribute.get(0);
      if (random.nextBoolean()) {
        staying.put(key, attribute.get(random.nextInt(4) == 0 ? 2 : 1));
      }
      if (random.nextInt(3) > 0) {
        newcomers.put(key, attribute.get(2));
        if (random.nextBoolean()) {
          leaving.put(key, attribute.get(2));
        }
      }
    }
    String name = NAMES.get(random.nextInt(NAMES.size()));
    int stay = random.nextInt(3, 7);
    return new Case(
        copies("a", stay, NAMES.get(0), staying),
        copies("b", 8 - stay, name, leaving),
        copies(
            "c",
            random.nextInt(1, 4),
            random.nextBoolean() ? name : NAMES.get(random.nextInt(NAMES.size())),
            newcomers));
  }

  private static List<Mention> copies(
      String prefix, int count, String name, Map<String, String> attrs) {
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      mentions.add(new Mention(prefix + i, null, Mention.Type.PERSON, name, attrs, null));
    }
    return mentions;
  }

  private static List<Mention> union(List<Mention> some, List<Mention> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }

  private static long score(List<Mention> entity) {
    return TestPopulation.score(MODEL, entity);
  }
}
