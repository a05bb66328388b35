package coref.replication.bookkeeper.bookie;

import com.google.common.primitives.Longs;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker.Collected;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.patches.BlobFiles;
import coref.replication.patches.LogBookie;
import coref.replication.replicas.folder.LocalReplica;
import coref.store.DiskReserve;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes from a node's disk what a purge has deleted in the shared storage, and then confirms it.
 * The disk keeps the number of its last purge, so a node that was away, or that returns with an old
 * disk, finds by itself what it has missed.
 *
 * <p>It reads no file. Any that existed when the purge was collected may hold erased bytes, so each
 * such file has to go, unless it is a blob that was written since.
 */
final class DiskPurger implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskPurger.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration STEP = Duration.ofMillis(500);

  /** After this long the bookie's part begins again, and temporary files are deleted by force. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** For the index and the new files, besides the copy that compaction makes of one entry log. */
  private static final int SPARE_MB = 8;

  private static final int EMPTY_ENTRY_BYTES = 64;
  private static final long MB = 1 << 20;

  private final NodeConfig node;
  private final LedgerClient ledgers;
  private final ZooKeeperPurgeTracker tracker;
  private final LocalBookie bookie;
  private final HistoryMark mark;
  private final LocalReplica replica;

  DiskPurger(
      NodeConfig node,
      LedgerClient ledgers,
      LocalBookie bookie,
      HistoryMark mark,
      LocalReplica replica) {
    this.replica = replica;
    this.mark = mark;
    this.node = node;
    this.ledgers = ledgers;
    this.tracker = new ZooKeeperPurgeTracker(() -> ledgers);
    this.bookie = bookie;
  }

  /** Makes purges wait for this node. Call it before the bookie starts. */
  static void register(NodeConfig node, LedgerClient ledgers) throws IOException {
    ZooKeeperPurgeTracker tracker = new ZooKeeperPurgeTracker(() -> ledgers);
    if (Files.notExists(entryLogs(node))
        && filesIn(node.segments(), ".*").isEmpty()
        && filesIn(BlobFiles.folder(node), ".*").isEmpty()) {
      savePurged(node, tracker.collected()); // A new disk has nothing to remove.
    }
    tracker.confirm(node.id(), purged(node));
  }

  @Override
  public void run() {
    try {
      while (true) {
        try {
          catchUp();
        } catch (IOException | RuntimeException e) {
          LOG.warn("Could not purge this disk, and will try again: {}", e.toString());
        }
        Thread.sleep(POLL_INTERVAL.toMillis() * node.timeoutFactor() * node.timeoutFactor());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void catchUp() throws IOException, InterruptedException {
    Collected collected = tracker.lastCollected();
    logBookie().refuseWhatWasPurged(collected.epoch());
    replica.refuseBefore(collected.epoch());
    tracker.confirm(node.id(), purged(node));
    if (purged(node) >= collected.erasures()) {
      return;
    }
    if (!replica.isCleanOf(collected.erasures())) {
      return;
    }
    mark.advance();
    if (!tracker.lastCollected().equals(collected)) {
      return; // It was another tree's word, or there has been another purge.
    }
    if (new UnloadableFiles(node).areKept()) {
      throw new IOException("it keeps files that could not be loaded, until it has been refilled");
    }
    LOG.info("Removing what is left of epochs before {}", collected.epoch());
    dropDeletedLedgers();
    replaceJournalsAndEntryLogs();
    deleteTemporaryFiles();
    for (Path folder : List.of(BlobFiles.folder(node), node.segments())) {
      deleteAll(
          filesIn(folder, ".*").stream()
              .filter(it -> isBlobBefore(collected.epoch(), it))
              .toList());
    }
    // A cached copy may be an aborted restore's, whose epoch is far ahead. Those that are in use
    // stay open, or are fetched again.
    deleteAll(filesIn(node.segments(), ".*\\.segment"));
    for (Path folder : List.of(journals(node), entryLogs(node), BlobFiles.folder(node))) {
      DurableFiles.sync(folder);
    }
    savePurged(node, collected.erasures());
    tracker.confirm(node.id(), collected.erasures());
    LOG.info("This disk holds nothing of the first {} erasures", collected.erasures());
  }

  /** Until the bookie knows a ledger to be deleted, compaction would copy its entries. */
  private void dropDeletedLedgers() throws IOException, InterruptedException {
    Set<Long> deleted = new HashSet<>(bookie.ledgers());
    new LedgerInventory(ledgers)
        .forEach(List.copyOf(deleted), ledger -> deleted.remove(ledger.getLedgerId()));
    collectGarbageUntil(
        "deleted ledgers", () -> bookie.ledgers().stream().noneMatch(deleted::contains));
  }

  /**
   * BookKeeper leaves a file only at a write, so it is given some empty entries, of a ledger that
   * has no metadata. Two entry logs have to end, since one is allocated ahead.
   */
  private void replaceJournalsAndEntryLogs() throws IOException, InterruptedException {
    bookie.storage().flush();
    List<Path> logs = filesIn(entryLogs(node), "[0-9a-f]+\\.log");
    List<Path> old =
        Stream.concat(logs.stream(), filesIn(journals(node), ".*\\.txn").stream()).toList();
    requireRoomToCompact(logs);
    long padding = LedgerIds.newStream();
    logBookie().limitJournalsTo(0);
    try {
      addEmptyEntry(padding, 0);
    } finally {
      logBookie().limitJournalsTo(LocalBookie.JOURNAL_MB * MB);
    }
    for (int entry = 1; entry <= 2; entry++) {
      bookie.storage().endEntryLog();
      addEmptyEntry(padding, entry);
      bookie.storage().flush();
    }
    bookie.storage().deleteLedger(padding);
    logs.stream()
        .mapToLong(log -> Long.parseLong(log.getFileName().toString().replace(".log", ""), 16))
        .max()
        .ifPresent(bookie.storage()::compactEntryLogsThrough);
    collectGarbageUntil("journals and entry logs", () -> old.stream().allMatch(Files::notExists));
  }

  /** It may use the {@link DiskReserve}, since it gives back more than it takes. */
  private void requireRoomToCompact(List<Path> logs) throws IOException {
    long needed =
        SPARE_MB * MB + logs.stream().mapToLong(log -> log.toFile().length()).max().orElse(0);
    long free = entryLogs(node).toFile().getUsableSpace();
    if (free < needed) {
      throw new IOException("it has %d MB free, and needs %d".formatted(free / MB, needed / MB));
    }
  }

  private LogBookie logBookie() {
    return (LogBookie) bookie.server().getBookie();
  }

  private void addEmptyEntry(long ledger, long entry) throws IOException {
    ByteBuf bytes = Unpooled.buffer(EMPTY_ENTRY_BYTES).writeLong(ledger).writeLong(entry);
    bytes.writeZero(bytes.writableBytes());
    bookie.storage().setMasterKey(ledger, new byte[0]); // An unknown stream would be refused.
    CompletableFuture<Integer> written = new CompletableFuture<>();
    WriteCallback callback = (code, id, number, address, context) -> written.complete(code);
    ZooKeeperClients.call(
        () -> {
          bookie.server().getBookie().addEntry(bytes, false, callback, null, new byte[0]);
          return null;
        });
    var unusedSinceTheFilesTell = LedgerClient.await(written);
  }

  private void collectGarbageUntil(String what, Callable<Boolean> gone)
      throws IOException, InterruptedException {
    Callable<Boolean> collect =
        () -> {
          bookie.storage().forceGC(/* forceMajor= */ true, /* forceMinor= */ false);
          return gone.call();
        };
    if (!await(collect)) {
      throw new IOException("the bookie still has old " + what);
    }
  }

  /**
   * A worker's spilled mail and half-written segments normally go when their pass ends. Deleting
   * one that is still in use costs a rerun of its task.
   */
  private void deleteTemporaryFiles() throws IOException, InterruptedException {
    List<Path> files = new ArrayList<>(filesIn(node.segments(), ".*\\.tmp"));
    files.addAll(filesIn(node.path("tmp"), "(.*/)?(coref-blob|coref-spill).*"));
    if (!await(() -> files.stream().allMatch(Files::notExists))) {
      deleteAll(files);
    }
  }

  private static boolean await(Callable<Boolean> condition)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!ZooKeeperClients.call(condition)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(STEP.toMillis());
    }
    return true;
  }

  /** The name of a blob's file, and of a copy of it, begins with its id. */
  private static boolean isBlobBefore(long epoch, Path file) {
    Long id = Longs.tryParse(file.getFileName().toString().split("[-.]", -1)[0]);
    return id != null && LedgerIds.epochOf(id) < epoch;
  }

  private static void deleteAll(List<Path> files) throws IOException {
    for (Path file : files) {
      if (Files.deleteIfExists(file)) {
        DurableFiles.sync(file.getParent());
      }
    }
  }

  /** The files at any depth whose path below the folder matches. Others may be deleting them. */
  private static List<Path> filesIn(Path folder, String pattern) throws IOException {
    List<Path> found = new ArrayList<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (folder.relativize(file).toString().matches(pattern)) {
              found.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, e);
          }
        });
    return found;
  }

  private static Path journals(NodeConfig node) {
    return Bookies.folder(node).resolve("journal").resolve("current");
  }

  private static Path entryLogs(NodeConfig node) {
    return Bookies.folder(node).resolve("ledgers").resolve("current");
  }

  private static long purged(NodeConfig node) throws IOException {
    return DurableFiles.readChecked(marker(node)).map(n -> Long.parseLong(n.strip())).orElse(0L);
  }

  private static void savePurged(NodeConfig node, long erasures) throws IOException {
    DurableFiles.replaceChecked(marker(node), erasures + "\n");
  }

  private static Path marker(NodeConfig node) {
    return Bookies.folder(node).resolve("purged");
  }
}
