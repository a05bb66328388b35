package coref.store.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.decisions.Ruling;
import coref.inference.rounds.Settings;
import coref.inference.rows.Lookup;
import coref.inference.rows.Tables;
import coref.model.Decision;
import coref.model.Mention;
import coref.model.factors.Ties;
import coref.store.Batch;
import coref.store.Manifest;
import coref.store.Segment;
import coref.store.answers.ChangeFeed;
import coref.store.answers.EntityChange;
import coref.store.answers.ShardAnswers;
import coref.store.answers.Shards;
import coref.store.answers.SnapshotReader;
import coref.store.segment.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cuts that would put too much on one shard, whose limit here is 50 KB. */
final class EpochBuilderTest {
  private static final String LONG_TEXT = "appointed director of the company ".repeat(30);
  private static final Settings SEARCH =
      Settings.STANDARD.withMostBytes(50_000).withFullMentions(200);

  @TempDir Path folder;
  private LocalSite local;
  private EpochBuilder builder;
  private Manifest snapshot;
  private int passes;

  @BeforeEach
  void open() throws IOException {
    local = new LocalSite(folder, 4);
    snapshot = local.storage.pointer().latest();
    builder =
        new EpochBuilder(
            local.site,
            (base, mentions) -> {
              passes++;
              return local.workers.begin(base, mentions);
            },
            SEARCH,
            models -> EpochBuilder.inference(models, SEARCH));
  }

  @AfterEach
  void close() {
    local.close();
  }

  @Test
  void aFloodUnderOneIdIsTakenInPassesAndNoBodyIsLost() throws IOException {
    build(400, i -> mention("one", "Maria " + (1000 + i), LONG_TEXT, 0));
    assertThat(passes).isGreaterThan(4);
    assertThat(snapshot.epoch()).isOne();
    assertThat(snapshot.resolution().conflicts()).isEqualTo(399);
    assertThat(resolved()).extracting(Mention::name).containsExactly("Maria 1000");
  }

  @Test
  void aCutOfTwoFullEpochsIsTakenInTwoPasses() throws IOException {
    build(1600, i -> mention("m" + i, "Maria " + i / 4, null, 0));
    assertThat(passes).isEqualTo(2);
    assertThat(snapshot.epoch()).isOne();
    assertThat(resolved()).hasSize(1600);
    assertThat(created().stream().mapToLong(EntityChange::mentions).sum()).isEqualTo(1600);
    assertThat(created()).hasSize((int) snapshot.resolution().entities());
  }

  @Test
  void shortRevisionsOfLongBodiesAreTakenInPasses() throws IOException {
    build(800, i -> mention("m" + i, "Maria " + i, LONG_TEXT, 0));
    assertThat(passes).as("distinct ids spread evenly").isOne();
    build(800, i -> mention("m" + i, "Maria " + i, null, 1));
    assertThat(passes).isGreaterThan(4);
    assertThat(snapshot.epoch()).isEqualTo(2);
    assertThat(snapshot.resolution().mentions()).isEqualTo(800);
    assertThat(resolved()).hasSize(800).allMatch(mention -> mention.revision() == 1);
  }

  @Test
  void aFloodOfRulingsIsTakenInPassesAndTheLastOnEachDecisionHolds() throws IOException {
    build(12, i -> mention("m" + i, "Maria " + i, null, 0));
    for (int ticket = 1; ticket <= 15; ticket++) {
      Decision decision = new Decision(Decision.Kind.SAME, "m11", "m" + ticket % 10);
      Ruling ruling = new Ruling(decision, ticket > 10, new Ruling.Signature(ticket, 0, "", ""));
      local.storage.log().appender().append(Batch.of(ruling)).join();
    }
    build(0, i -> null);
    assertThat(passes).isGreaterThan(4);
    assertThat(snapshot.resolution().decisions()).isEqualTo(5);
    assertThat(Math.round((double) snapshot.resolution().score() / Ties.WEIGHT)).isEqualTo(5);
  }

  private static Mention mention(String id, String name, String context, long revision) {
    return new Mention(id, null, Mention.Type.PERSON, name, Map.of(), context, revision, Map.of());
  }

  private void build(int count, IntFunction<Mention> mentions) throws IOException {
    for (Batch batch : Batch.of(IntStream.range(0, count).mapToObj(mentions).toList())) {
      local.storage.log().appender().append(batch).join();
    }
    passes = 0;
    snapshot = builder.build(snapshot, local.storage.log().cut(snapshot.cut()), 0);
  }

  private List<EntityChange> created() {
    Shards shards =
        (epoch, shard, request) -> {
          try (ShardView view = local.site.segments().open(snapshot.segments().get(shard))) {
            int generation = snapshot.resolution().generation();
            return CompletableFuture.completedFuture(
                ShardAnswers.answer(view, generation, request));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        };
    ChangeFeed feed = ChangeFeed.of(0, 1, List.of(EntityChange.Kind.CREATED));
    return new SnapshotReader(snapshot, shards)
        .changes(feed, SnapshotReader.MAX_LIMIT)
        .join()
        .items();
  }

  private List<Mention> resolved() throws IOException {
    List<Mention> mentions = new ArrayList<>();
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView view = local.site.segments().open(stack)) {
        view.scan(Tables.MENTIONS, (handle, row) -> mentions.add(Lookup.mentionOf(row)));
      }
    }
    return mentions;
  }
}
