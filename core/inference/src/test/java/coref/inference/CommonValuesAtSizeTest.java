package coref.inference;

import static coref.inference.TestPopulation.source;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.Hashes;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassSpec;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.commonvalues.DetectCommonValuesStage;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Unrelated companies that give one placeholder number, in a corpus of three billion mentions. Its
 * model is made for that size, and its other mentions are only counted. The bar is that of the case
 * `placeholders`.
 */
final class CommonValuesAtSizeTest {
  private static final long CORPUS = 3_000_000_000L;
  private static final long DAY = 100_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final InMemoryResolver resolver =
      new InMemoryResolver(3, 2, InferenceSettings.STANDARD, null);
  private final List<Mention> sharing = new ArrayList<>();
  private int sent;

  @BeforeEach
  void load() {
    List<Mention> base = new ArrayList<>(new TestPopulation(1).mentions("base", 6000, 2500));
    for (int i = 0; i < 2500; i++) {
      Mention first = company("GB" + random.nextInt(10_000_000, 99_999_999));
      base.add(first);
      for (int again = random.nextInt(4); again > 0; again--) {
        base.add(new Mention("c" + sent++, null, first.type(), first.name(), first.attrs(), null));
      }
    }
    alsoCount(CORPUS);
    resolver.advance(
        PassSpec.of(source(base), new PassKind.LoadStart(CORPUS / base.size() * CORPUS)));
    alsoCount(0);
    resolver.resolve(source(List.of()));
  }

  @AfterEach
  void close() {
    resolver.close();
  }

  /** The control, which passes. */
  @Test
  void fiveThousandInADayStayApart() {
    days(1, 5000);
    assertThat(entities()).isGreaterThanOrEqualTo(4500);
  }

  @Test
  void fiveThousandInFiveDaysStayApart() {
    days(5, 1000);
    assertThat(entities()).as("the entities of 5,000 companies").isGreaterThanOrEqualTo(4500);
  }

  /** Each refit adds up to 20,000 values to the list, and nothing takes one off. */
  @Test
  void fiveThousandInADayStayApartAfterManyOtherValuesTurnedCommon() {
    beside(
        "AdmitMentionsStage",
        counters -> {
          for (int other = 0; other < 100_000; other++) {
            long[] value = {Hashes.of(other, 7) >>> 1, 64};
            counters.report(DetectCommonValuesStage.COMMON, value);
          }
        });
    resolver.advance(source(List.of(company("GB1234598"))), false);
    days(1, 5000);
    assertThat(entities()).as("the entities of 5,000 companies").isGreaterThanOrEqualTo(4500);
  }

  private void days(int days, int eachDay) {
    for (int epoch = 0; epoch < 10 * days; epoch++) {
      List<Mention> some = IntStream.range(0, eachDay / 10).mapToObj(i -> company("KQZW")).toList();
      sharing.addAll(some);
      alsoCount(DAY / 10);
      resolver.advance(source(some), false);
    }
    alsoCount(0);
    resolver.resolve(source(List.of()));
  }

  /** Each epoch takes so many further mentions. */
  private void alsoCount(long mentions) {
    beside(
        "ReadMentionsStage",
        counters -> {
          counters.add(ReadMentionsStage.READ, mentions);
          counters.add(CounterNames.ADDED, mentions);
        });
  }

  private void beside(String name, Consumer<Counters> more) {
    record Beside(Consumer<Counters> more) implements Stage {
      @Override
      public void run(Shard shard, Exchange exchange, Counters counters) {
        if (shard.index() == 0) {
          more.accept(counters);
        }
      }
    }
    resolver.intercept(stage -> stage.name().contains(name) ? stage.then(new Beside(more)) : stage);
  }

  private int entities() {
    Map<String, Long> entityOf = new HashMap<>();
    resolver.forEachAssignment(entityOf::put);
    Map<Long, Long> sizes =
        sharing.stream().collect(groupingBy(one -> entityOf.get(one.id()), counting()));
    System.out.printf(
        "%,d mentions, a model made for %,d with %d common values: %d companies in %d entities, the largest of %d%n",
        resolver.resolution().mentions(),
        resolver.resolution().model().madeFor(),
        resolver.model().commonValues().size(),
        sharing.size(),
        sizes.size(),
        Collections.max(sizes.values()));
    return sizes.size();
  }

  private Mention company(String number) {
    String name = word(4) + " " + word(3) + " Ltd";
    Map<String, String> attrs = Map.of("identifier", number, "city", word(2));
    return new Mention("c" + sent++, null, Mention.Type.COMPANY, name, attrs, null);
  }

  private String word(int syllables) {
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < syllables; i++) {
      word.append("bcdfghjklmnprstvz".charAt(random.nextInt(17)));
      word.append("aeiou".charAt(random.nextInt(5)));
    }
    return word.toString();
  }
}
