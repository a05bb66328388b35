package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Stage;
import coref.distributor.disk.DiskBudget;
import coref.distributor.disk.GarbageCollector;
import coref.distributor.rebuild.Purger;
import coref.distributor.rebuild.RebuildPassExecutor;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.model.mentions.Mention;
import coref.store.BlobStore;
import coref.store.SegmentCatalogue;
import coref.store.Storage;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.EpochPin;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.ErasureState.PurgePhase;
import coref.store.snapshot.ErasureState.PurgeProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a purge has to leave alone. */
final class PurgeStepTest {
  private static final InferenceSettings SEARCH = InferenceSettings.STANDARD;
  private static final Duration RETENTION = Duration.ofMinutes(10);
  private static final ErasureState ERASED = ErasureState.NONE.afterEpoch(1, 1, 0, 0);
  private static final PurgeProgress REWRITING =
      new PurgeProgress(1, 0, 0, PurgePhase.REWRITING, 0, 0);

  private final AtomicLong clock = new AtomicLong();
  private LocalTestEnvironment local;
  private EpochPointer pointer;
  private EpochBuilder builder;
  private GarbageCollector collector;
  private List<EpochPin> pins = List.of();

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    local = new LocalTestEnvironment(folder, 1);
    pointer = local.storage.pointer();
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            SEARCH,
            models -> EpochBuilder.inference(models, SEARCH));
    collector = new GarbageCollector(local.storage, RETENTION, Duration.ofDays(30), clock::get);
  }

  @AfterEach
  void close() {
    local.close();
  }

  @Test
  void aStepKeepsTheSearchThatTheLastEpochHasCarriedOver() throws Exception {
    Manifest published = publish(ERASED.with(REWRITING, 0));
    RebuildPassExecutor passes =
        new RebuildPassExecutor(local.environment, local.workers, SEARCH, published);
    Stage carry =
        (shard, exchange, counters) -> shard.put(InferenceTables.UNSETTLED, 7, new byte[0]);
    passes.run(pipeline -> pipeline.run(carry));

    Manifest purged =
        builder
            .purger()
            .step(passes.result(published.resolution(), published.provenance()), () -> {});

    assertThat(purged.erasures().needsPurge()).isFalse();
    try (ShardView view = local.environment.segments().open(purged.segments().get(0))) {
      assertThat(view.get(InferenceTables.UNSETTLED, 7)).isNotNull();
    }
  }

  @Test
  void onlyALackOfRoomCutsTheRetentionShortAndNotAnyFailure() throws Exception {
    publish(ERASED);
    publish(ERASED.with(REWRITING, 1));
    collectAfter(Duration.ofMinutes(1));
    assertThat(pointer.at(1)).isPresent();

    collector.makeRoom();
    collectAfter(Duration.ZERO);
    assertThat(pointer.at(1)).isEmpty();
  }

  @Test
  void aStepMakesRoomOnlyIfItWouldLeaveNoneForADay(@TempDir Path cache) throws Exception {
    Manifest published = publish(ERASED.with(REWRITING, 0));
    long step = DiskBudget.roomForCopy(Segment.bytesOf(published.segments().get(0)), 1);
    long day = DiskBudget.roomToAdmitDay(published, local.storage.blobs());
    assertThat(day).isPositive();

    for (long free : new long[] {step + day - 1, step + day}) {
      AtomicBoolean madeRoom = new AtomicBoolean();
      try (SegmentCache segments = new SegmentCache(cache, local.storage.blobs(), () -> free)) {
        TaskEnvironment environment = new TaskEnvironment(local.storage, segments);
        try (ThreadPoolWorkers workers = new ThreadPoolWorkers(environment, 1)) {
          var unused =
              new Purger(environment, workers, SEARCH).step(published, () -> madeRoom.set(true));
        }
      }
      assertThat(madeRoom.get()).isEqualTo(free < step + day);
    }
  }

  @Test
  void aNewDistributorDoesNotTakeAnOldRequestForThatOfTheLastPurge() throws Exception {
    ErasureState first = ERASED.afterEpoch(0, 1, 1, 0).afterPurge(REWRITING, 0);
    pointer.purges().markCollected(first);
    ErasureState again = first.afterEpoch(1, 2, 1, 0);
    publish(again);
    publish(again.afterPurge(new PurgeProgress(2, 0, 0, PurgePhase.REWRITING, 1, 2), 2));

    collectAfter(Duration.ofMinutes(1));
    assertThat(pointer.at(1)).isPresent();
    collectAfter(RETENTION);
    assertThat(pointer.at(1)).isEmpty();
  }

  @Test
  void anExportedEpochAloneOutlastsTheRetentionAndItsDistributorUntilItFallsSilent()
      throws Exception {
    List<Segment> exported = publish(ErasureState.NONE).segments().get(0);
    for (int i = 0; i < 20; i++) {
      publish(ErasureState.NONE);
      pointer.leases().renew(1);
      collectAfter(RETENTION);
    }
    collector = new GarbageCollector(local.storage, RETENTION, clock::get);
    collector.onPublished(pointer.latest());
    collectAfter(RETENTION);
    assertThat(pointer.at(1)).isPresent();
    assertThat(pointer.at(2)).isEmpty();
    assertThat(storedBlobsOf(1))
        .containsAll(Segment.recordOf(exported).stream().map(Segment::blob).toList());

    for (long seconds = 0; seconds <= RETENTION.toSeconds(); seconds += 10) {
      collectAfter(Duration.ofSeconds(10));
    }
    assertThat(pointer.at(1)).isEmpty();
    assertThat(pointer.latest().blobs().boxed()).containsAll(storedBlobsOf(1));
  }

  @Test
  void aCatalogueNamesWhatAnExportHoldsAndKeepsAPurgeOpenWhileItNamesAnOlderSegment()
      throws Exception {
    Set<Long> named = new HashSet<>();
    AtomicBoolean namesOlder = new AtomicBoolean(true);
    SegmentCatalogue catalogue =
        new SegmentCatalogue() {
          @Override
          public boolean isReadyForUpdate() {
            return true;
          }

          @Override
          public void update(Manifest newest, Stream<Segment> segments, long unknownThrough) {
            named.clear();

            segments.forEach(segment -> named.add(segment.blob()));
          }

          @Override
          public boolean namesSegmentBefore(long epoch) {
            return namesOlder.get();
          }
        };
    BlobStore blobs = answering(BlobStore.class, local.storage.blobs(), "catalogue", catalogue);
    collector =
        new GarbageCollector(
            answering(Storage.class, local.storage, "blobs", blobs), RETENTION, clock::get);
    Set<Long> segments = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      publish(ERASED).segments().get(0).forEach(segment -> segments.add(segment.blob()));
      pointer.leases().renew(1);
      collectAfter(RETENTION);
      assertThat(local.storage.blobs().list())
          .extracting(BlobStore.ListedBlob::id)
          .filteredOn(segments::contains)
          .hasSameElementsAs(named);
    }

    publish(ERASED.afterEpoch(0, 1, 1, 0).afterPurge(REWRITING, 21));
    collectAfter(RETENTION);
    assertThat(pointer.purges().collected()).isZero();
    namesOlder.set(false);
    collectAfter(RETENTION);
    assertThat(pointer.purges().collected()).isOne();
  }

  /** The same object, but for the result of one method. */
  private static <T> T answering(Class<T> type, T real, String name, Object result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getName().equals(name) ? result : method.invoke(real, arguments)));
  }

  @Test
  void aPurgeTakesAnEpochAwayFromItsExport() throws Exception {
    publish(ERASED);
    publish(ERASED);
    pointer.leases().renew(1);
    collectAfter(RETENTION);
    assertThat(pointer.held()).containsExactly(1L);

    publish(ERASED.afterEpoch(0, 1, 1, 0).afterPurge(REWRITING, 3));
    pointer.leases().renew(1);
    collectAfter(Duration.ofSeconds(5));
    assertThat(pointer.at(1)).isEmpty();
  }

  @Test
  void aPinnedEpochKeepsAllItsBlobsUntilThePinIsGone() throws Exception {
    List<Long> blobs = publish(ErasureState.NONE).blobs().boxed().toList();
    pins = List.of(new EpochPin("a job", 1));
    for (int i = 0; i < 20; i++) {
      publish(ErasureState.NONE);
      collectAfter(RETENTION);
    }
    collector = new GarbageCollector(local.storage, RETENTION, clock::get);
    collector.onPublished(pointer.latest());
    collectAfter(RETENTION);
    assertThat(pointer.at(1)).isPresent();
    assertThat(pointer.at(2)).isEmpty();
    assertThat(storedBlobsOf(1)).containsAll(blobs);

    pins = List.of();
    publish(ErasureState.NONE);
    collectAfter(RETENTION);
    assertThat(pointer.at(1)).isEmpty();
    assertThat(pointer.latest().blobs().boxed()).containsAll(storedBlobsOf(1));
  }

  @Test
  void aPurgeTakesAPinnedEpochToo() throws Exception {
    publish(ERASED);
    pins = List.of(new EpochPin("a job", 1));
    publish(ERASED);
    collectAfter(RETENTION);

    publish(ERASED.afterEpoch(0, 1, 1, 0).afterPurge(REWRITING, 3));
    collectAfter(Duration.ofSeconds(5));
    assertThat(pointer.at(1)).isEmpty();
    assertThat(pointer.latest().blobs().boxed()).containsAll(storedBlobsOf(1));
  }

  private List<Long> storedBlobsOf(long epoch) throws IOException {
    return local.storage.blobs().list().stream()
        .filter(blob -> blob.epoch() == epoch)
        .map(BlobStore.ListedBlob::id)
        .toList();
  }

  private void collectAfter(Duration time) throws Exception {
    clock.addAndGet(time.toNanos());
    collector.collect();
  }

  private Manifest publish(ErasureState erasures) throws Exception {
    Manifest base = pointer.latest();
    Mention mention =
        new Mention("m" + base.epoch(), null, Mention.Type.PERSON, "Ann Lee", Map.of(), null);
    local.storage.log().appender().append(LogEntry.of(List.of(mention)).get(0)).join();
    Manifest built = builder.build(base, local.storage.log().cut(base.cut()), 0);
    Manifest next = built.with(built.provenance().with(erasures).withPins(pins));
    pointer.publish(next);
    collector.onPublished(next);
    return next;
  }

  @Test
  void aStepCountsTheHoldersOfValuesAgain() throws Exception {
    Map<String, String> number = Map.of("identifier", "40417735");
    List<Mention> holders =
        IntStream.range(0, 40)
            .mapToObj(i -> new Mention("h" + i, null, Mention.Type.PERSON, "Bo Day", number, null))
            .toList();
    local.storage.log().appender().append(LogEntry.of(holders).get(0)).join();
    Manifest published = publish(ERASED.with(REWRITING, 0));

    assertThat(sketchedValues(builder.purger().step(published, () -> {})))
        .isNotEmpty()
        .containsAll(sketchedValues(published));
  }

  private List<Long> sketchedValues(Manifest manifest) throws IOException {
    List<Long> values = new ArrayList<>();
    try (ShardView view = local.environment.segments().open(manifest.segments().get(0))) {
      view.scan(InferenceTables.VALUE_SKETCHES, (value, row) -> values.add(value));
    }
    return values;
  }

  /** Under some feeds one is always due. */
  @Test
  void aPurgeDoesNotWaitForARefitThatIsOnlyDue() throws Exception {
    Manifest published = publish(ERASED);
    ResolutionState resolution = published.resolution();
    RefitProgress due = new RefitProgress(RefitPhase.DUE, null, new Slice(0, 2), 0);
    Manifest base =
        new RebuildPassExecutor(local.environment, local.workers, SEARCH, published)
            .result(resolution.with(resolution.model(), due), published.provenance());

    Manifest next = builder.purger().step(base, () -> {});

    assertThat(Purger.waitsForRefit(base)).isFalse();
    assertThat(next.erasures().purge()).isNotNull();
  }
}
