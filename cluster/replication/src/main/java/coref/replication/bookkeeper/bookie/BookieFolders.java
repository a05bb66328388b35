package coref.replication.bookkeeper.bookie;

import coref.replication.patches.GrowingFile;
import coref.replication.patches.LogBookie;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.bookkeeper.bookie.LogMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a running bookie's folders, its journal or an entry log have vanished or been cut.
 * Writes to an open file succeed after it has been deleted, so a bookie that went on would
 * acknowledge entries that no disk has. A new start makes the files again, and refills them.
 */
final class BookieFolders {
  private static final Logger LOG = LoggerFactory.getLogger(BookieFolders.class);
  private static final String JOURNALS = "journal/current";
  private static final String ENTRY_LOGS = "ledgers/current";
  private static final List<String> FOLDERS = List.of("blobs", "incoming", JOURNALS, ENTRY_LOGS);

  private final Path root;
  private long journalId;
  private GrowingFile journalFile;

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
      // A record that is cut in two would replace the entry that has just been saved.
      Files.deleteIfExists(journalPath());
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
    long offset = written.getLogFileOffset();
    // The bookie itself deletes a journal once it has gone on to the next.
    return isJournalDamaged(journal, offset) && written.getLogFileId() == journal;
  }

  private boolean isJournalDamaged(long id, long written) {
    if (id != journalId) {
      journalId = id;
      journalFile = new GrowingFile(journalPath(), 0);
    }
    return id > 0 && !journalFile.isIntact(written);
  }

  private Path journalPath() {
    return root.resolve(JOURNALS).resolve(Long.toHexString(journalId) + ".txn");
  }
}
