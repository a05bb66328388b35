package coref.inference;

import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.KeyRange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RecoveryPass;
import coref.inference.pass.PassSpec;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Model;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Values that turn common after the fit. */
final class CommonValuesTest {
  private static final int SHARDS = 3;

  private final long seed = TestPopulation.seed();
  private final TestPopulation people = new TestPopulation(seed);
  private final SplittableRandom random = new SplittableRandom(seed);
  private final Map<String, Mention> corpus = new HashMap<>();
  private final InMemoryResolver resolver =
      new InMemoryResolver(SHARDS, 2, InferenceSettings.STANDARD.withSliceMentions(1000), null);

  private void settleOnABase() {
    resolver.resolve(send(people.mentions("base", 10_500, 4000)));
  }

  @AfterEach
  void close() {
    resolver.close();
  }

  @Test
  void placeholdersThatTrickleInStopCountingAndWhatTheyFusedComesApart() {
    settleOnABase();
    List<Mention> numbered = some(200, i -> withPlaceholderNumber("n" + i));
    List<Mention> named = some(200, i -> withPlaceholderName("p" + i));
    resolver.resolve(send(numbered.subList(0, 15)));
    assertThat(entitiesOf(numbered.subList(0, 15))).as("before it is common").isLessThan(15);

    for (int from = 0; from < 200; from += 25) {
      List<Mention> sent = new ArrayList<>(numbered.subList(from, from + 25));
      sent.addAll(named.subList(from, from + 25));
      resolver.advance(send(sent), false);
    }
    assertThat(resolver.model().commonValues().size()).isEqualTo(2);
    assertThat(entitiesOf(numbered)).isGreaterThan(190);
    assertThat(entitiesOf(named)).isGreaterThan(190);
    assertThat(Model.fromBytes(resolver.model().toBytes()).commonValues().size()).isEqualTo(2);
  }

  @Test
  void placeholdersThatComeInAnEpochThatHasKeptFailingAreListedByItsLastPass() {
    settleOnABase();
    List<Mention> numbered = some(200, i -> withPlaceholderNumber("n" + i));
    List<Mention> named = some(200, i -> withPlaceholderName("p" + i));
    RecoveryPass isolated =
        new RecoveryPass(RecoveryPass.RecoveryAction.RESOLVE, KeyRange.ALL, null);

    resolver.advance(PassSpec.of(send(numbered), isolated));
    resolver.advance(PassSpec.of(send(named), isolated));
    resolver.resolve(PassSpec.of(source(List.of())).endingRecovery());

    assertThat(resolver.model().commonValues().size()).isEqualTo(2);
    assertThat(entitiesOf(numbered)).isGreaterThan(190);
    assertThat(entitiesOf(named)).isGreaterThan(190);
  }

  @Test
  void aFitFindsThePlaceholderIdentifiersInItsSample() {
    TrainingSample sample = new TrainingSample(1);
    some(300, i -> withPlaceholderNumber("n" + i)).forEach(sample::offer);
    Model model =
        ModelFitter.fit(new TrainingSampleBySource(SourceClassifier.ONE, List.of(sample)));
    assertThat(model.commonValues().size()).isOne();
  }

  @Test
  void aGiantKeepsItsOwnNameAndIdentifier() {
    settleOnABase();
    resolver.resolve(send(some(3000, i -> people.mention("g" + i, 77_777, 0))));
    assertThat(resolver.model().commonValues().size()).isZero();
  }

  @Test
  void aPlaceholderThatComesWhileTheCorpusIsRescoredIsKnownToTheNewModel() {
    settleOnABase();
    resolver.advance(source(List.of()), true);
    assertThat(resolver.resolution().refit().phase()).isEqualTo(RefitPhase.RESCORING);
    List<Mention> numbered = some(200, i -> withPlaceholderNumber("n" + i));
    resolver.advance(send(numbered), false);
    while (!resolver.resolution().settled()) {
      assertThat(entitiesOf(numbered)).isGreaterThan(190);
      resolver.advance();
    }
    assertThat(resolver.resolution().generation()).isOne();
    assertThat(entitiesOf(numbered)).isGreaterThan(190);
  }

  @Test
  void aRefitTakesAnIdentifierOffTheListOnceItsWrongHoldersAreErased() {
    settleOnABase();
    List<Mention> own =
        some(
            8,
            i ->
                person(
                    "o" + i,
                    i < 4 ? "Maria Okafor" : "Maria Lindqvist",
                    Map.of("identifier", "QX7741203")));
    resolver.resolve(send(own));
    List<Mention> wrong = some(200, i -> withPlaceholderNumber("n" + i));
    resolver.resolve(send(wrong));
    assertThat(entitiesOf(own)).isEqualTo(2);
    resolver.resolve(source(wrong.stream().map(one -> Mention.tombstone(one.id())).toList()));
    wrong.forEach(one -> corpus.remove(one.id()));

    for (int refit = 0; refit < 2; refit++) {
      resolver.advance(source(List.of()), true);
      resolver.resolve(source(List.of()));
      assertThat(resolver.model().commonValues().size()).isZero();
      assertThat(entitiesOf(own)).isOne();
    }
  }

  @Test
  void noStageOfADayReadsAllOfATableButThatOfTheHolders() {
    settleOnABase();
    resolver.resolve(send(some(15, i -> withPlaceholderNumber("early" + i))));
    Map<String, Long> scanned = new ConcurrentHashMap<>();
    resolver.intercept(
        stage ->
            Stage.of(
                stage.channels(),
                (shard, exchange, counters) ->
                    stage.run(counting(shard, scanned), exchange, counters)));
    List<Mention> day = new ArrayList<>(some(200, i -> withPlaceholderNumber("n" + i)));
    day.addAll(people.mentions("day", 100, 4000));

    resolver.resolve(send(day));

    assertThat(resolver.model().commonValues().size()).isOne();
    InferenceTables tables = InferenceTables.of(resolver.resolution().generation());
    assertThat(scanned.remove(tables.holders().name())).isPositive();
    assertThat(scanned).allSatisfy((table, rows) -> assertThat(rows).as(table).isLessThan(100));
  }

  /** Adds up the rows that scans visit in each table that outlasts an epoch. */
  private static Shard counting(Shard shard, Map<String, Long> scanned) {
    InvocationHandler handler =
        (proxy, method, args) -> {
          if (method.getName().equals("scan") && ((Table) args[0]).kind() != Table.Kind.SCRATCH) {
            Shard.Visitor visitor = (Shard.Visitor) args[args.length - 1];
            args[args.length - 1] =
                (Shard.Visitor)
                    (key, row) -> {
                      scanned.merge(((Table) args[0]).name(), 1L, Long::sum);
                      return visitor.visit(key, row);
                    };
          }
          return method.invoke(shard, args);
        };
    return (Shard)
        Proxy.newProxyInstance(Shard.class.getClassLoader(), new Class<?>[] {Shard.class}, handler);
  }

  /** Each purge has a refit. */
  @Test
  void aRefitLeavesNoHashOfAnErasedMentionAmongTheHolders() {
    settleOnABase();
    long before = bytesOfHolders();
    resolver.resolve(source(List.of(withPlaceholderNumber("erased"))));
    resolver.resolve(source(List.of(Mention.tombstone("erased"))));
    assertThat(bytesOfHolders()).isGreaterThan(before);

    resolver.advance(source(List.of()), true);
    resolver.resolve(source(List.of()));

    assertThat(bytesOfHolders()).isEqualTo(before);
  }

  private long bytesOfHolders() {
    LongAdder bytes = new LongAdder();
    for (int shard = 0; shard < SHARDS; shard++) {
      RowReader rows = resolver.shardFor(new Sharding(SHARDS).firstKey(shard)).rows();
      for (int generation = 0; generation < 2; generation++) {
        rows.scan(
            InferenceTables.of(generation).holders(),
            (key, row) -> {
              bytes.add(row.length);
              return true;
            });
      }
    }
    return bytes.sum();
  }

  /** It would pass for one woman who has changed her name. */
  private Mention withPlaceholderNumber(String id) {
    String family = word();
    return person(id, "Maria " + family, Map.of("identifier", "QX7741203"));
  }

  private Mention withPlaceholderName(String id) {
    LocalDate born = LocalDate.of(1940, 1, 1).plusDays(random.nextInt(20_000));
    return person(id, "Nomen Nescio", Map.of("birth_date", born.toString(), "city", word()));
  }

  private String word() {
    StringBuilder word = new StringBuilder();
    random.ints(9, 'a', 'z' + 1).forEach(word::appendCodePoint);
    return word.toString();
  }

  private long entitiesOf(List<Mention> mentions) {
    Map<String, Long> entityOf = InvariantChecker.of(resolver, corpus);
    return mentions.stream().map(mention -> entityOf.get(mention.id())).distinct().count();
  }

  private static Mention person(String id, String name, Map<String, String> attrs) {
    return new Mention(id, null, Mention.Type.PERSON, name, attrs, null);
  }

  private static List<Mention> some(int count, IntFunction<Mention> maker) {
    return IntStream.range(0, count).mapToObj(maker).toList();
  }

  private MentionInput send(List<Mention> mentions) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    return source(mentions);
  }
}
