package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.distributor.rebuild.Purger;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.model.mentions.Mention;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.ErasureState.PurgeProgress;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The real loop purges and refits, while days arrive at every kind of stage that it runs. */
@Tag("slow")
@Timeout(600)
final class DayPrecedenceTest {
  private static final int SHARDS = 2;
  private static final int BASE = 42_000;
  private static final int DAY = 1000 * SHARDS;

  /** Stages that a day never needs. */
  private static final Pattern UPKEEP =
      Pattern.compile("RewriteShards|RequestTerms|SendTerms|SketchStored|CollectTrainingSample");

  private final AtomicLong clock = new AtomicLong();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Set<String> struck = new ConcurrentSkipListSet<>();
  private LocalTestEnvironment local;
  private EpochLoop loop;
  private volatile int sent;

  /** Is told of each stage once it has run, with the phases of the snapshot that it ran on. */
  private volatile Consumer<String> afterStage = stage -> {};

  private volatile EpochLoop.SnapshotLoader beforePublishing = next -> {};

  @BeforeEach
  void load(@TempDir Path folder) throws Exception {
    System.setProperty(Purger.STEP_BYTES_PROPERTY, "1");
    local = new LocalTestEnvironment(folder, SHARDS);
    send(0, BASE);
    InferenceSettings search = InferenceSettings.STANDARD;
    EpochBuilder builder =
        new EpochBuilder(
            local.environment,
            this::watchedWorkers,
            search,
            models -> EpochBuilder.inference(models, search),
            clock::get);
    loop =
        new EpochLoop(
            local.storage,
            builder,
            next -> beforePublishing.load(next),
            new EpochLoop.Settings(Duration.ofHours(1), Duration.ofMillis(2), Duration.ZERO));
    new Thread(new FutureTask<>(this::runLoop)).start();
    await(snapshot -> snapshot.resolution().mentions() == BASE && snapshot.resolution().settled());
  }

  private Void runLoop() throws DeposedException {
    loop.run();
    return null;
  }

  @AfterEach
  void close() {
    loop.close();
    local.close();
    System.clearProperty(Purger.STEP_BYTES_PROPERTY);
  }

  @Test
  void noStageOfUpkeepBeginsWhileADayWaitsAndThePurgeStillEnds() throws Exception {
    afterStage =
        stage -> {
          if (!stage.startsWith("none none") && !dayWaits() && struck.add(stage)) {
            sendDay();
          }
        };
    beforePublishing =
        next -> {
          Manifest base = latest();
          if (isDay(base, next) && !slices(next).equals(slices(base))) {
            violations.add("the day of epoch " + next.epoch() + " has advanced the refit");
          }
        };
    requestPurge();

    await(snapshot -> snapshot.erasures().rewritten() == 1 && !dayWaits());

    assertThat(violations).isEmpty();
    assertThat(loop.status().failuresInARow()).isZero();
    for (String expected :
        List.of(
            "FITTING .*CollectTrainingSample",
            "RESCORING .*SummarizeForRefit",
            "RESCORING .*WriteSegments",
            "REFITTING .*RewriteShards",
            "REWRITING .*RewriteShards",
            "REWRITING .*SketchStored",
            "COPYING .*RewriteShards")) {
      assertThat(struck).anyMatch(Pattern.compile(expected).asPredicate());
    }
    try (StoredSnapshot stored = new StoredSnapshot(local, latest())) {
      assertThat(stored.check().values().stream().mapToInt(List::size).sum()).isEqualTo(sent - 1);
    }
  }

  @Test
  void aDayAndItsLateRequestsAreSettledBeforeThePurgeGoesOn() throws Exception {
    List<Manifest> sinceDay = new CopyOnWriteArrayList<>();
    beforePublishing =
        next -> {
          RefitProgress refit = next.resolution().refit();
          if (!sinceDay.isEmpty()) {
            sinceDay.add(next);
            send(sent, sinceDay.size() == 2 ? sent + 10 : sent);
          } else if (refit != null && refit.phase() == RefitPhase.RESCORING) {
            sinceDay.add(next);
            sendDay();
          }
        };
    requestPurge();

    await(snapshot -> snapshot.erasures().rewritten() == 1);

    Manifest settled =
        sinceDay.stream().skip(2).filter(it -> it.resolution().hasNoWorkLeft()).findFirst().get();
    assertThat(settled.resolution().mentions()).isEqualTo(sent - 1);
    assertThat(slices(settled)).isEqualTo(slices(sinceDay.get(0)));
  }

  /** What the abandoned step has stored may have erased bytes, and may arrive at any later time. */
  @Test
  void theEpochOfAnAbandonedStepIsNeverOneFromWhichAPurgeKeepsBlobs() throws Exception {
    Set<Long> abandoned = new ConcurrentSkipListSet<>();
    afterStage =
        stage -> {
          if (stage.contains("RewriteShards") && !stage.contains("COPYING") && struck.add(stage)) {
            abandoned.add(latest().epoch() + 1);
            sendDay();
          }
        };
    beforePublishing =
        next -> {
          if (abandoned.contains(next.epoch())
              && !Objects.equals(next.erasures().purge(), latest().erasures().purge())) {
            violations.add("epoch " + next.epoch() + " has taken a step");
          }
        };
    requestPurge();

    await(snapshot -> snapshot.erasures().rewritten() == 1);

    assertThat(violations).isEmpty();
    assertThat(latest().erasures().purgeFailures()).isZero();
    assertThat(abandoned).isNotEmpty().allMatch(it -> it < latest().erasures().rewrittenEpoch());
  }

  @Test
  void daysThatNeverEndLeaveAPurgeOneStepInEveryFew() throws Exception {
    List<Boolean> steps = new CopyOnWriteArrayList<>();
    AtomicBoolean began = new AtomicBoolean();
    beforePublishing =
        next -> {
          Manifest base = latest();
          RefitProgress refit = base.resolution().refit();
          boolean awaitsFit = refit != null && refit.phase() == RefitPhase.FITTING;
          if (began.getAndSet(next.erasures().purgeRequested() || began.get()) && !awaitsFit) {
            steps.add(
                !slices(next).equals(slices(base))
                    || !Objects.equals(next.erasures().purge(), base.erasures().purge()));
          }
          clock.addAndGet(DayPrecedence.MAX_POSTPONEMENT.dividedBy(2).toNanos());
          if (began.get() && next.erasures().rewritten() == 0) {
            sendDay();
          }
        };
    requestPurge();

    await(snapshot -> snapshot.erasures().rewritten() == 1);

    assertThat(steps.subList(0, 3)).containsExactly(false, false, true);
    assertThat(steps).doesNotContainSequence(false, false, false, false, false);
  }

  private EpochWorkers watchedWorkers(Manifest base, long mentions) throws IOException {
    EpochWorkers workers = local.workers.begin(base, mentions);
    PurgeProgress purge = base.erasures().purge();
    RefitProgress refit = base.resolution().refit();
    String phases =
        (purge == null ? "none" : purge.phase()) + " " + (refit == null ? "none" : refit.phase());
    return new EpochWorkers() {
      @Override
      public Sharding sharding() {
        return workers.sharding();
      }

      @Override
      public Counters run(Stage stage) {
        boolean isUpkeep =
            UPKEEP.matcher(stage.name()).find()
                || (mentions == 0 && stage.name().contains("SummarizeForRefit"));
        if (isUpkeep && !struck.isEmpty() && dayWaits()) {
          violations.add(phases + " " + stage.name() + " began while a day waited");
        }
        Counters result = workers.run(stage);
        afterStage.accept(phases + " " + stage.name());
        return result;
      }

      @Override
      public List<StageReport> reports() {
        return workers.reports();
      }

      @Override
      public void close() {
        workers.close();
      }
    };
  }

  private static boolean isDay(Manifest base, Manifest next) {
    return next.cut().mentionsSince(base.cut()) >= DAY;
  }

  /** How far the rescoring has come. */
  private static String slices(Manifest snapshot) {
    RefitProgress refit = snapshot.resolution().refit();
    boolean rescoring = refit != null && refit.phase() == RefitPhase.RESCORING;
    return snapshot.resolution().generation() + " " + (rescoring ? refit.slice() : "");
  }

  private boolean dayWaits() {
    try {
      Cut published = latest().cut();
      return local.storage.log().cut(published).mentionsSince(published) >= DAY;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requestPurge() throws IOException {
    append(List.of(Mention.tombstone("m0")));
    local.storage.pointer().purges().countErasureRequests(1);
    local.storage.pointer().purges().requestPurge();
  }

  /** Most are repeats, so that the corpus does not outgrow its model. */
  private void sendDay() {
    int end = sent + DAY / 20;
    send(end - DAY, end);
  }

  private void send(int first, int end) {
    sent = end;
    append(IntStream.range(first, end).mapToObj(DayPrecedenceTest::mention).toList());
  }

  private static Mention mention(int number) {
    String person = Long.toString(new SplittableRandom(number / 2).nextLong(1L << 40), 36);
    return new Mention(
        "m" + number,
        null,
        Mention.Type.COMPANY,
        person + " Ltd",
        Map.of("identifier", person),
        null);
  }

  private void append(List<Mention> mentions) {
    try {
      for (LogEntry entry : LogEntry.of(mentions)) {
        local.storage.log().appender().append(entry).join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Manifest latest() {
    try {
      return local.storage.pointer().latest();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void await(Predicate<Manifest> condition) throws InterruptedException {
    while (!condition.test(latest())) {
      Thread.sleep(10);
    }
  }
}
