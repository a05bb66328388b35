package coref.replication.replicas.folder;

import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.CopyState;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.transfer.ReplicaReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of the {@link FolderReconciler} that gets the wanted files which a node has not
 * verified.
 */
final class MissingFileFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(MissingFileFetcher.class);
  private static final int CONCURRENT_FILES = 4;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  /** A try that took long, such as one that read three damaged copies, is repeated less often. */
  private static final int RETRY_TIME_FACTOR = 5;

  /** Long enough for every node that has a file to have reported it, and so become a source. */
  private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(15);

  /**
   * The last try at a file. It is unobtainable if the sources were at fault, and not this disk.
   *
   * @param firstAt when the first try of this series began
   * @param noRoom whether this node has no room for the file
   */
  private record FailedTry(
      long firstAt, long lastAt, long retryAt, boolean unobtainable, boolean noRoom) {}

  private final ReplicaFolder folder;
  private final ReplicaNetwork network;
  private final ReplicaReader reader;
  private final MoveThrottle moves;
  private final Function<BlobFile, Path> cachedCopy;
  private final Map<Long, FailedTry> failed = new ConcurrentHashMap<>();

  MissingFileFetcher(
      ReplicaFolder folder, ReplicaNetwork network, Function<BlobFile, Path> cachedCopy) {
    this.folder = folder;
    this.network = network;
    this.reader = new ReplicaReader(network);
    this.moves = new MoveThrottle(network);
    this.cachedCopy = cachedCopy;
  }

  /** Whether no source gave the file when they were last asked. */
  boolean isUnobtainable(long id) {
    FailedTry last = failed.get(id);
    return last != null && last.unobtainable;
  }

  /** Whether that has been so for a while. It is still tried now and then. */
  boolean isGivenUp(long id) {
    FailedTry last = failed.get(id);
    return last != null
        && last.unobtainable
        && last.lastAt - last.firstAt >= GIVE_UP_AFTER.toNanos();
  }

  /** The files that failed their last try, and for which this node has no room. */
  LongStream withoutRoom() {
    return failed.entrySet().stream()
        .filter(it -> it.getValue().noRoom)
        .mapToLong(Map.Entry::getKey);
  }

  /** Whether a wanted file has neither arrived nor failed to. */
  boolean hasFilesToFetch(WantedFiles wanted) {
    return wanted.all().stream().anyMatch(it -> isAbsent(it) && !failed.containsKey(it.id()));
  }

  private boolean isAbsent(WantedFiles.WantedFile file) {
    return !folder.isVerified(file.id()) && !folder.holds(file.id());
  }

  /**
   * Works for about this long. Returns whether any file has been verified or fetched at full speed.
   *
   * @param epochIsLarge whether files that are only moving have to give way
   */
  boolean verifyOrFetch(WantedFiles wanted, Duration slice, boolean epochIsLarge)
      throws InterruptedIOException {
    failed.keySet().removeIf(id -> !wanted.contains(id) || folder.isVerified(id));
    List<WantedFiles.WantedFile> due = dueAt(network.now(), wanted);
    Set<Long> moving =
        epochIsLarge ? moves.onlyMoving(due.stream().filter(this::isAbsent).toList()) : Set.of();
    Map<Boolean, List<WantedFiles.WantedFile>> byMoving =
        due.stream().collect(Collectors.partitioningBy(it -> moving.contains(it.id())));
    if (!moving.isEmpty()) {
      moves.runIfRested(() -> work(byMoving.get(true), MoveThrottle.SLICE, 1));
    }
    return work(byMoving.get(false), slice, CONCURRENT_FILES);
  }

  private boolean work(List<WantedFiles.WantedFile> files, Duration slice, int threads) {
    long start = network.now();
    Queue<WantedFiles.WantedFile> due = new ConcurrentLinkedQueue<>(files);
    AtomicBoolean added = new AtomicBoolean();
    Runnable work =
        () -> {
          for (var next = due.poll(); next != null; next = due.poll()) {
            if (tryToGet(next)) {
              added.set(true);
            }
            if (network.hasPassed(slice, start)) {
              return;
            }
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(work, network.threads()))
        .limit(Math.min(threads, due.size()))
        .toList()
        .forEach(CompletableFuture::join);
    return added.get();
  }

  /** Those that have not been tried come first, and among them those of the newest snapshot. */
  private List<WantedFiles.WantedFile> dueAt(long now, WantedFiles wanted) {
    ToLongFunction<WantedFiles.WantedFile> wait =
        it -> failed.containsKey(it.id()) ? failed.get(it.id()).retryAt - now : Long.MIN_VALUE;
    return wanted.all().stream()
        .filter(it -> !folder.isVerified(it.id()) && wait.applyAsLong(it) <= 0)
        .sorted(Comparator.comparingLong(wait).thenComparing(it -> !it.current()))
        .toList();
  }

  private boolean tryToGet(WantedFiles.WantedFile wanted) {
    long start = network.now();
    try {
      CopyState state = folder.verify(wanted.file());
      if (state != CopyState.INTACT) {
        fetch(wanted, state);
      }
      return true;
    } catch (IOException e) {
      if (failed.isEmpty() && wanted.current()) {
        LOG.warn("This node lacks blob {}, and perhaps others: {}", wanted.id(), e.getMessage());
      }
      long pause = RETRY_INTERVAL.toNanos() + RETRY_TIME_FACTOR * (network.now() - start);
      boolean unobtainable = e instanceof ReplicaReader.NoIntactCopyException || isNowhere(wanted);
      long firstAt = failed.containsKey(wanted.id()) ? failed.get(wanted.id()).firstAt : start;
      boolean noRoom =
          !(e instanceof ReplicaReader.NoIntactCopyException)
              && (folder.hasTooManyFiles() || folder.disk().spareBytes() < wanted.file().bytes());
      failed.put(
          wanted.id(), new FailedTry(firstAt, start, network.now() + pause, unobtainable, noRoom));
      return false;
    }
  }

  /** A node that has no room for a file still has to notice that no other has it. */
  private boolean isNowhere(WantedFiles.WantedFile wanted) {
    long copies = 0;
    for (NodeAddress source : wanted.sources()) {
      try {
        copies += network.at(source).holding(List.of(wanted.id())).size();
      } catch (IOException e) {
        LOG.debug("{} did not answer: {}", source, e.toString());
      }
    }
    return copies == 0 || folder.holds(wanted.id());
  }

  private void fetch(WantedFiles.WantedFile wanted, CopyState state) throws IOException {
    BlobFile file = wanted.file();
    if (state == CopyState.ABSENT) {
      folder.requireRoomForNewFile(file.bytes());
    } else {
      folder.disk().requireRoom(file.bytes());
    }
    Path fetched = folder.newIncoming(file.id());
    try {
      if (!linkCachedCopy(file, fetched)) {
        if (state == CopyState.ABSENT && !folder.disk().admitsRepair(file.bytes())) {
          throw new IOException("No space left for more copies: epochs need the rest");
        }
        reader.fetch(file, wanted.sources(), fetched);
      }
      folder.replace(file, fetched);
    } finally {
      Files.deleteIfExists(fetched);
    }
    if (state != CopyState.ABSENT) {
      LOG.error("Replaced a corrupt copy of blob {}: check the disk", file.id());
    }
  }

  /** When a shard moves here, the shard server has often fetched its files already. */
  private boolean linkCachedCopy(BlobFile file, Path link) throws IOException {
    try {
      if (file.isAt(Files.createLink(link, cachedCopy.apply(file)))) {
        return true;
      }
    } catch (IOException e) {
      LOG.trace("There is no cached copy of blob {}: {}", file.id(), e.toString());
    }
    Files.deleteIfExists(link);
    return false;
  }
}
