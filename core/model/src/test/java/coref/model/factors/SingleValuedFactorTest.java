package coref.model.factors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.TestRegister;
import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.ValueWords;
import coref.model.comparison.WeightedValue;
import coref.model.features.ParsedName.NameForm;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SingleValuedFactorTest {
  private static final long[] COSTS =
      LongStream.range(0, ComparisonLevel.ALL.size())
          .map(relation -> relation * FixedPoint.NAT)
          .toArray();
  private static final CostsBySource NOISE =
      new CostsBySource(
          new DisagreementCosts(
              SingleValuedField.IDENTIFIER,
              NameVocabulary.empty(true),
              COSTS,
              COSTS,
              COSTS,
              0,
              0,
              0,
              10L * FixedPoint.NAT));

  /** The last source credits no repeats. */
  private static final CostsBySource UNLIKE =
      new CostsBySource(crediting(5), crediting(9, 3), crediting(2, 2), crediting(0));

  private static final CostsBySource ALIKE =
      new CostsBySource(crediting(5), crediting(5), crediting(5));

  private static final CostsBySource MILD_AND_STRICT =
      new CostsBySource(crediting(5), crediting(10, 2));

  private static DisagreementCosts crediting(long nats) {
    return crediting(nats, 1);
  }

  private static DisagreementCosts crediting(long nats, long strictness) {
    long[] costs = LongStream.of(COSTS).map(cost -> cost * strictness).toArray();
    long[] rivalry = new long[costs.length];
    rivalry[ComparisonLevel.TYPO.ordinal()] = costs[ComparisonLevel.TYPO.ordinal()];
    return new DisagreementCosts(
        SingleValuedField.IDENTIFIER,
        NameVocabulary.empty(true),
        costs,
        costs,
        rivalry,
        0,
        nats * FixedPoint.NAT,
        0,
        10L * FixedPoint.NAT);
  }

  private static SingleValuedFactor filings(CostsBySource costs, String code, int... bySource) {
    SingleValuedFactor factor = new SingleValuedFactor(costs);
    for (int source = 0; source < bySource.length; source++) {
      WeightedValue value = WeightedValue.of(new ValueWords(code, 120, 80)).from(source);
      for (int i = 0; i < bySource[source]; i++) {
        factor.add(new SingleValuedFactor(costs, value), 1);
      }
    }
    return factor;
  }

  @ParameterizedTest
  @CsvSource({"3,3,0", "12,12,12", "1000,3,1"})
  void anIdentifierEarnsAsMuchFromSeveralSourcesAsFromOne(int first, int second, int third) {
    assertThat(filings(ALIKE, "47110815", first, second, third).score())
        .isCloseTo(filings(ALIKE, "47110815", first + second + third).score(), within(3L));
  }

  /** The second code is a conflict, or a typo. */
  @ParameterizedTest
  @ValueSource(strings = {"92636271", "47910815"})
  void sourcesVoteTogetherForTheTrueValue(String other) {
    SingleValuedFactor several = filings(ALIKE, "47110815", 3, 3, 3);
    several.add(filings(ALIKE, other, 4, 3), 1);
    SingleValuedFactor one = filings(ALIKE, "47110815", 9);
    one.add(filings(ALIKE, other, 7), 1);
    assertThat(several.topValue()).hasToString("47110815");
    assertThat(several.conflictingMentions()).isEqualTo(one.conflictingMentions());
  }

  @Test
  void aFilingOfAThirdSourceDoesNotRaiseTheCreditOfTheOthers() {
    SingleValuedFactor two = filings(UNLIKE, "47110815", 100, 0, 100);
    SingleValuedFactor own = filings(UNLIKE, "47110815", 0, 200);
    SingleValuedFactor third = filings(UNLIKE, "47110815", 0, 1);
    assertThat(two.scoreWith(third, 1) - two.score())
        .isCloseTo(own.scoreWith(third, 1) - own.score(), within(3L));
  }

  /** The mild source's value overtakes the strict one's, as the true value and as a rival. */
  @Test
  void noFilingLosesByChangingWhichSourceLeads() {
    SingleValuedFactor one = filings(MILD_AND_STRICT, "47110815", 1);
    for (int mild = 1; mild < 50; mild++) {
      SingleValuedFactor factor = filings(MILD_AND_STRICT, "47110815", mild, 30);
      assertThat(factor.scoreWith(one, 1)).isGreaterThan(factor.score());
      factor.add(filings(MILD_AND_STRICT, "92636271", 60, 60), 1);
      assertThat(factor.scoreWith(one, 1) - factor.score())
          .isCloseTo(0, within(20L * FixedPoint.NAT));
    }
  }

  /** Where relatives are many, a conflict costs far more than two renamings. */
  @ParameterizedTest
  @CsvSource({
    "cadihi lujucuho, hekahi hezupuho, higade fucosuku",
    "lmrtsk gvzplr, bdrtfn nmzpdk, lmrtfn gvzpdk",
    "john vexley, james okafor, j brandt"
  })
  void aNameBetweenTwoThatConflictEarnsNoRefund(String one, String other, String third) {
    long[] first = COSTS.clone();
    first[ComparisonLevel.CONFLICT.ordinal()] = 34L * FixedPoint.NAT;
    CostsBySource costs =
        new CostsBySource(
            new DisagreementCosts(
                SingleValuedField.NAME,
                NameVocabulary.empty(true),
                first,
                COSTS,
                COSTS,
                0,
                0,
                0,
                0));
    SingleValuedFactor pair = named(costs, one);
    pair.add(named(costs, other), 1);
    SingleValuedFactor stranger = new SingleValuedFactor(costs);
    for (int copies = 1; copies <= 3; copies++) {
      stranger.add(named(costs, third), 1);
      assertThat(pair.scoreWith(stranger, 1)).isLessThan(pair.score() + stranger.score());
    }
  }

  private static SingleValuedFactor named(CostsBySource costs, String name) {
    ValueWords words =
        new ValueWords(name.split(" ", 2), new int[] {40, 40}, 80, NameForm.PLAIN, null);
    return new SingleValuedFactor(costs, WeightedValue.of(words));
  }

  /** Each source has its own weights, and in the first a code may be a placeholder. */
  @ParameterizedTest
  @CsvSource({"2,0", "5,0", "40,0", "400,0", "3,3", "3,200", "40,200", "400,100"})
  void valuesOfSeveralSourcesScoreByTheirCountsAlone(int codes, int oneInAliased) {
    Random random = new Random(TestRegister.seed());
    assertExact(
        UNLIKE,
        random,
        step -> {
          int code = random.nextInt(20) > step / 100 % 4 ? random.nextInt(codes) : step / 400;
          int source = random.nextInt(1 + random.nextInt(4));
          boolean aliased = oneInAliased > 0 && random.nextInt(oneInAliased) == 0;
          return WeightedValue.of(
                  new ValueWords(
                      new String[] {(1000 + code) + "4711"},
                      new int[] {40 + source},
                      80 + code % 2 + source,
                      NameForm.PLAIN,
                      aliased ? new ValueWords("a" + random.nextInt(30), 80, 40) : null))
              .from(source);
        });
  }

  /** A ballot of many values has an index. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 40})
  void valuesThatAFeederGaveOneFingerprintScoreAsIfEachHadItsOwn(int distinct) {
    List<ValueWords> codes =
        IntStream.range(0, distinct)
            .mapToObj(i -> new ValueWords(i % 2 == 0 ? "4711000" + i : "zq" + 977 * i, 80 + i, 40))
            .toList();
    assertThat(score(codes, code -> new WeightedValue(code.pack(), 7)))
        .isEqualTo(score(codes, WeightedValue::of));
  }

  /** Values come and go, so that at times one is common, and at times none. */
  @ParameterizedTest
  @ValueSource(ints = {70, 150, 1000})
  void manyRareValuesHaveTopValuesThatDependOnTheCountsAlone(int distinct) {
    Random random = new Random(distinct);
    assertExact(random, step -> new ValueWords("4711" + (1000 + random.nextInt(distinct)), 80, 40));
  }

  /** The names take turns as the commonest, and some mentions have no alias. */
  @ParameterizedTest
  @CsvSource({"2,3,2", "2,60,30", "3,1000,20", "2,1000,1000", "12,30,4", "100,100,50"})
  void soDoNamesWithAliases(int names, int aliases, int oneInPlain) {
    Random random = new Random(names + aliases);
    assertExact(
        random,
        step -> {
          int name = random.nextInt(4) == 0 ? random.nextInt(names) : step / 300 % names;
          ValueWords alias = new ValueWords("a" + random.nextInt(aliases), 80, 40);
          return new ValueWords(
              new String[] {"n" + name},
              new int[] {40},
              80,
              NameForm.PLAIN,
              random.nextInt(oneInPlain) == 0 ? null : alias);
        });
  }

  @ParameterizedTest
  @CsvSource({"3,2", "5,300", "40,10"})
  void theCommonestNameLeadsThoughItHasNoMajority(int names, int oneInAliased) {
    Random random = new Random(TestRegister.seed());
    IntFunction<ValueWords> named =
        name ->
            new ValueWords(
                new String[] {"n" + name},
                new int[] {40},
                80,
                NameForm.PLAIN,
                name < 0 || random.nextInt(oneInAliased) == 0
                    ? new ValueWords("a" + random.nextInt(50), 80, 40)
                    : null);
    assertExact(random, step -> named.apply(random.nextInt(names)));

    SingleValuedFactor factor = new SingleValuedFactor(NOISE, WeightedValue.of(named.apply(-1)));
    int[] counts = new int[names];
    for (int step = 0; step < 2000; step++) {
      int name = random.nextInt(names);
      counts[name]++;
      factor.add(new SingleValuedFactor(NOISE, WeightedValue.of(named.apply(name))), 1);
      int most = IntStream.of(counts).max().orElseThrow();
      if (most > 1) {
        int top = Integer.parseInt(factor.topValue().words().words[0].substring(1));
        assertThat(counts[top]).isEqualTo(most);
      }
    }
  }

  private static void assertExact(Random random, IntFunction<ValueWords> values) {
    assertExact(NOISE, random, step -> WeightedValue.of(values.apply(step)));
  }

  private static void assertExact(
      CostsBySource costs, Random random, IntFunction<WeightedValue> values) {
    List<SingleValuedFactor> added = new ArrayList<>();
    SingleValuedFactor factor = new SingleValuedFactor(costs);
    for (int step = 0; step < 1500; step++) {
      if (added.size() > 200 && random.nextInt(9) < 4) {
        factor.add(added.remove(random.nextInt(added.size())), -1);
      } else {
        added.add(new SingleValuedFactor(costs, values.apply(step)));
        factor.add(added.get(added.size() - 1), 1);
      }
      assertThat(factor.topValue()).isNotNull();
      if (step % 10 == 0) {
        SingleValuedFactor anew = new SingleValuedFactor(costs);
        added.forEach(one -> anew.add(one, 1));
        byte[] bytes = bytes(factor);
        assertThat(bytes).isEqualTo(bytes(anew));
        assertThat(factor.score()).isEqualTo(anew.score());
        if (step % 20 == 0) {
          factor = SingleValuedFactor.read(new ByteReader(bytes), costs, false, null);
          assertThat(factor.score()).isEqualTo(anew.score());
        }
      }
    }
  }

  private static byte[] bytes(SingleValuedFactor factor) {
    ByteWriter out = new ByteWriter();
    factor.writeTo(out, false, null);
    return out.toBytes();
  }

  /** The first few have counts of their own, so that fingerprints break no tie among leaders. */
  private static long score(List<ValueWords> codes, Function<ValueWords, WeightedValue> reader) {
    SingleValuedFactor factor = new SingleValuedFactor(NOISE);
    for (int i = 0; i < codes.size(); i++) {
      for (int mention = 0; mention < Math.max(1, 15 - i); mention++) {
        factor.add(new SingleValuedFactor(NOISE, reader.apply(codes.get(i))), 1);
      }
    }
    return factor.score();
  }
}
