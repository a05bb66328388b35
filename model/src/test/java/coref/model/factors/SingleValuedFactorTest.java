package coref.model.factors;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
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

  private static void assertExact(Random random, IntFunction<ValueWords> values) {
    List<SingleValuedFactor> added = new ArrayList<>();
    SingleValuedFactor factor = new SingleValuedFactor(NOISE);
    for (int step = 0; step < 1500; step++) {
      if (added.size() > 200 && random.nextInt(9) < 4) {
        factor.add(added.remove(random.nextInt(added.size())), -1);
      } else {
        added.add(new SingleValuedFactor(NOISE, WeightedValue.of(values.apply(step))));
        factor.add(added.get(added.size() - 1), 1);
      }
      assertThat(factor.topValue()).isNotNull();
      if (step % 10 == 0) {
        SingleValuedFactor anew = new SingleValuedFactor(NOISE);
        added.forEach(one -> anew.add(one, 1));
        byte[] bytes = bytes(factor);
        assertThat(bytes).isEqualTo(bytes(anew));
        assertThat(factor.score()).isEqualTo(anew.score());
        if (step % 20 == 0) {
          factor = SingleValuedFactor.read(new ByteReader(bytes), NOISE, false, null);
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
