package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.InMemoryWorkers;
import coref.dataflow.RowReader;
import coref.dataflow.Table;
import coref.dataflow.codec.ChunkReader;
import coref.dataflow.plan.Pipeline;
import coref.inference.EpochResolver;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.admission.MentionInput;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.query.MentionScorer.EntityScore;
import coref.query.MentionScorer.Explanation;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import coref.query.screening.Reconciler;
import coref.query.screening.RowCandidate;
import coref.query.screening.Screener;
import coref.query.screening.Shortlist.Limit;
import coref.query.shard.ShardQueryHandler;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;

/** Explanations and reconciliation beside one entity with very many distinct values. */
@TestInstance(Lifecycle.PER_CLASS)
final class MentionScorerTest {
  private static final int SHARDS = 2;
  private static final int RIVALS = 8;
  private static final int SMALL_LIMIT = 4096;
  private static final Map<String, String> GIANT =
      Map.of("identifier", "40417735", "birth_date", "1961-03-14");

  private final Random random = new Random(1);
  private final InMemoryWorkers workers = new InMemoryWorkers(SHARDS, 2);
  private final List<Mention> mentions = new ArrayList<>();
  private SnapshotReader reader;
  private Model model;
  private String giant;

  @BeforeAll
  void resolve() {
    for (int i = 0; i < 1500; i++) {
      Random person = new Random(i / 3 * 7919L);
      String name = word(person) + " " + word(person);
      String born = (1930 + person.nextInt(70)) + "-0" + person.nextInt(1, 10) + "-1" + i / 3 % 10;
      String identifier = Integer.toString(person.nextInt(10_000_000, 99_999_999));
      mentions.add(person("m" + i, name, Map.of("identifier", identifier, "birth_date", born)));
    }
    for (int i = 0; i < 600; i++) {
      Map<String, String> attrs = new HashMap<>(GIANT);
      attrs.put(
          "associates",
          word(random) + " " + word(random) + ";" + word(random) + " " + word(random));
      mentions.add(person("g" + i, "Maria Okafor", attrs));
    }
    mentions.add(
        person(
            "namesake",
            "Maria Okafor",
            Map.of("identifier", "71263980", "birth_date", "1988-11-23")));
    for (int i = 0; i < RIVALS; i++) {
      Map<String, String> attrs =
          new HashMap<>(Map.of("birth_date", "19%d5-0%d-2%d".formatted(i + 2, i + 1, i)));
      if (i < RIVALS - 1) {
        attrs.put("identifier", "" + random.nextInt(10_000_000, 99_999_999));
      }
      for (int copy = i; copy <= RIVALS; copy++) {
        mentions.add(person("rival" + i + "-" + copy, "Ysolde Penhallow", attrs));
      }
    }
    MentionInput input =
        (part, parts, consumer) -> {
          for (int i = part; i < mentions.size(); i += parts) {
            consumer.accept(mentions.get(i));
          }
        };
    ModelStore models = new InMemoryModelStore();
    Pipeline pipeline = new Pipeline(workers);
    ResolutionState resolution =
        new EpochResolver(models, InferenceSettings.STANDARD, null)
            .runEpoch(pipeline, ResolutionState.EMPTY, PassSpec.of(input))
            .resolution();
    QueryIndex.update(pipeline, resolution, 1, PassPosition.ONLY);
    pipeline.await();
    workers.endEpoch();
    model = models.load(resolution.model().address());
    Manifest manifest =
        new Manifest(
            1, 0, Cut.EMPTY, resolution, Manifest.empty(SHARDS, 0).segments(), EpochReport.NONE);
    reader =
        new SnapshotReader(
            manifest,
            (epoch, shard, request) ->
                completedFuture(
                    ShardQueryHandler.answer(
                        new StreamedEntities(workers.rows(shard)),
                        resolution.generation(),
                        request)));
    giant = entityOf("g0");
  }

  @AfterAll
  void close() {
    workers.close();
  }

  /** Fails a query that asks for an entity's row whole. */
  private record StreamedEntities(RowReader rows) implements RowReader {
    @Override
    public byte[] get(Table table, long key) {
      assertThat(table.name()).isNotEqualTo("entities");
      return rows.get(table, key);
    }

    @Override
    public <T> T parse(Table table, long key, Function<ChunkReader, T> parser) {
      return rows.parse(table, key, parser);
    }

    @Override
    public void scan(Table table, long first, long last, Visitor visitor) {
      rows.scan(table, first, last, visitor);
    }
  }

  @Test
  void belowTheLimitAnExplanationIsExactHoweverOftenItIsAskedFor() {
    MentionScorer scorer = scorer(EntitySummaryCache.MAX_BYTES);
    for (String id : List.of("g0", "g1", "g0", "m0")) {
      Summary rest = model.empty();
      Summary lone = null;
      for (Mention mention : mentions) {
        if (mention.id().equals(id)) {
          lone = model.summarize(mention);
        } else if (entityOf(mention.id()).equals(entityOf(id))) {
          rest.add(model.summarize(mention));
        }
      }
      assertThat(explain(scorer, id).own().gain()).isPositive().isEqualTo(rest.gain(lone));
    }
    assertThat(explain(scorer, "namesake").alternatives())
        .anyMatch(other -> other.entityScore().entity().id().equals(giant))
        .noneMatch(other -> other.entityScore().estimated());
  }

  @Test
  void aboveTheLimitAMentionsOwnGainIsRefusedAndNotEstimated() {
    assertThatThrownBy(() -> explain(scorer(SMALL_LIMIT), "g0"))
        .hasRootCauseInstanceOf(EntityTooLargeException.class);
  }

  @Test
  void aboveTheLimitTheEntityIsStillAnAlternativeAndACandidateMarkedAsEstimated() {
    MentionScorer scorer = scorer(SMALL_LIMIT);
    EntityScore alternative = explain(scorer, "namesake").alternatives().get(0).entityScore();
    assertThat(alternative.entity().id()).isEqualTo(giant);
    assertThat(alternative.estimated()).isTrue();

    Map<String, List<String>> attrs = new HashMap<>();
    GIANT.forEach((key, value) -> attrs.put(key, List.of(value)));
    Reconciler.ReconciliationRow row =
        new Reconciler.ReconciliationRow(
            List.of(Mention.Type.PERSON), "Maria Okafor", attrs, Limit.of(5));
    List<RowCandidate> candidates =
        new Reconciler(reader, scorer, Runnable::run).candidates(row).join().candidates();
    assertThat(candidates)
        .map(candidate -> candidate.fit().entity().id())
        .startsWith(giant)
        .contains(entityOf("namesake"));
    assertThat(candidates.get(0).fit().estimated()).isTrue();
    assertThat(candidates.get(0).probability()).isBetween(0.9, 1.0);
    assertThat(candidates.stream().mapToDouble(RowCandidate::probability).sum())
        .isLessThanOrEqualTo(1 + 1e-9);
  }

  @Test
  void nothingOfALargeEntityStaysInMemoryOnceItsTimeIsUp() {
    List<Runnable> due = new ArrayList<>();
    EntitySummaryCache cache = new EntitySummaryCache(Runnable::run, SMALL_LIMIT, due::add);
    var unused = explain(reader.scorer(model, cache), "namesake");
    assertThat(cache.isEmpty()).isFalse();

    due.forEach(Runnable::run);

    assertThat(cache.isEmpty()).isTrue();
  }

  /** The row is a stranger. The smallest namesake has no identifier, and so disagrees least. */
  @Test
  void screeningForOneMatchGivesTheFirstOfTheUsualFive() {
    Screener screener = new Screener(reader, scorer(SMALL_LIMIT), Runnable::run);
    Mention row =
        person(
            "row",
            "Ysolde Penhallow",
            Map.of("birth_date", "1950-12-03", "identifier", "58302714"));
    for (Limit limit : List.of(Screener.DEFAULT_LIMIT, Limit.of(1))) {
      assertThat(
              screener.matches(row, limit, Set.of()).join().candidates().get(0).fit().entity().id())
          .as("%s", limit)
          .isEqualTo(entityOf("rival7-7"));
    }
  }

  private MentionScorer scorer(int maxBytes) {
    return reader.scorer(model, new EntitySummaryCache(Runnable::run, maxBytes, expiry -> {}));
  }

  private Explanation explain(MentionScorer scorer, String id) {
    return scorer.explain(reader.mention(id).join().orElseThrow()).join();
  }

  private String entityOf(String id) {
    return reader.mention(id).join().orElseThrow().entity();
  }

  private static Mention person(String id, String name, Map<String, String> attrs) {
    return new Mention(id, null, Mention.Type.PERSON, name, attrs, null);
  }

  private static String word(Random random) {
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < 3; i++) {
      word.append("bdfgklmnprst".charAt(random.nextInt(12)))
          .append("aeiou".charAt(random.nextInt(5)));
    }
    return word.toString();
  }
}
