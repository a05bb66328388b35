package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.model.mentions.Mention;
import coref.store.log.LogEntry;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When the loop, with the idle search off, does a large expansion that a day has queued. */
@Timeout(300)
final class QueuedExpansionsTest {
  @TempDir Path folder;
  private final AtomicLong clock = new AtomicLong();
  private LocalTestEnvironment local;
  private EpochLoop loop;
  private int strangers;
  private long queued;
  private volatile UnaryOperator<Stage> onStage = stage -> stage;

  @BeforeEach
  void queueAnExpansion() throws Exception {
    local = new LocalTestEnvironment(folder, 2);
    InferenceSettings search = InferenceSettings.STANDARD;
    EpochBuilder builder =
        new EpochBuilder(
            local.environment,
            (base, mentions) -> new InterceptingWorkers(local.workers.begin(base, mentions)),
            search,
            models -> EpochBuilder.inference(models, search),
            clock::get);
    EpochLoop.Settings settings =
        new EpochLoop.Settings(Duration.ofHours(1), Duration.ofMillis(1), Duration.ZERO);
    loop = new EpochLoop(local.storage, builder, candidate -> {}, settings);
    appendStrangers(12_000);
    appendFilings(0, 2000);
    turn(Duration.ZERO);
    while (!latest().resolution().settled()) {
      turn(Duration.ZERO);
    }
    appendFilings(2000, 2600);
    Manifest day = turn(Duration.ofHours(1));
    assertThat(day.resolution().settled()).isTrue();
    assertThat(day.resolution().hasNoWorkLeft()).isFalse();
    queued = day.resolution().queuedExpansions();
    assertThat(queued).isGreaterThan(2000);
  }

  @AfterEach
  void close() {
    loop.close();
    local.close();
  }

  @Test
  void inTheFirstLull() throws Exception {
    long day = latest().epoch();
    assertThat(turn(Duration.ofMillis(400)).epoch()).isEqualTo(day);

    Manifest next = turn(Duration.ofMillis(100));
    assertThat(next.epoch()).isEqualTo(day + 1);
    assertThat(hasExpanded(next)).isTrue();
    assertThat(next.resolution().queuedExpansions()).isZero();
    // The epoch that settled it would not yield.
    assertThat(next.resolution().hasNoWorkLeft()).isTrue();
  }

  @Test
  void mentionsThatComeMeanwhileDoNotWaitForIt() throws Exception {
    long day = latest().epoch();
    onStage =
        stage ->
            !stage.name().contains("InitialClustering")
                ? stage
                : Stage.of(stage.channels(), (shard, exchange, counters) -> hangBesideAMention());
    assertThat(turn(Duration.ofSeconds(5)).epoch()).isEqualTo(day);

    onStage = stage -> stage;
    Manifest next = turn(Duration.ZERO);
    assertThat(next.resolution().mentions()).isEqualTo(strangers + 2600);
    assertThat(hasExpanded(next)).isFalse();
    assertThat(local.storage.pointer().progress().attempts().failures()).isZero();
    assertThat(hasExpanded(turn(Duration.ofSeconds(5)))).isTrue();
  }

  private void hangBesideAMention() {
    try {
      synchronized (this) {
        appendStrangers(1);
      }
      new CountDownLatch(1).await();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void ifItFailsInALullAnOrdinaryEpochTakesItUp() throws Exception {
    long day = latest().epoch();
    onStage =
        stage -> {
          throw new IllegalStateException("a node is lost");
        };
    assertThat(turn(Duration.ofSeconds(5)).epoch()).isEqualTo(day);

    onStage = stage -> stage;
    assertThat(hasExpanded(turn(Duration.ZERO))).isTrue();
  }

  @Test
  void withinHalfAMinuteAndWhollyUnderAFeedThatNeverPauses() throws Exception {
    for (int turn = 1; turn <= 3; turn++) {
      appendStrangers(1);
      assertThat(hasExpanded(turn(Duration.ofSeconds(10)))).isEqualTo(turn == 3);
    }
    assertThat(latest().resolution().hasNoWorkLeft()).isTrue();
  }

  @Test
  void withTheNextEpochOfAFeedIfAClientWaits() throws Exception {
    local.storage.pointer().requests().requestSettlingUntil(latest().epoch());
    appendStrangers(1);
    assertThat(hasExpanded(turn(Duration.ZERO))).isFalse();

    local.storage.pointer().requests().requestSettlingUntil(latest().epoch() + 2);
    appendStrangers(450);
    assertThat(hasExpanded(turn(Duration.ZERO))).as("a day is not held up").isFalse();
    appendStrangers(1);
    assertThat(hasExpanded(turn(Duration.ZERO))).isTrue();
    assertThat(latest().resolution().hasNoWorkLeft()).isTrue();
  }

  @Test
  void notWithTheLateRequestsOfADay() throws Exception {
    appendStrangers(450);
    assertThat(hasExpanded(turn(Duration.ofMinutes(3)))).isFalse();
    appendStrangers(5);
    assertThat(hasExpanded(turn(Duration.ofSeconds(1)))).isFalse();
    appendStrangers(5);
    assertThat(hasExpanded(turn(Duration.ofMinutes(2)))).isTrue();
  }

  @Test
  void withinTenMinutesIfDaysFollowEachOther() throws Exception {
    for (int day = 1; day <= 2; day++) {
      appendStrangers(450);
      assertThat(hasExpanded(turn(Duration.ofMinutes(5)))).isEqualTo(day == 2);
    }
  }

  private boolean hasExpanded(Manifest snapshot) {
    boolean taken = snapshot.report().totals().containsKey(CounterNames.QUEUES_TAKEN);
    assertThat(snapshot.resolution().queuedExpansions() < queued).isEqualTo(taken);
    return taken;
  }

  /** The newest snapshot after so much time, and then one turn of the loop. */
  private Manifest turn(Duration later) throws Exception {
    clock.addAndGet(later.toNanos());
    AtomicInteger turns = new AtomicInteger();
    loop.runWhile(() -> turns.getAndIncrement() == 0);
    return latest();
  }

  private Manifest latest() throws IOException {
    return local.storage.pointer().latest();
  }

  /** Of one person, with so many mistyped dates that the entity looks like a false merge. */
  private void appendFilings(int from, int to) throws IOException {
    List<Mention> filings = new ArrayList<>();
    for (int i = from; i < to; i++) {
      String typo = "19%d-0%d-1%d".formatted(20 + i % 71, 1 + i % 9, i % 7);
      boolean mistyped = i % 5 == 0 || i >= 2000;
      Map<String, String> attrs =
          Map.of(
              "identifier", "77314321",
              "address", "17 Polwick Road",
              "email", "quorra@example.com",
              "birth_date", mistyped ? typo : "1961-03-14");
      filings.add(new Mention("f" + i, null, Mention.Type.PERSON, "Quorra Zyxwell", attrs, null));
    }
    append(filings);
  }

  private void appendStrangers(int count) throws IOException {
    List<Mention> mentions = new ArrayList<>();
    for (int end = strangers + count; strangers < end; strangers++) {
      Random random = new Random(strangers / 3 * 7919L);
      String name = word(random) + " " + word(random);
      String born = "19%d-0%d-1%d".formatted(20 + random.nextInt(70), 1 + random.nextInt(9), 0);
      Map<String, String> attrs =
          Map.of(
              "identifier",
              "" + (10_000_000 + random.nextInt(80_000_000)),
              "org",
              word(random),
              "birth_date",
              born);
      mentions.add(new Mention("s" + strangers, null, Mention.Type.PERSON, name, attrs, null));
    }
    append(mentions);
  }

  private static String word(Random random) {
    return new String(random.ints(7, 'a', 'z' + 1).toArray(), 0, 7);
  }

  private void append(List<Mention> mentions) throws IOException {
    for (LogEntry batch : LogEntry.of(mentions)) {
      local.storage.log().appender().append(batch).join();
    }
  }

  private final class InterceptingWorkers implements EpochWorkers {
    private final EpochWorkers workers;

    InterceptingWorkers(EpochWorkers workers) {
      this.workers = workers;
    }

    @Override
    public Counters run(Stage stage) {
      return workers.run(onStage.apply(stage));
    }

    @Override
    public Sharding sharding() {
      return workers.sharding();
    }

    @Override
    public List<StageReport> reports() {
      return workers.reports();
    }

    @Override
    public void close() {
      workers.close();
    }
  }
}
