package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.common.EpochOptions;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.inference.context.InferenceSettings;
import coref.inference.sampler.SamplerSettings;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.store.log.LogEntry;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The loop with a search that only samples by name, and so leaves the idle search much to find. */
@Timeout(120)
final class IdleSearchSchedulerTest {
  private static final InferenceSettings BY_NAME =
      new InferenceSettings(
          0, SamplerSettings.STANDARD, InferenceSettings.PlacementStrategy.NAMES, 0, 100, 64 << 20);

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private EpochLoop loop;
  private final AtomicInteger scans = new AtomicInteger();
  private final AtomicLong clock = new AtomicLong();
  private volatile String intercepted = "ScanBlockingKeysStage";
  private volatile UnaryOperator<Stage> onScan = stage -> stage;

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, 2);
  }

  @AfterEach
  void close() {
    loop.close();
    local.close();
  }

  @Test
  void itPublishesSettledGainsUntilTheyEndAndBeginsAgainOnlyAfterEnoughHasChanged()
      throws Exception {
    appendPeople(0, 600);
    start(Duration.ZERO);
    IdleSearchProgress progress = awaitConverged(1800);
    Manifest first = pointer().at(1).orElseThrow();
    Manifest last = pointer().latest();
    assertThat(progress.slices()).isGreaterThan(1);
    assertThat(progress.epochs()).isPositive().isEqualTo(last.epoch() - 1);
    assertThat(progress.gain()).isEqualTo(last.resolution().score() - first.resolution().score());
    assertThat(last.resolution().entities()).isLessThan(first.resolution().entities() - 300);
    for (long epoch = 1; epoch <= last.epoch(); epoch++) {
      assertThat(pointer().at(epoch).orElseThrow().resolution().settled()).isTrue();
    }

    close();
    open();
    scans.set(0);
    start(Duration.ZERO);
    appendPeople(600, 601);
    assertThat(awaitConverged(1803)).isEqualTo(progress);
    assertThat(scans).hasValue(0);

    appendPeople(601, 700);
    assertThat(awaitConverged(2100).pass()).isGreaterThan(progress.pass());
  }

  @Test
  void newMentionsDoNotWaitForASliceWhichIsTakenUpAgainLater() throws Exception {
    CountDownLatch began = new CountDownLatch(1);
    CountDownLatch interrupted = new CountDownLatch(1);
    onScan =
        stage ->
            (shard, exchange, counters) -> {
              began.countDown();
              try {
                new CountDownLatch(1).await();
              } catch (InterruptedException e) {
                interrupted.countDown();
              }
            };
    appendPeople(0, 600);
    start(Duration.ZERO);
    began.await();
    onScan = stage -> stage;
    appendPeople(600, 601);
    interrupted.await();
    assertThat(awaitConverged(1803).gain()).isPositive();
    assertThat(pointer().at(2).orElseThrow().resolution().mentions()).isEqualTo(1803);
  }

  @Test
  void underAFeedThatNeverPausesAnEpochBeginsWithASliceAndStillHoldsAllThatWaited()
      throws Exception {
    appendPeople(0, 600);
    AtomicInteger people = new AtomicInteger(600);
    // Each epoch brings the next mentions, so the loop is never idle.
    start(Duration.ZERO, candidate -> appendPeople(people.get(), people.incrementAndGet()));
    await(() -> pointer().progress().idleProgress().gain() > 0);
    loop.close();

    Manifest last = pointer().latest();
    for (long epoch = 1; epoch <= last.epoch(); epoch++) {
      assertThat(pointer().at(epoch).orElseThrow().resolution().mentions())
          .isEqualTo(1797 + 3 * epoch);
    }
    Manifest first = pointer().at(1).orElseThrow();
    assertThat(last.resolution().score() - first.resolution().score())
        .isGreaterThanOrEqualTo(pointer().progress().idleProgress().gain());
  }

  @Test
  void theSliceOfAnEpochYieldsToABurst() throws Exception {
    CountDownLatch began = new CountDownLatch(1);
    onScan = stage -> hanging(began::countDown);
    appendPeople(0, 600);
    start(
        Duration.ZERO,
        candidate -> {
          if (candidate.epoch() == 1) {
            appendPeople(600, 601);
          }
        });
    began.await();
    assertThat(pointer().latest().epoch()).isOne();
    appendPeople(601, 700);
    await(() -> pointer().latest().resolution().mentions() == 2100);
    assertThat(pointer().progress().attempts().failures()).isZero();
  }

  @Test
  void newMentionsDoNotWaitForASliceThatIsBeingWritten() throws Exception {
    CountDownLatch writing = new CountDownLatch(1);
    onScan =
        scan -> {
          intercepted = "WriteSegmentsStage";
          onScan = write -> Stage.of(write.channels(), hanging(writing::countDown));
          return scan;
        };
    appendPeople(0, 600);
    start(Duration.ZERO);
    writing.await();
    onScan = stage -> stage;
    appendPeople(600, 601);
    await(() -> pointer().latest().epoch() > 1);
    assertThat(pointer().at(2).orElseThrow().resolution().mentions()).isEqualTo(1803);
    assertThat(awaitConverged(1803).gain()).isPositive();
  }

  @Test
  void aFeedWaitsForASliceOnlyForItsShareOfTheTime() throws Exception {
    onScan = stage -> hanging(() -> {});
    appendPeople(0, 600);
    AtomicInteger people = new AtomicInteger(600);
    start(Duration.ZERO, candidate -> appendPeople(people.get(), people.incrementAndGet()));
    await(() -> scans.get() == 1);
    clock.addAndGet(Duration.ofMillis(1001).toNanos());
    await(() -> pointer().latest().epoch() > 3);

    clock.addAndGet(Duration.ofSeconds(399).toNanos());
    long epoch = pointer().latest().epoch();
    await(() -> pointer().latest().epoch() > epoch + 2);
    assertThat(scans).hasValue(1);

    onScan =
        stage -> {
          clock.addAndGet(Duration.ofMillis(1900).toNanos());
          onScan = next -> next;
          return stage;
        };
    clock.addAndGet(Duration.ofSeconds(2).toNanos());
    await(() -> pointer().progress().idleProgress().slice() == 1);
    assertThat(scans).hasValue(2);
  }

  /** A stage that ends only when it is abandoned. */
  private static Stage hanging(Runnable begun) {
    return (shard, exchange, counters) -> {
      begun.run();
      try {
        new CountDownLatch(1).await();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    };
  }

  @Test
  void theWeightOfDecisionsDoesNotMakeItsGainsLookSmall() throws Exception {
    appendPeople(0, 600);
    for (int person = 0; person < 100; person++) {
      Decision same = new Decision(Decision.Kind.SAME, person + "/0", person + "/1");
      DecisionEvent event =
          new DecisionEvent(same, false, new DecisionEvent.Attribution(person + 1, 0, "", ""));
      local.storage.log().appender().append(LogEntry.of(event)).join();
    }
    start(Duration.ZERO);
    assertThat(awaitConverged(1800).gain()).isPositive();
    assertThat(pointer().latest().resolution().decisions()).isEqualTo(100);
  }

  @Test
  void aSliceThatFailsIsNoFailedEpoch() throws Exception {
    onScan =
        stage -> {
          throw new IllegalStateException("a bug");
        };
    appendPeople(0, 100);
    start(Duration.ZERO);
    await(() -> scans.get() > 0);
    appendPeople(100, 101);
    await(() -> pointer().latest().resolution().mentions() == 303);
    assertThat(pointer().progress().attempts().failures()).isZero();
    assertThat(loop.status().failuresInARow()).isZero();
    assertThat(pointer().latest().epoch()).isEqualTo(2);
  }

  @Test
  void itNeverRunsIfItIsOffOrTheServiceHasNotBeenIdleForLong() throws Exception {
    int people = 0;
    for (String setting : List.of("off", "3600")) {
      appendPeople(people, people + 100);
      long mentions = 3L * (people += 100);
      start(EpochOptions.parseIdleDelay(setting));
      await(() -> pointer().latest().resolution().mentions() == mentions);
      Thread.sleep(200);
      loop.close();
    }
    assertThat(scans).hasValue(0);
  }

  private EpochPointer pointer() {
    return local.storage.pointer();
  }

  /** Three mentions of each, under two forms of the name. */
  private void appendPeople(int from, int to) throws IOException {
    List<Mention> mentions = new ArrayList<>();
    for (int person = from; person < to; person++) {
      Random random = new Random(person * 7919L);
      String given = word(random);
      String family = word(random);
      Map<String, String> attrs =
          Map.of("identifier", "" + (10_000_000 + random.nextInt(80_000_000)), "org", word(random));
      for (String name : List.of(given, given, given.substring(0, 1))) {
        String id = person + "/" + mentions.size() % 3;
        mentions.add(new Mention(id, null, Mention.Type.PERSON, name + " " + family, attrs, null));
      }
    }
    for (LogEntry batch : LogEntry.of(mentions)) {
      local.storage.log().appender().append(batch).join();
    }
  }

  private static String word(Random random) {
    return new String(random.ints(7, 'a', 'z' + 1).toArray(), 0, 7);
  }

  private IdleSearchProgress awaitConverged(long mentions) throws Exception {
    await(
        () -> {
          Manifest latest = pointer().latest();
          return latest.resolution().mentions() == mentions
              && !pointer().progress().idleProgress().hasWork(latest.resolution());
        });
    return pointer().progress().idleProgress();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(2);
    }
  }

  private void start(Duration idleDelay) {
    start(idleDelay, candidate -> {});
  }

  private void start(Duration idleDelay, EpochLoop.SnapshotLoader beforePublishing) {
    EpochLoop started =
        new EpochLoop(
            local.storage,
            new EpochBuilder(
                local.environment,
                (base, mentions) -> new InterceptingWorkers(local.workers.begin(base, mentions)),
                BY_NAME,
                models -> EpochBuilder.inference(models, BY_NAME),
                clock::get),
            beforePublishing,
            new EpochLoop.Settings(
                Duration.ofHours(1),
                Duration.ofMillis(2),
                Duration.ZERO,
                BY_NAME,
                idleDelay,
                Duration.ofDays(1),
                Long.MAX_VALUE));
    loop = started;
    Callable<Void> run =
        () -> {
          started.run();
          return null;
        };
    new Thread(new FutureTask<>(run)).start();
  }

  /** Lets a test replace the first stage of a slice. */
  private final class InterceptingWorkers implements EpochWorkers {
    private final EpochWorkers workers;

    InterceptingWorkers(EpochWorkers workers) {
      this.workers = workers;
    }

    @Override
    public Counters run(Stage stage) {
      if (!stage.name().contains(intercepted)) {
        return workers.run(stage);
      }
      scans.incrementAndGet();
      return workers.run(onScan.apply(stage));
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
