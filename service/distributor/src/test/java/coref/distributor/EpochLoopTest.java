package coref.distributor;

import static coref.store.StorageContract.batch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.Workers;
import coref.distributor.disk.GarbageCollector;
import coref.distributor.maintenance.RefitRetrySchedule;
import coref.inference.pass.PassResult;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.query.changelog.EpochSummary;
import coref.query.index.PassPosition;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.changelog.Publication;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.lsm.ShardView;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The loop and the collector, with stages that only store each mention's id. */
@Timeout(120)
final class EpochLoopTest {
  private static final Channel<String> READ_IDS = Channel.ofString("epoch_loop_test_ids");

  private static final Table IDS = new Table(0, "ids", Table.Kind.TEXT);
  private static final EpochLoop.Settings SETTINGS =
      new EpochLoop.Settings(Duration.ofHours(1), Duration.ofMillis(2), Duration.ZERO);

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private EpochLoop loop;
  private FutureTask<Void> running;
  private final List<Boolean> refits = new CopyOnWriteArrayList<>();
  private final AtomicLong clock = new AtomicLong();
  private final AtomicInteger idleTurns = new AtomicInteger();
  private final AtomicInteger unsettledEpochs = new AtomicInteger();
  private final AtomicInteger unrecordedTimes = new AtomicInteger();

  /** Stands between the loop and the real publish. */
  private interface PublishInterceptor {
    void publish(Manifest next) throws IOException, DeposedException;
  }

  private volatile Runnable duringAnEpoch = () -> {};
  private volatile boolean deposed;
  private volatile long unreadableEpoch = -1;
  private volatile PublishInterceptor publisher = next -> pointer().publish(next);

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, 3);
  }

  @AfterEach
  void close() {
    if (loop != null) {
      loop.close();
    }
    local.close();
  }

  private EpochPointer pointer() {
    return local.storage.pointer();
  }

  private PassResult storeIds(
      Workers workers, long epoch, PassPosition pass, ResolutionState previous, PassSpec spec) {
    refits.add(spec.refitRequested());
    duringAnEpoch.run();
    List<MentionInput> inputs = new ArrayList<>(List.of(spec.mentions()));
    for (int part = 0; spec.lateMentions().part(part).isPresent(); part++) {
      inputs.add(spec.lateMentions().part(part).orElseThrow());
    }
    workers.run(
        Stage.of(
            new Channels().sends(READ_IDS),
            (shard, exchange, counters) ->
                inputs.forEach(
                    input ->
                        input.read(
                            shard.index(),
                            shard.sharding().shards(),
                            mention ->
                                exchange.send(
                                    READ_IDS, ShardLookup.keyOf(mention.id()), mention.id())))));
    Counters totals =
        workers.run(
            Stage.of(
                new Channels().reads(READ_IDS),
                (shard, exchange, counters) ->
                    exchange.forEach(
                        READ_IDS,
                        (key, id) -> {
                          shard.put(IDS, key, id.getBytes(StandardCharsets.UTF_8));
                          counters.add("read", 1);
                        })));
    long restless = Math.max(0, unsettledEpochs.getAndDecrement());
    ResolutionState next =
        new ResolutionState(
            0,
            previous.mentions() + totals.get("read"),
            0,
            0,
            0,
            null,
            0,
            restless,
            null,
            0,
            0,
            0,
            0,
            null,
            0,
            null,
            0);
    return new PassResult(next, totals, List.of());
  }

  private EpochBuilder builder() {
    return new EpochBuilder(
        local.environment, local.workers, SETTINGS.search(), models -> this::storeIds, clock::get);
  }

  private Storage watchedStorage() {
    EpochPointer watched =
        (EpochPointer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EpochPointer.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("publish")) {
                    publisher.publish((Manifest) arguments[0]);
                    return null;
                  }
                  if (deposed && method.getName().equals("retireBefore")) {
                    throw new DeposedException("another leads");
                  }
                  if (method.getName().equals("at") && arguments[0].equals(unreadableEpoch)) {
                    throw new IOException("no copy of its manifest can be read");
                  }
                  if (method.getName().equals("progress")) {
                    return watchedProgress();
                  }
                  idleTurns.addAndGet(method.getName().equals("latest") && beginsATurn() ? 1 : 0);
                  return method.invoke(pointer(), arguments);
                });
    record Parts(IngestLog log, BlobStore blobs, EpochPointer pointer, AccessStore access)
        implements Storage {
      @Override
      public void close() {}
    }
    return new Parts(local.storage.log(), local.storage.blobs(), watched, local.storage.access());
  }

  private DistributorProgress watchedProgress() {
    return (DistributorProgress)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DistributorProgress.class},
            (proxy, method, arguments) -> {
              if (arguments != null
                  && arguments[0] instanceof Publication
                  && unrecordedTimes.getAndDecrement() > 0) {
                throw new IOException("the connection is lost");
              }
              return method.invoke(pointer().progress(), arguments);
            });
  }

  private void start(EpochLoop.SnapshotLoader loader) {
    start(loader, SETTINGS);
  }

  private void start(EpochLoop.SnapshotLoader loader, EpochLoop.Settings settings) {
    start(watchedStorage(), loader, settings);
  }

  private void start(
      Storage storage, EpochLoop.SnapshotLoader loader, EpochLoop.Settings settings) {
    loop = new EpochLoop(storage, builder(), loader, settings);
    running = new FutureTask<>(() -> run(loop));
    new Thread(running).start();
  }

  private void append(String... ids) throws IOException {
    local.storage.log().appender().append(batch(ids)).join();
  }

  private void appendNumbered(int from, int to) {
    try {
      append(IntStream.range(from, to).mapToObj(i -> "m" + i).toArray(String[]::new));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aDayThatGoesOnDuringItsFirstStageIsStillOneEpochAndNoFailure() throws Exception {
    appendNumbered(0, 6000);
    Duration window = Duration.ofMillis(1);
    start(next -> {}, new EpochLoop.Settings(Duration.ofHours(1), window, window));
    await(() -> pointer().latest().resolution().mentions() == 6000);
    long epoch = awaitIdle().epoch();
    List<Integer> failures = new CopyOnWriteArrayList<>();
    publisher =
        next -> {
          failures.add(pointer().progress().attempts().failures());
          pointer().publish(next);
        };
    duringAnEpoch =
        () -> {
          duringAnEpoch = () -> {};
          appendNumbered(10_000, 11_000);
        };
    appendNumbered(6000, 10_000);
    await(() -> pointer().latest().resolution().mentions() == 11_000);
    assertThat(pointer().latest().epoch()).isEqualTo(epoch + 1);
    assertThat(failures).containsExactly(0);
  }

  @Test
  void aTimeBeforeAnEpochCouldBeReadDoesNotNameItAlthoughItsRecordFailed() throws Exception {
    AtomicLong stillUnpublished = new AtomicLong();
    publisher =
        next -> {
          if (next.epoch() == 1) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            stillUnpublished.set(System.currentTimeMillis());
            unrecordedTimes.set(2);
            append("b");
          }
          pointer().publish(next);
        };
    append("a");
    start(next -> {});
    await(() -> pointer().latest().resolution().mentions() == 2);

    try (ShardView rows = local.environment.segments().open(awaitIdle().segments().get(0))) {
      EpochSummary first = EpochSummary.firstFrom(rows, 1).orElseThrow();
      assertThat(first.epoch()).isEqualTo(1);
      assertThat(first.readableBy()).isGreaterThan(stillUnpublished.get());
    }
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(2);
    }
  }

  private static boolean beginsATurn() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("beginTurn")));
  }

  /** Waits until the loop has twice found nothing to do. */
  private Manifest awaitIdle() throws Exception {
    while (true) {
      int attempts = refits.size();
      int turns = idleTurns.get();
      await(() -> idleTurns.get() >= turns + 3);
      if (refits.size() == attempts) {
        return pointer().latest();
      }
    }
  }

  @Test
  void aLoopThatIsBlockedMakesNoProgressAndAnIdleOneDoes() throws Exception {
    Duration aWhile = Duration.ofMillis(300);
    CountDownLatch unblocked = new CountDownLatch(1);
    start(candidate -> unblocked.await());
    append("a");
    await(() -> loop.sinceProgress().compareTo(aWhile) > 0);

    unblocked.countDown();
    awaitIdle();
    var unused = loop.sinceProgress();
    awaitIdle();
    assertThat(loop.sinceProgress()).isZero();
  }

  private List<String> idsIn(Manifest manifest) throws IOException {
    List<String> ids = new ArrayList<>();
    for (List<Segment> stack : manifest.segments()) {
      try (ShardView view = local.environment.segments().open(stack)) {
        view.scan(IDS, (key, row) -> ids.add(new String(row, StandardCharsets.UTF_8)));
      }
    }
    return ids;
  }

  private Manifest build(String... ids) throws IOException {
    append(ids);
    Manifest base = pointer().latest();
    return builder().build(base, local.storage.log().cut(base.cut()), 0);
  }

  @Test
  void aSalvageUsesAPartialCopyThatReturnsMeanwhile() throws Exception {
    append("a");
    append("b");
    append("c");
    local.close();
    Path file = folder.resolve("log/0.log");
    byte[] withoutA = Files.readAllBytes(file);
    withoutA[withoutA.length / 3 - 1] ^= 1;
    byte[] onlyC = withoutA.clone();
    onlyC[onlyC.length / 3 * 2 - 1] ^= 1;
    Files.write(file, onlyC);
    Path copy = Files.write(folder.resolve("copy"), withoutA);
    open();
    start(local.storage, candidate -> {}, SETTINGS);
    await(() -> "LostLedgers".equals(pointer().progress().attempts().cause()));

    duringAnEpoch = () -> copy.toFile().renameTo(file.toFile());
    pointer()
        .requests()
        .consent(
            new DataLoss.SalvageConsent(pointer().progress().dataLoss().fingerprint(), List.of()));
    await(() -> pointer().latest().epoch() > 0);
    assertThat(idsIn(pointer().latest())).containsOnly("b", "c");
  }

  @Test
  void everyEntryIsReadOnceAndNoEpochComesWhileIdle() throws Exception {
    List<String> ids = IntStream.range(0, 41).mapToObj(i -> "m" + i).toList();
    append(ids.subList(0, 30).toArray(String[]::new));
    local.close();
    open();
    for (String id : ids.subList(30, 41)) {
      append(id);
    }
    start(candidate -> {});
    Manifest latest = awaitIdle();
    assertThat(latest.epoch()).isEqualTo(1);
    assertThat(latest.resolution().mentions()).isEqualTo(41);
    assertThat(idsIn(latest)).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(latest.report().stages()).hasSize(3);
  }

  @Test
  void aMentionAcknowledgedJustBeforeAPublishIsInTheFollowingEpoch() throws Exception {
    append("first");
    start(
        candidate -> {
          if (candidate.epoch() == 1) {
            append("late");
          }
        });
    assertThat(awaitIdle().epoch()).isEqualTo(2);
    assertThat(idsIn(pointer().latest())).containsExactlyInAnyOrder("first", "late");
    assertThat(idsIn(pointer().at(1).orElseThrow())).containsExactly("first");
  }

  @Test
  void epochsGoOnUntilTheSearchHasSettled() throws Exception {
    unsettledEpochs.set(2);
    append("a");
    start(candidate -> {});
    assertThat(awaitIdle().epoch()).isEqualTo(3);
  }

  @Test
  void aRequestForARefitIsTakenUpOnceEvenIfItsFirstAttemptFails() throws Exception {
    pointer().requests().requestRefit();
    start(
        candidate -> {
          if (refits.size() == 1) {
            throw new IOException("no server has loaded it");
          }
        });
    awaitIdle();
    append("a");
    assertThat(awaitIdle().epoch()).isEqualTo(2);
    assertThat(refits).containsExactly(true, true, false);
  }

  @Test
  void aRefitThatWasGivenUpIsRequestedAgainUnattended() throws Exception {
    Manifest empty = pointer().latest();
    long blob = local.storage.blobs().write(new byte[1], 1);
    ModelRef model = new ModelRef("v", blob + ":v", 1, 0, 1).afterGivingUp("killed");
    ResolutionState givenUp = empty.resolution().with(model, null);
    pointer().publish(new Manifest(1, 0, empty.cut(), givenUp, empty.segments(), empty.report()));
    start(candidate -> {});
    assertThat(awaitIdle().epoch()).isOne();

    clock.addAndGet(RefitRetrySchedule.FIRST_DELAY.toNanos());

    await(() -> pointer().latest().epoch() > 1);
    awaitIdle();
    assertThat(refits).containsExactly(true);
  }

  @Test
  void nothingIsPublishedUntilItIsLoaded() throws Exception {
    append("a");
    start(
        candidate -> {
          throw new IOException("no server has loaded it");
        });
    await(() -> loop.status().failuresInARow() >= 2);
    assertThat(loop.status().lastError()).contains("no server");
    assertThat(pointer().latest().epoch()).isZero();
  }

  @Test
  void failuresAreJudgedOnlyAtAFailureSoALaterAttemptIsKept() throws Exception {
    append("a");
    List<Integer> judged = new CopyOnWriteArrayList<>();
    List<Duration> atStake = new CopyOnWriteArrayList<>();
    CountDownLatch watching = new CountDownLatch(1);
    start(
        candidate -> {
          watching.await();
          atStake.add(loop.timeInAttempt());
          if (judged.size() < 3) {
            throw new IOException("no server has loaded it");
          }
        });
    loop.giveUpIf(failures -> judged.add(failures) && !loop.timeInAttempt().isZero());
    watching.countDown();
    await(() -> pointer().latest().epoch() == 1);
    awaitIdle();
    assertThat(judged).containsExactly(1, 2, 3);
    assertThat(atStake).hasSize(4).allMatch(time -> !time.isZero());
    assertThat(loop.timeInAttempt()).isZero();
  }

  @Test
  void aLoopCanGiveUpAPublishWhoseOutcomeStaysUnknown() throws Exception {
    publisher =
        next -> {
          throw new IOException("the connection was lost");
        };
    append("a");
    start(candidate -> {});
    loop.giveUpIf(failures -> failures >= 3);
    running.get();
    assertThat(refits).hasSize(1);
  }

  /** Publishes two epochs. The second has a model that cannot be read while the flag is set. */
  private Storage withModelLost(List<String> downNodes, AtomicBoolean isLost) throws Exception {
    Manifest first = publish("a", "b", "c");
    long lost = local.storage.blobs().write(new byte[1], 1);
    ModelRef model = new ModelRef("v", lost + ":v", 3, 0, 3);
    pointer().publish(build("d").with(first.resolution().with(model, null)));
    return (Storage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "suspectsDamage" -> isLost.get();
                  case "findUnreadable" ->
                      List.of(new Storage.UnreadableData(lost, false, downNodes));
                  default -> method.invoke(local.storage, arguments);
                });
  }

  @Test
  void aRebuildIsAbandonedWithinItsStageWhenTheFilesReturn() throws Exception {
    AtomicBoolean isLost = new AtomicBoolean(true);
    Storage storage = withModelLost(List.of(), isLost);
    CountDownLatch rebuilding = new CountDownLatch(1);
    Object endless =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EpochWorkers.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("run")) {
                rebuilding.countDown();
                new CountDownLatch(1).await();
              }
              return method.getName().equals("sharding") ? new Sharding(3) : null;
            });
    EpochWorkers.Factory workers =
        (base, mentions) ->
            isLost.get() && !pointer().progress().dataLoss().ledgers().isEmpty()
                ? (EpochWorkers) endless
                : local.workers.begin(base, mentions);
    EpochBuilder builder =
        new EpochBuilder(local.environment, workers, SETTINGS.search(), models -> this::storeIds);
    loop = new EpochLoop(storage, builder, candidate -> {}, SETTINGS);
    new Thread(new FutureTask<>(() -> run(loop))).start();
    rebuilding.await();
    append("e");

    isLost.set(false);

    await(() -> idsIn(pointer().latest()).contains("e"));
    assertThat(pointer().progress().checkpoint()).isEmpty();
  }

  private static Void run(EpochLoop loop) throws DeposedException {
    loop.run();
    return null;
  }

  @Test
  void noAttemptIsMadeWhileNodesAreAwaitedAndASuccessorGoesOnWithTheWait() throws Exception {
    Storage storage = withModelLost(List.of("node7"), new AtomicBoolean(true));
    start(storage, candidate -> {}, SETTINGS);
    await(() -> "UnreadableDerivedTables".equals(pointer().progress().attempts().cause()));
    refits.clear();
    append("e");
    loop.close();

    Duration earlier = Duration.ofSeconds(10);
    pointer().progress().recordWaitForNodes(earlier);
    start(storage, candidate -> {}, SETTINGS);
    await(() -> !pointer().progress().waitForNodes().equals(earlier));
    assertThat(pointer().progress().waitForNodes()).isGreaterThan(earlier);
    assertThat(refits).isEmpty();
    assertThat(loop.status().failuresInARow()).isZero();
  }

  @Test
  void failuresAreRememberedAcrossARestartWhichCountsAsOne() throws Exception {
    append("a");
    pointer()
        .progress()
        .record(EpochAttempts.of(1).failed("IOException", "no room", 1).running(null));
    local.close();
    open();
    List<EpochAttempts> seen = new CopyOnWriteArrayList<>();
    start(candidate -> seen.add(pointer().progress().attempts()));
    Manifest published = awaitIdle();
    assertThat(seen.get(0).failures()).isEqualTo(2);
    assertThat(seen.get(0).cause()).isEqualTo("DistributorStopped");
    assertThat(pointer().progress().attempts().areFailingAfter(published)).isFalse();
  }

  @Test
  void aPublishWithAnUnknownOutcomeIsSettledWithoutBuildingAgain() throws Exception {
    AtomicInteger calls = new AtomicInteger();
    publisher =
        next -> {
          if (calls.incrementAndGet() > 1) {
            pointer().publish(next);
          }
          throw new IOException("the connection was lost");
        };
    append("a");
    start(candidate -> {});
    assertThat(idsIn(awaitIdle())).containsExactly("a");
    assertThat(refits).hasSize(1);
    assertThat(running).isNotDone();
  }

  @Test
  void aDistributorThatLostToARivalStops() throws Exception {
    Manifest rival = build("a");
    publisher =
        next -> {
          pointer().publish(rival);
          publisher = again -> pointer().publish(again);
          throw new IOException("the connection was lost");
        };
    append("b");
    start(candidate -> {});
    assertThatThrownBy(running::get).hasCauseInstanceOf(DeposedException.class);
    assertThat(pointer().latest()).isEqualTo(rival);
  }

  @Test
  void failedAttemptsDoNotPileUpBlobs() throws Exception {
    Manifest first = publish("a", "b", "c");
    append("d");
    start(
        candidate -> {
          if (refits.size() < 4) {
            throw new IOException("no server has loaded it");
          }
        });
    await(() -> pointer().latest().epoch() == 2);
    assertThat(storedBlobs()).isEqualTo(blobsOf(first, pointer().latest()));
    assertThat(folder.resolve("segments").toFile().list()).hasSameSizeAs(storedBlobs());
  }

  @Test
  void aNewDistributorDiscardsALongAttemptOfItsPredecessorBeforeItBeginsAgain() throws Exception {
    Manifest lost = build("a", "b", "c", "d", "e", "f", "g", "h");
    pointer().progress().record(EpochAttempts.of(1).running(null));
    Set<Long> whileBuilding = new ConcurrentSkipListSet<>();
    start(
        candidate -> whileBuilding.addAll(storedBlobs()),
        new EpochLoop.Settings(
            SETTINGS.retention(),
            SETTINGS.idlePoll(),
            SETTINGS.burstWindow(),
            SETTINGS.search().withFullMentions(1),
            null,
            Duration.ofDays(1),
            Long.MAX_VALUE));
    await(() -> pointer().latest().epoch() == 1);
    assertThat(whileBuilding).isNotEmpty().doesNotContainAnyElementsOf(blobsOf(lost));
  }

  @Test
  void aDeposedDistributorDoesNotDiscardItsSuccessorsAttempt() throws Exception {
    Manifest successors = build("a");
    deposed = true;
    GarbageCollector collector =
        new GarbageCollector(watchedStorage(), Duration.ZERO, System::nanoTime);
    assertThatThrownBy(collector::discardAttempts).isInstanceOf(DeposedException.class);
    assertThat(storedBlobs()).isEqualTo(blobsOf(successors));
  }

  @Test
  void anArchiveOfTheAuditTrailIsNeverCollected() throws Exception {
    long archive = local.storage.blobs().write(new byte[1], BlobStore.AUDIT);
    GarbageCollector collector =
        new GarbageCollector(local.storage, Duration.ZERO, System::nanoTime);
    Manifest next =
        new Manifest(
            1,
            0,
            Cut.EMPTY,
            ResolutionState.EMPTY,
            pointer().latest().segments(),
            EpochReport.NONE);
    pointer().publish(next);
    collector.onPublished(next);
    collector.discardAttempts();
    collector.collect();
    assertThat(storedBlobs()).contains(archive);
  }

  @Test
  void theUploadsOfARestoreOutlastFailedAttemptsAndGoOnceTheServiceIsNotEmpty() throws Exception {
    long upload = local.storage.blobs().write(new byte[1], BlobStore.STAGED);
    GarbageCollector collector =
        new GarbageCollector(local.storage, Duration.ZERO, System::nanoTime);
    Manifest empty =
        new Manifest(
            1,
            0,
            Cut.EMPTY,
            ResolutionState.EMPTY,
            pointer().latest().segments(),
            EpochReport.NONE);
    pointer().publish(empty);
    collector.onPublished(empty);
    collector.discardAttempts();
    collector.collect();
    assertThat(storedBlobs()).contains(upload);

    collector.onPublished(publish("a"));
    collector.collect();
    assertThat(storedBlobs()).doesNotContain(upload);
  }

  private Set<Long> storedBlobs() throws IOException {
    return local.storage.blobs().list().stream()
        .map(BlobStore.ListedBlob::id)
        .collect(Collectors.toSet());
  }

  private static Set<Long> blobsOf(Manifest... manifests) {
    return List.of(manifests).stream()
        .flatMap(manifest -> manifest.segments().stream())
        .flatMap(List::stream)
        .map(Segment::blob)
        .collect(Collectors.toSet());
  }

  private Manifest publish(String... ids) throws Exception {
    Manifest next = build(ids);
    pointer().publish(next);
    return next;
  }

  @Test
  void aSnapshotIsKeptForTheRetentionAfterTheNextAndThenCollected() throws Exception {
    AtomicLong clock = new AtomicLong(-500);
    GarbageCollector collector =
        new GarbageCollector(local.storage, Duration.ofNanos(100), clock::get);
    for (int i = 0; i < 3; i++) {
      collector.onPublished(publish("same"));
    }
    Manifest third = pointer().latest();
    build("abandoned attempt");
    clock.addAndGet(1000);
    Manifest fourth = publish("same");
    collector.onPublished(fourth);
    Manifest pending = build("outcome unknown");

    clock.addAndGet(99);
    collector.collect();
    assertThat(pointer().oldest()).isEqualTo(3);
    assertThat(storedBlobs()).isEqualTo(blobsOf(third, fourth, pending));

    clock.addAndGet(1);
    collector.collect();
    assertThat(pointer().oldest()).isEqualTo(4);
    assertThat(storedBlobs())
        .isEqualTo(blobsOf(fourth, pending))
        .isNotEqualTo(blobsOf(third, fourth, pending));
  }

  @Test
  void newDistributorsGoOnCountingTheRetention() throws Exception {
    Manifest first = publish("a");
    Manifest second = publish("b");
    for (int term = 1; term <= 3; term++) {
      AtomicLong clock = new AtomicLong(term * (term % 2 == 0 ? -1000L : 1000L));
      GarbageCollector collector =
          new GarbageCollector(local.storage, Duration.ofNanos(100), clock::get);
      collector.onPublished(second);
      clock.addAndGet(33);
      collector.collect();
      assertThat(pointer().at(first.epoch())).isPresent();
      if (term == 3) {
        clock.addAndGet(1);
        collector.collect();
      }
    }
    assertThat(pointer().oldest()).isEqualTo(second.epoch());
  }

  /** A known limit, which is expected to fail: no clock that may decide has seen that time. */
  @Test
  void theTimeWithoutADistributorDoesNotCountForTheRetention() throws Exception {
    Manifest first = publish("a");
    Manifest second = publish("b");
    AtomicLong clock = new AtomicLong();
    for (int term = 1; term <= 2; term++) {
      GarbageCollector collector =
          new GarbageCollector(local.storage, Duration.ofNanos(100), clock::get);
      collector.onPublished(second);
      collector.collect();
      clock.addAndGet(1000);
    }

    boolean retained = pointer().at(first.epoch()).isPresent();
    assertThatThrownBy(() -> assertThat(retained).isFalse()).isInstanceOf(AssertionError.class);
  }

  /** Publishes a snapshot whose two files replace all before, and claim to have this size. */
  private Manifest publishFiles(long bytes) throws Exception {
    long epoch = pointer().latest().epoch() + 1;
    List<Segment> stack = new ArrayList<>();
    for (TableFamily family : List.of(TableFamily.RECORD, TableFamily.DIRECTORY)) {
      long blob = local.storage.blobs().put(Files.createTempFile(folder, "blob", ""), epoch);
      stack.add(new Segment(family, blob, bytes, 0, 0, Long.MAX_VALUE));
    }
    Manifest next =
        new Manifest(epoch, 0, Cut.EMPTY, ResolutionState.EMPTY, List.of(stack), EpochReport.NONE);
    pointer().publish(next);
    return next;
  }

  @Test
  void oldSnapshotsKeepTheirRecordAndOnlySoMuchOfTheRest() throws Exception {
    AtomicLong clock = new AtomicLong();
    GarbageCollector collector =
        new GarbageCollector(local.storage, Duration.ofHours(1), clock::get);
    Manifest[] epochs = new Manifest[4];
    for (int i = 0; i < epochs.length; i++) {
      epochs[i] = publishFiles(GarbageCollector.SPARE_BYTES_PER_SHARD / 2);
      collector.onPublished(epochs[i]);
    }
    clock.set(GarbageCollector.FULL_RETENTION.toNanos() - 1);
    collector.collect();
    assertThat(storedBlobs()).isEqualTo(blobsOf(epochs));

    clock.incrementAndGet();
    collector.collect();
    Set<Long> expected = new HashSet<>(blobsOf(epochs[1], epochs[2], epochs[3]));
    expected.add(Segment.recordOf(epochs[0].segments().get(0)).get(0).blob());
    assertThat(storedBlobs()).isEqualTo(expected);
    assertThat(pointer().at(1)).contains(epochs[0]);
  }

  @Test
  void aCollectorThatSleptThroughItsRivalsEpochsDeletesNothingOfTheirs() throws Exception {
    GarbageCollector sleeper = new GarbageCollector(local.storage, Duration.ZERO, System::nanoTime);
    sleeper.onPublished(publish("a", "b", "c", "d", "e", "f"));
    publish("g");
    Manifest latest = publish("h");
    pointer().retireBefore(latest.epoch());
    sleeper.collect();
    assertThat(storedBlobs()).containsAll(blobsOf(latest));
  }

  @Test
  void aManifestThatCannotBeReadKeepsOnlyWhatItMayNameAndHoldsUpNoPurge() throws Exception {
    Manifest first = publishFiles(1);
    Manifest second = publishFiles(1);
    unreadableEpoch = first.epoch();
    local.storage.blobs().write(new byte[1], second.epoch());
    AtomicLong clock = new AtomicLong();
    GarbageCollector collector =
        new GarbageCollector(watchedStorage(), Duration.ofDays(1), clock::get);
    collector.onPublished(second);
    collector.collect();
    assertThat(storedBlobs()).isEqualTo(blobsOf(first, second));

    Manifest third = publishFiles(1);
    ErasureState purged = new ErasureState(1, 1, 1, 1, 3, 4, 0, false, 1, null, 0, List.of());
    Manifest fourth =
        new Manifest(4, 0, Cut.EMPTY, ResolutionState.EMPTY, third.segments(), EpochReport.NONE);
    fourth = fourth.with(fourth.provenance().with(purged));
    pointer().publish(fourth);
    pointer()
        .publish(
            new Manifest(
                5,
                0,
                Cut.EMPTY,
                ResolutionState.EMPTY,
                0,
                third.stacks(),
                EpochReport.NONE,
                fourth.provenance()));
    unreadableEpoch = 4;
    collector.onPublished(pointer().latest());
    clock.addAndGet(Duration.ofMinutes(1).toNanos());
    collector.collect();
    assertThat(storedBlobs()).isEqualTo(blobsOf(third));
    assertThat(pointer().purges().collected()).isOne();
  }
}
