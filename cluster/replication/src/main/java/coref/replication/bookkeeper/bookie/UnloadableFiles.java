package coref.replication.bookkeeper.bookie;

import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.coordination.process.ChildProcess;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.naming.Bookies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a bookie going whose files keep it from starting. Starts are counted on the disk, since a
 * damaged file can end the process without an exception. A kill says nothing about the files, and
 * begins the count anew.
 *
 * <p>What a start has to load is the journal and the two indexes. The indexes are made again from
 * the entry logs, and what only the journal had is refilled. The cause may be another, though, and
 * the journal sound. So this waits until other bookies have everything, and keeps the files until
 * this one has too.
 */
final class UnloadableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(UnloadableFiles.class);
  private static final int MAX_FAILED_STARTS = 3;

  /** In this order, so that a crash leaves no mark of a journal that is gone. */
  private static final List<String> LOADED =
      List.of(
          "ledgers/current/lastMark",
          "journal",
          "ledgers/current/ledgers",
          "ledgers/current/locations");

  private final NodeConfig node;
  private final Path starts;
  private final Path aside;
  private final Path sinceLastStart;

  UnloadableFiles(NodeConfig node) {
    this.node = node;
    this.starts = Bookies.folder(node).resolve("failed-starts");
    this.aside = Bookies.folder(node).resolve("unloadable");
    this.sinceLastStart = aside.resolve("last");
  }

  /** Counts the start as failed, until {@link #afterStart}. */
  void beforeStart(LedgerClient ledgers, HistoryMark mark) throws IOException {
    int failed =
        ChildProcess.followsACrash()
            ? DurableFiles.readChecked(starts).map(n -> Integer.parseInt(n.strip())).orElse(0)
            : 0;
    try {
      if (failed >= MAX_FAILED_STARTS && clearIfSafe(new LedgerInventory(ledgers), mark)) {
        failed = 0;
      }
    } catch (IOException e) {
      LOG.warn("Could not tell whether this bookie's files are needed: {}", e.toString());
    }
    DurableFiles.replaceChecked(starts, (failed + 1) + "\n");
  }

  /** From now on the new journal takes entries, and has to be kept in its turn. */
  void afterStart() throws IOException {
    if (Files.exists(sinceLastStart)) {
      Files.move(sinceLastStart, aside.resolve(UUID.randomUUID().toString()));
      DurableFiles.sync(aside);
    }
    Files.deleteIfExists(starts);
  }

  private boolean clearIfSafe(LedgerInventory inventory, HistoryMark mark) throws IOException {
    mark.check();
    if (!inventory.othersHaveAllOf(node.address())) {
      LOG.error("The bookie cannot start, and keeps its files: they may hold the only copies");
      return false;
    }
    if (areKept() && inventory.countOn(node.address()) == 0) {
      mark.check();
      LOG.error("The bookie still cannot start, and no ledger needs its files. Deleting them");
      for (String name : List.of("ledgers", "journal")) {
        DurableFiles.deleteTree(Bookies.folder(node).resolve(name));
      }
      return true;
    }
    LOG.error("The bookie cannot start: check the disk. Its journal and indexes go to {}", aside);
    setAside();
    return true;
  }

  /** If there has been no good start since the last call, this journal has no entries, and goes. */
  void setAside() throws IOException {
    DurableFiles.createFolder(aside);
    DurableFiles.createFolder(sinceLastStart);
    for (String name : LOADED) {
      Path path = Bookies.folder(node).resolve(name);
      Path target = sinceLastStart.resolve(path.getFileName());
      if (Files.exists(target)) {
        DurableFiles.deleteTree(path);
      } else if (Files.exists(path)) {
        Files.move(path, target);
      }
    }
    DurableFiles.sync(sinceLastStart);
  }

  boolean areKept() {
    return Files.exists(aside);
  }

  /** For when the bookie has every entry that it should. */
  void discard() throws IOException {
    if (areKept()) {
      DurableFiles.deleteTree(aside);
      DurableFiles.sync(Bookies.folder(node));
    }
  }
}
