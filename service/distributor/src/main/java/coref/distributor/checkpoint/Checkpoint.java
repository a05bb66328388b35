package coref.distributor.checkpoint;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.dataflow.Counters;
import coref.dataflow.WorkerFailure;
import coref.dataflow.Workers;
import coref.dataflow.codec.Hashes;
import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.Storage;
import coref.store.backup.DownloadStage;
import coref.store.snapshot.DistributorProgress.CheckpointRef;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a rebuild, an upgrade, a restore or a salvage has finished, across failed attempts and
 * changes of distributor. Only the epochs' thread uses it.
 *
 * <p>Such work is a series of {@linkplain #step steps}, and the result of each is stored. The next
 * attempt runs the same code from its start, and each finished step returns its stored result at
 * once. So a step has to hand over all that it finds in its result, and whatever else decides the
 * series has to be in the steps' names. If a name differs, the work begins again.
 *
 * <p>The stored steps may be why attempts fail, as when a file of theirs is lost. So they are given
 * up once the failures have lasted as long as the steps did, which at most doubles the delay. They
 * may also kill whoever uses them, who then counts no failure. So takeovers are counted too. See
 * journal/checkpoints.md.
 */
public final class Checkpoint {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoint.class);

  private static final int MIN_FAILURES = 3;

  /** More than two restarts of all five voters' nodes, one after another. */
  private static final int MAX_TAKEOVERS = 12;

  private static final String BUILD = "/META-INF/maven/coref/coref-distributor/pom.properties";

  /** A piece of work. Its result is serializable, or null. */
  public interface Step<T> {
    T run() throws IOException;
  }

  private final Storage storage;
  private final LongSupplier nanoTime;

  /** Null until it has been read, and after a write whose outcome is unknown. */
  private Optional<CheckpointRef> stored;

  /** Null until they have been read. */
  private FinishedSteps finished;

  private long published;
  private boolean hasTakenOver;
  private boolean recording;
  private int position;
  private boolean hasFailedStep;
  private boolean takesLeastRoom;

  /** When the attempts began that have finished no step, or when the last of them failed. */
  private Long unaccountedSince;

  public Checkpoint(Storage storage, LongSupplier nanoTime) {
    this.storage = storage;
    this.nanoTime = nanoTime;
  }

  /** One that never begins an attempt, and so simply runs each step. */
  public static Checkpoint none() {
    return new Checkpoint(null, System::nanoTime);
  }

  /** Drops the steps if an epoch has been published since they were taken. */
  public void onPublished(long epoch) throws IOException {
    published = epoch;
    recording = false;
    if (stored().isPresent() && stored().get().published() != epoch) {
      drop();
    }
    if (!hasTakenOver && stored().isPresent()) {
      countTakeover(stored().get());
    }
    hasTakenOver = true;
  }

  /** It comes before any step is read. */
  private void countTakeover(CheckpointRef found) throws IOException {
    if (found.takeovers() < MAX_TAKEOVERS) {
      record(Optional.of(found.afterTakeover()));
    } else {
      LOG.warn(
          "epoch {}: no distributor gets past the finished steps, so they are taken again",
          published + 1);
      drop();
    }
  }

  public boolean hasSteps() throws IOException {
    return stored().isPresent();
  }

  /** The next step is the first. */
  public void beginAttempt() {
    recording = true;
    position = 0;
    hasFailedStep = false;
    takesLeastRoom = false;
    unaccountedSince = unaccountedSince == null ? nanoTime.getAsLong() : unaccountedSince;
  }

  /** The result that an earlier attempt has stored, or else that of the work. */
  public <T> T step(String name, Step<T> work) throws IOException {
    return step(name, work, (result, steps) -> {});
  }

  /** Notes the blobs that a step has left, which are then not discarded with its attempt. */
  public interface Keeper<T> {
    void keep(T result, FinishedSteps steps) throws IOException;
  }

  @SuppressWarnings("unchecked")
  public <T> T step(String name, Step<T> work, Keeper<T> keeper) throws IOException {
    if (!recording) {
      return work.run();
    }
    String fullName = position == 0 ? name + " by " + build() : name;
    if (position < finished().size()) {
      if (!finished.name(position).equals(fullName)) {
        drop();
        throw new IOException("What the work builds on has changed, so it begins again");
      }
      if (position == finished.size() - 1) {
        LOG.info("epoch {}: continuing after {} finished steps", published + 1, position + 1);
      }
      return (T) finished.result(position++);
    }
    long began = nanoTime.getAsLong();
    boolean followsFailure = hasFailedStep;
    T result = runWhole(work);
    if (followsFailure) {
      drop(); // The next attempt might not meet that failure, and so take other steps.
    } else {
      FinishedSteps steps = finished;
      finished = null; // They are read again, unless they are known to be stored.
      steps.add(fullName, result);
      keeper.keep(result, steps);
      save(steps, millisSince(began));
      hasFailedStep = false;
      position++;
    }
    return result;
  }

  /** Steps within a step are not stored. */
  private <T> T runWhole(Step<T> work) throws IOException {
    recording = false;
    hasFailedStep = true;
    try {
      return work.run();
    } finally {
      recording = true;
    }
  }

  /**
   * Says that a fresh start would need no less disk than this attempt, so that a lack of it counts
   * like any other failure.
   */
  public void noteLeastRoom() {
    takesLeastRoom = true;
  }

  /** Later steps hold only while this text stays the same. */
  public void dependOn(String input) throws IOException {
    step(input, () -> null);
  }

  /** Copies files from a backup, in several steps if they are many. */
  public DownloadStage.Downloads download(DownloadStage files, Workers workers) throws IOException {
    return files.inParts(
        part ->
            this.<Counters>step(
                "download %d %s from %s"
                    .formatted(hashOf(List.of(part.segments())), part.log().size(), part.address()),
                () -> part.fetchOn(workers),
                (fetched, steps) -> steps.keep(DownloadStage.blobsIn(fetched))));
  }

  /** Names these stacks by their blobs. */
  public static long hashOf(List<List<Segment>> stacks) {
    return stacks.stream()
        .flatMapToLong(
            stack -> LongStream.concat(LongStream.of(-1), stack.stream().mapToLong(Segment::blob)))
        .reduce(0, Hashes::of);
  }

  /** The stacks after the last stored step of that series. */
  public List<List<Segment>> stacks(String series) {
    return finished.stacks(series);
  }

  /** Those that have to outlast a failed attempt. */
  public Set<Long> blobs() throws IOException {
    Set<Long> kept = new HashSet<>(finished().blobs());
    stored().ifPresent(ref -> kept.add(ref.blob()));
    return kept;
  }

  /**
   * Takes note of a failed attempt. Smaller steps or a fresh start may need less disk or memory.
   */
  public void failed(Throwable failure) throws IOException {
    recording = false;
    if (stored().isEmpty()) {
      return;
    }
    CheckpointRef next =
        stored().get().afterFailure(unaccountedSince == null ? 0 : millisSince(unaccountedSince));
    unaccountedSince = nanoTime.getAsLong();
    if ((DiskReserve.isLackOfSpace(failure) && !takesLeastRoom)
        || WorkerFailure.ranOutOfMemory(failure)
        || (next.failures() >= MIN_FAILURES && next.failedMillis() > next.workedMillis())) {
      LOG.warn("epoch {}: the finished steps are given up, and taken again", published + 1);
      drop();
    } else {
      record(Optional.of(next));
    }
  }

  /** Forgets all steps, and stores no more in this attempt. Their blobs are then garbage. */
  public void drop() throws IOException {
    recording = false;
    unaccountedSince = null;
    if (stored().isPresent()) {
      record(Optional.empty());
    }
    finished = new FinishedSteps();
  }

  private void save(FinishedSteps steps, long workedMillis) throws IOException {
    byte[] bytes = steps.toBytes();
    long blob = storage.blobs().write(bytes, published + 1);
    Optional<CheckpointRef> before = stored();
    long worked = workedMillis + before.map(CheckpointRef::workedMillis).orElse(0L);
    record(Optional.of(new CheckpointRef(published, blob, Hashes.of(bytes), worked, 0, 0, 0)));
    if (before.isPresent()) {
      storage.blobs().delete(before.get().blob());
    }
    finished = steps;
    unaccountedSince = nanoTime.getAsLong();
  }

  private void record(Optional<CheckpointRef> next) throws IOException {
    stored = null;
    finished = next.isEmpty() ? null : finished;
    try {
      storage.pointer().progress().recordCheckpoint(next);
    } catch (DeposedException e) {
      throw new IOException(e.getMessage(), e);
    }
    stored = next;
  }

  @SuppressWarnings("NullOptional")
  private Optional<CheckpointRef> stored() throws IOException {
    if (stored == null) {
      stored = storage.pointer().progress().checkpoint();
    }
    return stored;
  }

  private FinishedSteps finished() throws IOException {
    if (finished == null) {
      Optional<FinishedSteps> read =
          stored().isEmpty() ? Optional.empty() : read(stored().get(), storage.blobs());
      if (read.isEmpty() && stored().isPresent()) {
        record(Optional.empty());
      }
      finished = read.orElseGet(FinishedSteps::new);
    }
    return finished;
  }

  /** Empty if they are gone or damaged. */
  private static Optional<FinishedSteps> read(CheckpointRef ref, BlobStore blobs)
      throws IOException {
    if (!blobs.has(ref.blob())) {
      return Optional.empty();
    }
    byte[] bytes = blobs.read(ref.blob());
    return Hashes.of(bytes) == ref.hash()
        ? Optional.of(FinishedSteps.fromBytes(bytes))
        : Optional.empty();
  }

  /** Another release may take other steps. */
  private static String build() throws IOException {
    try (InputStream version = Checkpoint.class.getResourceAsStream(BUILD)) {
      return FormatVersions.CURRENT
          + " "
          + (version == null ? 0 : Hashes.of(version.readAllBytes()));
    }
  }

  private long millisSince(long nanos) {
    return NANOSECONDS.toMillis(nanoTime.getAsLong() - nanos);
  }
}
