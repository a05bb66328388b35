package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Channel;
import coref.dataflow.ChannelException;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.distributor.maintenance.QuarantineRetrySchedule;
import coref.distributor.maintenance.RefitRetrySchedule;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ShardOverflowException;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.Decision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.results.QuarantinedMention;
import coref.query.results.ResultPage;
import coref.store.BlobStore;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.lsm.ShardView;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real epochs, with a bug planted in one stage. Every snapshot is checked to be whole and exact.
 */
@Timeout(300)
@Tag("slow")
final class QuarantineTest {
  private static final String POISON = "poison";
  private static final Channel<Void> UNREAD = Channel.ofKeys("unread_in_quarantine_test");

  /** Always the same instance, as the JVM's OutOfMemoryError is. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final ArithmeticException BUG = new ArithmeticException("a planted bug");

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private EpochPointer pointer;
  private EpochBuilder builder;
  private final Map<String, Mention> sent = new HashMap<>();
  private final Map<String, Long> entityOf = new HashMap<>();

  /** Is told the name of each stage before it runs, on the distributor's thread. */
  private Consumer<String> beforeStage = stage -> {};

  private String buggyStage = "none";
  private Stage bug = (shard, exchange, counters) -> PlantedWorkers.failOnPoison(shard);
  private boolean killsDistributor;

  /** Nothing in the product catches this, as nothing outlives the process. */
  private static final class ProcessDeathError extends Error {
    private static final long serialVersionUID = 1L;
  }

  /** Adds the bug to the buggy stage. */
  private final class PlantedWorkers implements EpochWorkers {
    private final EpochWorkers real;

    PlantedWorkers(EpochWorkers real) {
      this.real = real;
    }

    @Override
    public Counters run(Stage stage) {
      beforeStage.accept(stage.name());
      if (!stage.name().contains(buggyStage)) {
        return real.run(stage);
      }
      try {
        return real.run(stage.then(bug));
      } catch (ArithmeticException e) {
        if (killsDistributor) {
          throw new ProcessDeathError();
        }
        throw e;
      }
    }

    private static void failOnPoison(Shard shard) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      shard.scan(
          InferenceTables.CHANGES,
          (handle, row) -> {
            if (POISON.equals(lookup.effectiveMention(handle).doc())) {
              throw BUG;
            }
            return true;
          });
    }

    @Override
    public Sharding sharding() {
      return real.sharding();
    }

    @Override
    public List<StageReport> reports() {
      return real.reports();
    }

    @Override
    public void close() {
      real.close();
    }
  }

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, 2);
    pointer = local.storage.pointer();
    startDistributor();
  }

  @AfterEach
  void close() {
    local.close();
  }

  private void startDistributor() {
    builder =
        new EpochBuilder(
            local.environment,
            (base, mentions) -> new PlantedWorkers(local.workers.begin(base, mentions)),
            InferenceSettings.STANDARD,
            models -> EpochBuilder.inference(models, InferenceSettings.STANDARD));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SummarizeMentionsStage", "InitialClusteringStage", "EmitIndexDeltasStage"})
  void theMentionAtFaultIsQuarantinedAndJoinsItsEntityWhenTheBugIsMended(String stage)
      throws Exception {
    send(0, 60, id -> false);
    publish();
    buggyStage = stage;
    send(60, 120, "m70"::equals);
    settle();
    assertThat(quarantine())
        .singleElement()
        .matches(found -> found.id().equals("m70") && found.reason().error().contains("planted"));
    assertThat(entityOf.get("m69")).isEqualTo(entityOf.get("m71"));

    pointer.requests().requestRetry();
    assertThat(publish().quarantine()).isEqualTo(new ResolutionState.QuarantineCounts(1, 0, 1));
    buggyStage = "none";
    pointer.requests().requestRetry();
    publish();
    assertThat(quarantine()).isEmpty();
    assertThat(entityOf.get("m70")).isEqualTo(entityOf.get("m71"));
  }

  @Test
  void aMentionThatKillsEachDistributorIsFoundByItsSuccessors() throws Exception {
    buggyStage = "InitialClusteringStage";
    killsDistributor = true;
    send(0, 60, "m7"::equals);
    settle();
    assertThat(quarantine()).extracting(QuarantinedMention::id).containsExactly("m7");
  }

  @Test
  void aMentionAtFaultIsFoundAlsoInTheEpochThatARestoreSkipsTo() throws Exception {
    buggyStage = "InitialClusteringStage";
    send(0, 6, "m4"::equals);
    Manifest empty = pointer.latest();
    Provenance provenance =
        new Provenance(
            FormatVersions.CURRENT,
            new Provenance.RestoreInfo("an export", empty.epoch(), 10, 0, 0));
    Manifest restored =
        new Manifest(
            9, 0, empty.cut(), empty.resolution(), 0, empty.stacks(), empty.report(), provenance);
    Cut cut = local.storage.log().cut(empty.cut());
    for (int attempt = 0; attempt < 5 && pointer.latest().isEmpty(); attempt++) {
      builder.attempts().startEpoch(empty.epoch() + 1); // As the loop does.
      try {
        pointer.publish(builder.build(restored, cut, 0));
      } catch (ArithmeticException e) {
        assertThat(e).isSameAs(BUG);
      }
    }
    assertThat(pointer.latest().epoch()).isEqualTo(10);
    assertThat(quarantine()).extracting(QuarantinedMention::id).containsExactly("m4");
  }

  @Test
  void withManyAtFaultTheEpochIsPublishedAndLaterOnesReleaseTheInnocent() throws Exception {
    send(0, 60, id -> false);
    publish();
    buggyStage = "SummarizeMentionsStage";
    send(60, 180, id -> id.endsWith("0"));
    assertThat(publish().settled()).isFalse();
    assertThat(quarantine()).hasSizeGreaterThan(12);
    settle();
    assertThat(quarantine())
        .hasSize(12)
        .allMatch(
            found ->
                found.id().endsWith("0") && found.reason().failedAt() != QuarantineEntry.SUSPECT);
    for (int first = 60; first < 180; first += 30) {
      assertThat(entityOf.get("m" + (first + 1))).isEqualTo(entityOf.get("m" + (first + 2)));
    }
  }

  @Test
  void aRevisionAtFaultLeavesItsEntityAndDecisionsWaitUntilItIsCorrected() throws Exception {
    send(0, 60, id -> false);
    publish();
    decide("m1", "m30", 1);
    publish();
    buggyStage = "SummarizeMentionsStage";
    send(List.of(mention(1, POISON, 1), mention(60, POISON, 0)));
    publish();
    decide("m60", "m40", 2);
    pointer.requests().requestRefit();
    assertThat(settle().contradicted()).isEqualTo(2);
    assertThat(quarantine()).extracting(QuarantinedMention::id).containsOnly("m1", "m60");

    send(List.of(mention(1, null, 2), mention(60, null, 1)));
    assertThat(publish().contradicted()).isZero();
    assertThat(quarantine()).isEmpty();
    assertThat(entityOf.get("m1")).isEqualTo(entityOf.get("m30"));
    assertThat(entityOf.get("m60")).isEqualTo(entityOf.get("m40"));
  }

  @Test
  void aRulingAtFaultQuarantinesItsMentions() throws Exception {
    send(0, 60, id -> false);
    publish();
    buggyStage = "RegroupConstrainedStage";
    bug = (shard, exchange, counters) -> failIf(counters.get(CounterNames.WORK) > 0);
    decide("m1", "m30", 1);
    send(60, 90, id -> false);
    assertThat(publish().decisions()).isOne();
    assertThat(quarantine()).extracting(QuarantinedMention::id).containsOnly("m1", "m30");
    assertThat(pointer.latest().resolution().contradicted()).as("they are apart").isOne();

    buggyStage = "none";
    pointer.requests().requestRetry();
    assertThat(publish().contradicted()).isZero();
    assertThat(entityOf.get("m1")).isEqualTo(entityOf.get("m30"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ReadMentionsStage", "WriteSegmentsStage"})
  void anOutageQuarantinesNothingHoweverLongItLasts(String stage) throws Exception {
    send(0, 60, id -> false);
    publish();
    send(60, 61, id -> false);
    int[] failuresLeft = {30};
    beforeStage = name -> failIf(name.contains(stage) && failuresLeft[0]-- > 0);
    ResolutionState after = publish();
    assertThat(failuresLeft[0]).isNegative();
    assertThat(after.quarantine().mentions()).isZero();
    assertThat(pointer.latest().report().totals()).containsEntry("passes", 1L);
  }

  /** The control pass has no round, so it succeeds each time, as it would with a bad mention. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mailThatNoStageReadsIsBlamedOnNoMentionAndNothingIsPublished(boolean isDeclared)
      throws Exception {
    send(0, 60, id -> false);
    publish();
    Manifest before = pointer.latest();
    send(60, 120, id -> false);
    buggyStage = "SelectCandidatesStage";
    bug =
        Stage.of(
            isDeclared ? new Channels().sends(UNREAD) : new Channels().maySend(UNREAD),
            (shard, exchange, counters) -> exchange.send(UNREAD, 7));
    Cut cut = local.storage.log().cut(before.cut());
    for (int attempt = 0; attempt < 15; attempt++) {
      builder.attempts().startEpoch(before.epoch() + 1);
      assertThatThrownBy(() -> builder.build(before, cut, 0)).isInstanceOf(ChannelException.class);
    }
    assertThat(pointer.progress().attempts().error()).contains(UNREAD.name());
    assertThat(pointer.progress().attempts().blamed()).isEmpty();

    buggyStage = "none";
    assertThat(publish().quarantine().mentions()).isZero();
  }

  /** The worst flapping: the machine is back for each control, and gone for each pass after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatFlapsGetsNoMentionQuarantined(boolean isTheDistributors) throws Exception {
    send(0, 60, id -> false);
    publish();
    send(60, 61, id -> false);
    int[] flapsLeft = {10};
    beforeStage =
        name -> {
          boolean isControl =
              builder.attempts().current().failures() >= 2
                  && builder.attempts().current().onTrial() == null;
          if (name.contains("EmitIndexDeltasStage") && !isControl && flapsLeft[0]-- > 0) {
            if (isTheDistributors) {
              throw new ProcessDeathError();
            }
            throw new UncheckedIOException(new IOException("a bookie does not answer"));
          }
        };
    assertThat(publish().quarantine().mentions()).isZero();
    assertThat(flapsLeft[0]).isNegative();
  }

  @Test
  void aBlobThatOnlyTheMentionsNeedIsNotBlamedOnThem() throws Exception {
    buggyStage = "InitialClusteringStage";
    bug =
        (shard, exchange, counters) ->
            shard.scan(
                InferenceTables.CHANGES,
                (handle, row) -> {
                  throw new UncheckedIOException(
                      new BlobStore.UnreadableBlobException(1, new IOException("it is gone")));
                });
    send(0, 60, id -> false);
    Manifest base = pointer.latest();

    for (int attempt = 0; attempt < 4; attempt++) {
      assertThatThrownBy(() -> builder.build(base, local.storage.log().cut(base.cut()), 0))
          .hasMessageContaining("it is gone");
    }

    assertThat(pointer.progress().attempts().blamed()).isEmpty();
  }

  @Test
  void aDamagedSegmentIsListedAsLost() throws Exception {
    send(0, 60, id -> false);
    publish();
    Manifest base = pointer.latest();
    Segment damaged =
        base.segments().get(0).stream().filter(it -> it.family().isGeneration()).findAny().get();
    Path link = folder.resolve("link");
    local.storage.blobs().fetch(damaged.blob(), link);
    Files.write(link, new byte[(int) damaged.bytes()]);
    send(60, 66, id -> false);

    assertThatThrownBy(() -> builder.build(base, local.storage.log().cut(base.cut()), 0))
        .hasMessageContaining("cannot be read");

    assertThat(local.storage.findUnreadable(Set.of(damaged.blob()), base.cut(), base.cut()))
        .hasSize(1);
  }

  @Test
  void aRefitThatKeepsFailingIsGivenUp() throws Exception {
    send(0, 60, id -> false);
    ResolutionState before = publish();
    beforeStage = stage -> failIf(stage.contains("CollectTrainingSampleStage"));
    send(60, 200, id -> false);
    assertThat(settle().model().version()).isEqualTo(before.model().version());
    assertThat(quarantine()).isEmpty();
  }

  @Test
  void aRefitThatTheHeapCannotHoldAtOnceIsMadeInSlices() throws Exception {
    send(0, 60, id -> false);
    int generation = publish().generation();
    boolean[] searched = {false};
    beforeStage =
        stage -> {
          searched[0] &= !stage.contains("ReadMentionsStage");
          searched[0] |= stage.contains("InitialClusteringStage");
          if (stage.contains("RescoreEntitiesStage") && !searched[0]) {
            throw new IllegalStateException(new OutOfMemoryError("Java heap space"));
          }
        };
    pointer.requests().requestRefit();
    assertThat(settle().generation()).isNotEqualTo(generation);
  }

  /** Thirteen kills look like those that do not end, and so put it off. */
  @ParameterizedTest
  @CsvSource({"12, 0", "13, 1", "30, 5"})
  void killsOnlyPutARefitOff(int kills, int minutes) throws Exception {
    send(0, 60, id -> false);
    int generation = publish().generation();
    killDistributorsInTheFit(kills);
    send(60, 66, id -> false);
    pointer.requests().requestRefit();

    int waited = 0;
    while (settle().model().refitGivenUp() != null) {
      waited += minutesUntilARefitIsRequested();
    }

    ResolutionState after = pointer.latest().resolution();
    assertThat(waited).isEqualTo(minutes);
    assertThat(after.generation()).isNotEqualTo(generation);
    assertThat(after.model().timesGivenUp()).isZero();
    assertThat(quarantine()).isEmpty();
  }

  @Test
  void aRefitThatKillsEachDistributorIsTriedEverLessOftenWhileEpochsGoOn() throws Exception {
    send(0, 60, id -> false);
    publish();
    killDistributorsInTheFit(Integer.MAX_VALUE);
    pointer.requests().requestRefit();
    for (int minutes : List.of(1, 4, 16)) {
      send(sent.size(), sent.size() + 3, id -> false);
      assertThat(settle().model().refitGivenUp()).isNotNull();
      assertThat(minutesUntilARefitIsRequested()).isEqualTo(minutes);
    }
    assertThat(quarantine()).isEmpty();
  }

  private void killDistributorsInTheFit(int kills) {
    int[] left = {kills};
    beforeStage =
        stage -> {
          if (stage.contains("CollectTrainingSampleStage") && left[0]-- > 0) {
            throw new ProcessDeathError();
          }
        };
  }

  /** By a new distributor. */
  private int minutesUntilARefitIsRequested() throws IOException {
    AtomicLong clock = new AtomicLong();
    RefitRetrySchedule schedule = new RefitRetrySchedule(pointer, clock::get);
    Manifest published = pointer.latest();
    for (int minutes = 0; minutes < 100; minutes++) {
      clock.set(Duration.ofMinutes(minutes).toNanos());
      schedule.requests(published);
      if (schedule.requests(published) > published.refitRequests()) {
        return minutes;
      }
    }
    throw new AssertionError("no refit is requested");
  }

  @Test
  void aRefitThatOverflowsIsGivenUpWithoutHalvingTheCutDownToOneMention() throws Exception {
    send(0, 60, id -> false);
    publish();
    beforeStage =
        stage -> {
          if (stage.contains("CollectTrainingSampleStage")) {
            throw new ShardOverflowException("too much");
          }
        };
    send(60, 200, id -> false);
    pointer.requests().requestRefit();
    assertThat(publish().refit()).isNull();
    assertThat(pointer.latest().resolution().model().refitGivenUp()).contains("memory");
    assertThat(pointer.latest().report().totals().get("passes")).isLessThan(10);
    assertThat(pointer.progress().attempts().failures()).isZero();
  }

  @Test
  void retriesAreRequestedUnattendedAndEverLessOften() throws Exception {
    AtomicLong clock = new AtomicLong();
    QuarantineRetrySchedule schedule = new QuarantineRetrySchedule(pointer, clock::get);
    List<Integer> due = new ArrayList<>();
    for (int tick = 1; tick <= 8; tick++) {
      clock.addAndGet(QuarantineRetrySchedule.FIRST_DELAY.toNanos());
      if (schedule.isDue(
          new ResolutionState.QuarantineCounts(1, 0, pointer.requests().retryRequests()))) {
        due.add(tick);
      }
    }
    assertThat(due).containsExactly(1, 3, 7);
  }

  private static void failIf(boolean condition) {
    if (condition) {
      throw new IllegalStateException("an executor was lost");
    }
  }

  /** Three in a row are of one person. */
  private static Mention mention(int number, String doc, long revision) {
    int person = number / 3;
    String name = "Maria " + (char) ('A' + person % 26) + "ka" + (char) ('a' + person / 26) + "for";
    Map<String, String> attrs = Map.of("identifier", "P-" + (1_000_003L * (person + 11)));
    return new Mention(
        "m" + number, doc, Mention.Type.PERSON, name, attrs, null, revision, Map.of());
  }

  private void send(int from, int to, Predicate<String> poisoned) throws IOException {
    send(
        IntStream.range(from, to)
            .mapToObj(i -> mention(i, poisoned.test("m" + i) ? POISON : null, 0))
            .toList());
  }

  private void send(List<Mention> mentions) throws IOException {
    mentions.forEach(mention -> sent.put(mention.id(), mention));
    for (LogEntry batch : LogEntry.of(mentions)) {
      local.storage.log().appender().append(batch).join();
    }
  }

  private void decide(String first, String second, long ticket) throws IOException {
    Decision decision = new Decision(Decision.Kind.SAME, first, second);
    DecisionEvent event =
        new DecisionEvent(decision, false, new DecisionEvent.Attribution(ticket, 0, "", ""));
    local.storage.log().appender().append(LogEntry.of(event)).join();
  }

  private ResolutionState settle() throws Exception {
    ResolutionState resolution = publish();
    return resolution.settled() ? resolution : settle();
  }

  /** Repeats failed attempts, as the loop does, and replaces a distributor that has died. */
  private ResolutionState publish() throws Exception {
    Manifest base = pointer.latest();
    Throwable last = null;
    for (int attempt = 0; attempt < 40; attempt++) {
      try {
        pointer.publish(
            builder.build(
                base, local.storage.log().cut(base.cut()), pointer.requests().refitRequests()));
        return checked(pointer.latest());
      } catch (RuntimeException e) {
        last = e;
      } catch (ProcessDeathError e) {
        startDistributor();
      }
    }
    throw new AssertionError("the epoch is never published", last);
  }

  private ResolutionState checked(Manifest snapshot) throws IOException {
    ResolutionState resolution = snapshot.resolution();
    Model model = BlobModelStore.load(local.storage.blobs(), resolution.model().address());
    Map<Long, Summary> entities = new HashMap<>();
    entityOf.clear();
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView view = local.environment.segments().open(stack)) {
        ShardLookup lookup = new ShardLookup(view, resolution);
        view.scan(
            InferenceTables.MENTIONS,
            (handle, row) -> {
              Mention mention = ShardLookup.mentionOf(row);
              assertThat(mention).isEqualTo(sent.get(mention.id()));
              long entity = lookup.assignment(handle).entity();
              entityOf.put(mention.id(), entity);
              entities
                  .computeIfAbsent(entity, absent -> model.empty())
                  .add(
                      model
                          .summarize(mention)
                          .withConstraints(MentionConstraints.current(view, handle)));
              return true;
            });
      }
    }
    assertThat(entityOf.keySet()).isEqualTo(sent.keySet());
    assertThat(resolution.entities()).isEqualTo(entities.size());
    assertThat(resolution.score())
        .isEqualTo(entities.values().stream().mapToLong(Summary::score).sum());
    assertThat(quarantine())
        .hasSize((int) resolution.quarantine().mentions())
        .allMatch(
            found ->
                reader().entity(found.entity(), 2, null).join().orElseThrow().entity().size() == 1);
    return resolution;
  }

  private List<QuarantinedMention> quarantine() {
    ResultPage<QuarantinedMention> page = reader().quarantine(5, null).join();
    List<QuarantinedMention> all = new ArrayList<>(page.items());
    while (page.next() != null) {
      page = reader().quarantine(5, page.next()).join();
      all.addAll(page.items());
    }
    return all;
  }

  private SnapshotReader reader() {
    return local.reader(pointer.latestIfKnown().orElseThrow());
  }
}
