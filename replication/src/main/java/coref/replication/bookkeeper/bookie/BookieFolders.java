package coref.replication.bookkeeper.bookie;

import coref.replication.patches.LogBookie;
import coref.store.FileIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.bookkeeper.bookie.LogMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a running bookie's folders, its journal or an entry log have vanished. Writes to an
 * open file succeed after it has been deleted, so a bookie that went on would acknowledge entries
 * that no disk has. A new start makes the files again, and refills them.
 */
final class BookieFolders {
  private static final Logger LOG = LoggerFactory.getLogger(BookieFolders.class);
  private static final String JOURNALS = "journal/current";
  private static final String ENTRY_LOGS = "ledgers/current";
  private static final List<String> FOLDERS = List.of("blobs", "incoming", JOURNALS, ENTRY_LOGS);

  private final Path root;
  private long journalId;
  private FileIdentity journalFile;

  BookieFolders(Path root) {
    this.root = root;
  }

  /** If not, it saves the entries that may now be in memory only, and the process has to end. */
  boolean areStillThere(LocalBookie bookie) throws IOException {
    boolean lostJournal = hasLostItsJournal(bookie);
    if (FOLDERS.stream().map(root::resolve).noneMatch(Files::notExists)
        && !lostJournal
        && !bookie.storage().hasLostAnEntryLog()) {
      return true;
    }
    LOG.error("Files have vanished from {}. Restarting, to refill it", root);
    bookie.server().suspendProcessing();
    bookie.storage().flush();
    if (lostJournal) {
      // BookKeeper would refuse to start without the journal that this names.
      Files.deleteIfExists(root.resolve(ENTRY_LOGS).resolve("lastMark"));
    }
    return false;
  }

  private boolean hasLostItsJournal(LocalBookie bookie) {
    LogMark written =
        ((LogBookie) bookie.server().getBookie())
            .getJournals()
            .get(0)
            .getLastLogMark()
            .getCurMark();
    long journal = written.getLogFileId();
    // The bookie itself deletes a journal once it has gone on to the next.
    return isJournalMissing(journal) && written.getLogFileId() == journal;
  }

  private boolean isJournalMissing(long id) {
    if (id != journalId) {
      journalId = id;
      journalFile = new FileIdentity(root.resolve(JOURNALS).resolve(Long.toHexString(id) + ".txn"));
    }
    return id > 0 && !journalFile.isInPlace();
  }
}
