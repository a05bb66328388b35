package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.TestPopulation;
import coref.inference.context.CounterNames;
import coref.inference.schema.InferenceTables;
import coref.model.mentions.Mention;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Feeds the real loop. Each snapshot has to be sound, and settled just if no probe is left. */
@Timeout(300)
final class ShortEpochsTest {
  private static final int BASE = 3000;
  private static final int PEOPLE = 700;
  private static final Duration COSTLY_EPOCHS = Duration.ofMillis(1);

  @TempDir Path folder;
  private final TestPopulation people = new TestPopulation(7);
  private final Map<String, Mention> sent = new HashMap<>();
  private final List<Manifest> snapshots = new ArrayList<>();
  private final List<Map<String, String>> assignments = new ArrayList<>();
  private LocalTestEnvironment local;
  private IngestLog.Appender log;

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, 4);
    log = local.storage.log().appender();
  }

  @AfterEach
  void close() {
    log.close();
    local.close();
  }

  @Test
  void aSteadyFeedGetsASettledSnapshotInEveryFourEpochs() throws Exception {
    SplittableRandom random = new SplittableRandom(7);
    feed(
        COSTLY_EPOCHS,
        11,
        step -> {
          List<Mention> batch = new ArrayList<>(people.mentions("f" + step + "-", 40, 2 * PEOPLE));
          batch.add(people.mention("base" + random.nextInt(100), random.nextInt(PEOPLE), 1 + step));
          return batch;
        });

    assertThat(shapes()).startsWith("FsssFs");
    // A short epoch that happens to settle, an S here, begins the count again.
    StringBuilder series = new StringBuilder();
    for (Manifest snapshot : snapshots.subList(0, 11)) {
      series.append(!isShort(snapshot) ? 'F' : snapshot.resolution().settled() ? 'S' : 's');
    }
    assertThat(series).matches("F(sssF|s{0,2}S)*s{0,3}");
    assertThat(snapshots)
        .allMatch(snapshot -> isShort(snapshot) || snapshot.resolution().settled())
        .anyMatch(snapshot -> !snapshot.resolution().settled());
    assertThat(snapshots.stream().filter(ShortEpochsTest::isShort))
        .allMatch(snapshot -> snapshot.report().stages().size() <= 19)
        .allMatch(snapshot -> snapshot.report().rounds().size() <= 2);
  }

  @Test
  void aShortEpochJoinsOldEntitiesByItsEvidence() throws Exception {
    Map<String, String> byAddress =
        Map.of("address", "17 Quillon Road", "birth_date", "1961-03-14");
    Map<String, String> byNumber = Map.of("identifier", "40417735");
    Map<String, String> both = new HashMap<>(byAddress);
    both.putAll(byNumber);
    feed(
        COSTLY_EPOCHS,
        3,
        step -> {
          List<Mention> batch = new ArrayList<>(people.mentions("f" + step + "-", 40, 2 * PEOPLE));
          if (step == 0) {
            batch.add(person("a", "Maria Okafor", byAddress));
            batch.add(person("b", "Maria Lindqvist", byNumber));
          } else if (step == 1) {
            batch.add(person("link", "Maria Okafor", both));
            batch.add(person("other link", "Maria Lindqvist", both));
          }
          return batch;
        });

    assertThat(shapes()).startsWith("Fs");
    assertThat(assignments.get(0).get("a")).isNotEqualTo(assignments.get(0).get("b"));
    Map<String, String> after = assignments.get(1);
    assertThat(after.get("a")).isEqualTo(after.get("b")).isEqualTo(after.get("link"));
  }

  @Test
  void noEpochIsShortWhereEpochsAreCheap() throws Exception {
    feed(Duration.ZERO, 3, step -> people.mentions("f" + step + "-", 40, PEOPLE));
    assertThat(shapes()).doesNotContain("s");
  }

  @Test
  void noEpochIsShortWhileAClientWaits() throws Exception {
    local.storage.pointer().requests().requestSettlingUntil(Long.MAX_VALUE);
    feed(COSTLY_EPOCHS, 3, step -> people.mentions("f" + step + "-", 40, PEOPLE));
    assertThat(shapes()).doesNotContain("s");
  }

  @Test
  void neitherALargeEpochNorTheNextIsShort() throws Exception {
    feed(COSTLY_EPOCHS, 4, step -> people.mentions("f" + step + "-", step == 1 ? 500 : 40, PEOPLE));
    assertThat(shapes()).startsWith("FFFs");
  }

  private static Mention person(String id, String name, Map<String, String> attributes) {
    return new Mention(id, null, Mention.Type.PERSON, name, attributes, null);
  }

  /** Each batch is sent while an epoch runs. The first waits until the base has settled. */
  private void feed(Duration burstWindow, int batches, IntFunction<List<Mention>> batch)
      throws Exception {
    send(people.mentions("base", BASE, PEOPLE));
    int[] step = {0};
    boolean[] isFinished = {false};
    EpochLoop.SnapshotLoader judge =
        snapshot -> {
          if (step[0] > 0) {
            check(snapshot);
          }
          boolean settled = snapshot.resolution().settled();
          if (step[0] < batches && (step[0] > 0 || settled)) {
            send(batch.apply(step[0]++));
          } else {
            isFinished[0] = settled;
          }
        };
    EpochLoop.Settings settings =
        new EpochLoop.Settings(Duration.ofHours(1), Duration.ofMillis(2), burstWindow);
    try (EpochLoop loop = new EpochLoop(local.environment, local.workers, judge, settings)) {
      loop.runWhile(() -> !isFinished[0] && loop.status().failuresInARow() == 0);
      assertThat(loop.status().lastError()).isNull();
    }
  }

  private void send(List<Mention> mentions) {
    mentions.forEach(mention -> sent.put(mention.id(), mention));
    LogEntry.of(mentions).forEach(entry -> log.append(entry).join());
  }

  private void check(Manifest snapshot) throws IOException {
    try (StoredSnapshot stored = new StoredSnapshot(local, snapshot)) {
      Map<String, List<Mention>> entities = stored.check();
      assertThat(entities.values().stream().flatMap(List::stream))
          .hasSameSizeAs(sent.keySet())
          .allMatch(mention -> mention.equals(sent.get(mention.id())));
      assertThat(
              stored.digests().keySet().stream()
                  .anyMatch(table -> table.endsWith(InferenceTables.UNSETTLED.name())))
          .as("probes are left")
          .isEqualTo(!snapshot.resolution().settled());
      Map<String, String> entityOf = new HashMap<>();
      entities.forEach((id, members) -> members.forEach(it -> entityOf.put(it.id(), id)));
      snapshots.add(snapshot);
      assignments.add(entityOf);
    }
  }

  /** A letter for each epoch since the base: s for a short one, and F for a full one. */
  private String shapes() {
    return String.join("", snapshots.stream().map(it -> isShort(it) ? "s" : "F").toList());
  }

  private static boolean isShort(Manifest snapshot) {
    return snapshot.report().totals().containsKey(CounterNames.SHORT_PASSES);
  }
}
