package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.ThreadPools;
import coref.dataflow.KeyRange;
import coref.distributor.disk.DiskBudget;
import coref.distributor.disk.GarbageCollector;
import coref.distributor.rebuild.SnapshotRebuilder;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ShardLookup;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.RebuildReserve;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PassScope;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.BlobModelStore;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refit that is under way when the disk fills. Disk and clock are simulated. */
@Tag("slow")
final class FullDiskTest {
  private static final int BASE = 10_500;
  private static final int DAY = 40;

  /** Enough for a day, but not for a slice of the refit. */
  private static final long LITTLE = 150_000;

  private static final long AMPLE = 1L << 40;

  @TempDir Path folder;
  private final LimitedBlobStore disk = new LimitedBlobStore();
  private Storage files;
  private TaskEnvironment environment;
  private ThreadPoolWorkers workers;
  private EpochBuilder builder;
  private GarbageCollector collector;
  private Manifest snapshot;
  private long now;
  private int sent;

  @BeforeEach
  void beginARefit() throws Exception {
    files = LocalStorage.open(folder, 2);
    record Parts(IngestLog log, BlobStore blobs, EpochPointer pointer, AccessStore access)
        implements Storage {
      @Override
      public void close() {}
    }
    Storage storage = new Parts(files.log(), disk, files.pointer(), files.access());
    environment =
        new TaskEnvironment(
            storage, new SegmentCache(folder.resolve("segments"), disk, disk::reported));
    workers = new ThreadPoolWorkers(environment, 2);
    InferenceSettings search = InferenceSettings.STANDARD.withSliceMentions(BASE / 6);
    builder =
        new EpochBuilder(
            environment,
            workers,
            search,
            models -> EpochBuilder.inference(models, search),
            () -> now);
    collector = new GarbageCollector(storage, Duration.ZERO, () -> now);
    snapshot = files.pointer().latest();
    send(BASE);
    publish();
    files.pointer().requests().requestRefit();
    publish();
    assertThat(resolution().refit().phase()).isEqualTo(RefitPhase.RESCORING);
  }

  @AfterEach
  void close() {
    workers.close();
    environment.segments().close();
    files.close();
  }

  @Test
  void aDayGoesBeforeTheRefitWhichEndsOnceThereIsRoom() throws Exception {
    ResolutionState before = resolution();
    disk.leave(LITTLE);
    send(DAY);
    assertThat(publish()).as("attempts").isOne();
    assertThat(resolution().refit().slice()).isEqualTo(before.refit().slice());
    assertThat(builder.hasBackgroundWork(snapshot)).as("while nothing is collected").isFalse();

    // Whatever the estimates say, an attempt that has failed is repeated without the slice.
    disk.leave(LITTLE);
    disk.overstated = AMPLE;
    send(DAY);
    assertThat(publish()).as("attempts").isEqualTo(2);

    disk.leave(AMPLE);
    while (!resolution().settled()) {
      publish();
    }
    assertThat(resolution().model()).isEqualTo(before.refit().model());
    requireWholeAndExact();
  }

  @Test
  void aRefitThatGetsNoRoomIsGivenUpAndItsTablesAreFreed() throws Exception {
    ResolutionState before = resolution();
    disk.leave(LITTLE);
    send(DAY);
    publish();
    now += DiskBudget.REFIT_SPACE_TIMEOUT.toNanos();
    assertThat(builder.hasBackgroundWork(snapshot)).isTrue();
    publish();
    assertThat(resolution().settled()).isTrue();
    assertThat(resolution().model().withRefitGivenUp(null).withTimesGivenUp(0))
        .isEqualTo(before.model());
    assertThat(resolution().model().refitGivenUp()).contains("no room");
    assertThat(disk.free()).isGreaterThan(2 * LITTLE);
    requireWholeAndExact();

    // However long the disks have been full, the next refit gives compaction time to make room.
    disk.leave(LITTLE);
    publish();
    now += DiskBudget.REFIT_SPACE_TIMEOUT.toNanos();
    files.pointer().requests().requestRefit();
    publish();
    assertThat(resolution().refit()).isNotNull();
  }

  @Test
  void anIdleServiceMergesWithoutSearchingAndYieldsToMentionsEvenWhileItWrites() throws Exception {
    while (!resolution().settled()) {
      publish();
    }
    disk.leave(LITTLE);
    send(DAY);
    publish();
    now += DiskBudget.GC_DELAY.toNanos();
    assertThat(builder.isCompactionDue(snapshot)).isTrue();
    disk.leave(AMPLE);
    disk.overstated = 3 * LITTLE - AMPLE;

    disk.stalls = true;
    PreemptibleWorkers yielding = new PreemptibleWorkers(builder.workers(), () -> disk.hasStalled);
    assertThatThrownBy(() -> builder.buildMerges(snapshot, snapshot.cut(), yielding))
        .isInstanceOf(PreemptibleWorkers.PreemptedException.class);
    disk.stalls = false;
    collector.discardAttempts();
    Manifest before = snapshot;
    snapshot = builder.buildMerges(snapshot, snapshot.cut(), builder.workers());

    assertThat(resolution().settled()).isTrue();
    assertThat(resolution().score()).isEqualTo(before.resolution().score());
    files.pointer().publish(snapshot);
    send(DAY);
    publish();
    requireWholeAndExact();
  }

  /** Each epoch keeps what has been rescored up to date, and so writes much of its day twice. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefitIsNotWaitedForWhereADayFitsOnlyWithoutIt(boolean inRecovery) throws Exception {
    while (resolution().refit().slice().next() != null) {
      publish();
    }
    send(10 * DAY);
    if (inRecovery) {
      builder.attempts().startEpoch(snapshot.epoch() + 1);
      builder.attempts().running(PassScope.of(PassScope.Kind.ORDINARY, KeyRange.ALL));
      builder.attempts().failed(new IOException("a node was lost"));
    }
    disk.leave(AMPLE);
    disk.overstated = -AMPLE; // So this attempt neither takes a slice nor compacts.
    long before = disk.free();
    builder.build(snapshot, files.log().cut(snapshot.cut()), snapshot.refitRequests());
    long withTheRefit = before - disk.free();
    collector.discardAttempts();
    disk.leave(withTheRefit * 9 / 10);
    disk.overstated = inRecovery ? 0 : AMPLE;

    assertThat(publish()).as("attempts").isLessThan(4);

    assertThat(resolution().model().refitGivenUp()).contains("no room");
    assertThat(resolution().quarantine().mentions()).isZero();
    requireWholeAndExact();
  }

  @Test
  void derivedTablesThatAreLostAreMadeAgainWhereTheyDoNotFitTwice() throws Exception {
    DataLoss loss = loseADerivedSegment();
    disk.leave(derivedBytes() * 3 / 4);
    assertThatThrownBy(() -> builder.salvager().salvage(snapshot, loss, base -> base))
        .hasStackTraceContaining("No space left");
    collector.discardAttempts();
    snapshot = builder.salvager().salvage(snapshot, loss, base -> base);
    publish();
    requireWholeAndExact();
  }

  @Test
  void soAreThoseOfAnOlderVersion() throws Exception {
    disk.leave(derivedBytes() * 3 / 4);
    FormatVersions now = FormatVersions.CURRENT;
    FormatVersions old = new FormatVersions(4, 4, now.model(), now.words());
    SnapshotRebuilder.RebuildJob upgrade =
        builder.rebuilder().jobFor(snapshot.with(new Provenance(old, null)), false).orElseThrow();

    assertThatThrownBy(upgrade::run).hasStackTraceContaining("No space left");
    collector.discardAttempts();
    snapshot = upgrade.run();

    publish();
    requireWholeAndExact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIngestLeavesFreeIsEnoughForASalvageBesideTheOldTables(boolean ofTheRecord)
      throws Exception {
    while (!resolution().settled()) {
      publish();
    }
    DataLoss loss = ofTheRecord ? loseASegmentOfTheRecord() : loseADerivedSegment();
    disk.leave(RebuildReserve.onEachDisk(snapshot, 1, 1));

    snapshot = builder.salvager().salvage(snapshot, loss, base -> base);

    sent = (int) resolution().mentions();
    publish();
    requireWholeAndExact();
  }

  @Test
  void aSalvageTakesTheRoomOfTheOldQueryIndex() throws Exception {
    DataLoss loss = loseASegmentOfTheRecord();
    disk.leave(derivedBytes() * 6 / 5); // It needs room for a shard's record too, and for merges.

    try {
      snapshot = builder.salvager().salvage(snapshot, loss, base -> base);
    } catch (IOException | UncheckedIOException e) {
      collector.discardAttempts();
      snapshot = builder.salvager().salvage(snapshot, loss, base -> base);
    }

    sent = (int) resolution().mentions();
    publish();
    requireWholeAndExact();
  }

  @Test
  void aSalvageThatHasTheWholeRecordTakesThatOfAllOldTables() throws Exception {
    send(DAY);
    Cut cut = files.log().cut(snapshot.cut());
    Segment lost =
        snapshot.segments().get(0).stream()
            .filter(it -> it.family() != TableFamily.RECORD)
            .findFirst()
            .orElseThrow();
    disk.delete(lost.blob());
    disk.leave(derivedBytes() / 2);
    DataLoss loss =
        new DataLoss(
            snapshot.epoch(),
            List.of(
                new DataLoss.LostLedger(lost.blob(), DataLoss.Kind.DERIVED, 0, null, List.of()),
                new DataLoss.LostLedger(
                    cut.streams().lastKey(), DataLoss.Kind.LOG, null, (long) DAY, List.of())));

    failsForLackOfRoom(loss);
    snapshot = builder.salvager().salvage(snapshot, loss, base -> base);

    publish();
    requireWholeAndExact();
  }

  /** Once something else has taken the reserve: a repeated salvage needs the old entities again. */
  @Test
  void aSalvageWaitsForRoomForItsTablesBesideTheOldOnes() throws Exception {
    DataLoss loss = loseASegmentOfTheRecord();
    disk.leave(derivedBytes() * 3 / 4);

    failsForLackOfRoom(loss);
    failsForLackOfRoom(loss);
  }

  private DataLoss loseADerivedSegment() throws IOException {
    long lost =
        snapshot.segments().get(0).stream()
            .filter(it -> it.family() != TableFamily.RECORD)
            .findFirst()
            .orElseThrow()
            .blob();
    disk.delete(lost);
    return new DataLoss(
        snapshot.epoch(),
        List.of(new DataLoss.LostLedger(lost, DataLoss.Kind.DERIVED, 0, null, List.of())));
  }

  private DataLoss loseASegmentOfTheRecord() throws IOException {
    long lost =
        Segment.recordOf(snapshot.segments().get(0)).stream()
            .min(Comparator.comparingLong(Segment::bytes))
            .orElseThrow()
            .blob();
    disk.delete(lost);
    return new DataLoss(
        snapshot.epoch(),
        List.of(new DataLoss.LostLedger(lost, DataLoss.Kind.RECORD, 0, null, List.of())));
  }

  private void failsForLackOfRoom(DataLoss loss) throws Exception {
    assertThatThrownBy(() -> builder.salvager().salvage(snapshot, loss, base -> base))
        .hasStackTraceContaining("No space left");
    collector.discardAttempts();
  }

  private long derivedBytes() {
    return snapshot.segments().stream()
        .flatMap(List::stream)
        .filter(it -> it.family() != TableFamily.RECORD)
        .mapToLong(Segment::bytes)
        .sum();
  }

  private ResolutionState resolution() {
    return snapshot.resolution();
  }

  private void send(int count) throws IOException {
    List<Mention> mentions = IntStream.range(sent, sent + count).mapToObj(this::mention).toList();
    sent += count;
    for (LogEntry batch : LogEntry.of(mentions)) {
      files.log().appender().append(batch).join();
    }
  }

  private Mention mention(int number) {
    int person = number % 4001;
    Map<String, String> attrs =
        Map.of("identifier", "P" + person * 7919, "email", person + "@example.org");
    String name = "Maria " + Integer.toString(person * 104_729, 26).replaceAll("[0-9]", "z");
    return new Mention("m" + number, null, Mention.Type.PERSON, name, attrs, null, 0, Map.of());
  }

  /** As the loop does. Returns the number of attempts. */
  private int publish() throws Exception {
    now += DiskBudget.GC_DELAY.toNanos();
    for (int attempts = 1; ; attempts++) {
      try {
        snapshot =
            builder.build(
                snapshot,
                files.log().cut(snapshot.cut()),
                files.pointer().requests().refitRequests());
        files.pointer().publish(snapshot);
        collector.onPublished(snapshot);
        collector.collect();
        return attempts;
      } catch (IOException | UncheckedIOException e) {
        assertThat(attempts).as("attempts that failed with %s", e).isLessThan(10);
        collector.discardAttempts();
      }
    }
  }

  private void requireWholeAndExact() throws IOException {
    Model model = BlobModelStore.load(disk, resolution().model().address());
    Map<Long, Summary> entities = new HashMap<>();
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView view = environment.segments().open(stack)) {
        ShardLookup lookup = new ShardLookup(view, InferenceTables.of(resolution().generation()));
        view.scan(
            InferenceTables.MENTIONS,
            (handle, row) -> {
              entities
                  .computeIfAbsent(lookup.assignment(handle).entity(), id -> model.empty())
                  .add(model.summarize(ShardLookup.mentionOf(row)));
              return true;
            });
      }
    }
    assertThat(resolution().mentions()).isEqualTo(sent);
    assertThat(resolution().score())
        .isEqualTo(entities.values().stream().mapToLong(Summary::score).sum());
  }

  /** Blobs up to a capacity. */
  private final class LimitedBlobStore implements BlobStore {
    private final Map<Long, Long> sizes = new HashMap<>();
    private long capacity = AMPLE;
    volatile long overstated;
    volatile boolean stalls;
    volatile boolean hasStalled;

    synchronized long free() {
      return capacity - sizes.values().stream().mapToLong(size -> size).sum();
    }

    long reported() {
      return free() + overstated;
    }

    synchronized void leave(long bytes) {
      capacity += bytes - free();
    }

    @Override
    public synchronized long put(Path file, long epoch) throws IOException {
      if (stalls) {
        hasStalled = true;
        ThreadPools.acquire(new Semaphore(0), 1);
      }
      if (Files.size(file) > free()) {
        throw new IOException("No space left on device");
      }
      long id = files.blobs().put(file, epoch);
      sizes.put(id, Files.size(file));
      return id;
    }

    @Override
    public void fetch(long id, Path file) throws IOException {
      files.blobs().fetch(id, file);
    }

    @Override
    public List<ListedBlob> list() throws IOException {
      return files.blobs().list();
    }

    @Override
    public synchronized void delete(long id) throws IOException {
      files.blobs().delete(id);
      sizes.remove(id);
    }
  }
}
