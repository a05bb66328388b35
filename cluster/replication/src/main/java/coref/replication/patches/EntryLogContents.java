package coref.replication.patches;

import coref.common.DurableFiles;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.apache.bookkeeper.bookie.Bookie.NoEntryException;
import org.apache.bookkeeper.bookie.EntryLocation;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What each of a bookie's entry logs holds. An entry is in a log if the log or the index says so.
 *
 * <p>BookKeeper asks only the log before it deletes one, and takes a damaged length for its end.
 * And it asks only the index which ledgers there are, though RocksDB drops the rest of a damaged
 * file in silence. So at the start each is completed from the other, and from then on neither is
 * read for this again.
 */
final class EntryLogContents {
  private static final Logger LOG = LoggerFactory.getLogger(EntryLogContents.class);
  private static final int LOG_HEADER_BYTES = 1024;

  /** An entry begins with its ledger and its number, and its length comes before it. */
  private static final int IDS_BYTES = 2 * Long.BYTES;

  /** More than any ledger has. A damaged journal or log may name any number. */
  private static final long MAX_ENTRIES = 1 << 24;

  private final DbLedgerStorage index;
  private final Path folder;

  /** By log and ledger. */
  private final Map<Long, Map<Long, Long>> bytes = new ConcurrentHashMap<>();

  private final Map<Long, GrowingFile> watched = new HashMap<>();

  private interface LocationConsumer {
    void accept(EntryLocation entry) throws IOException;
  }

  EntryLogContents(DbLedgerStorage index, Path folder) {
    this.index = index;
    this.folder = folder;
  }

  /** Enters into the index all that the logs hold, deleted or not. Call it before any other use. */
  void recover(byte[] masterKey) throws IOException {
    List<Long> newestFirst =
        DurableFiles.names(folder, "[0-9a-f]+\\.log").stream()
            .map(name -> Long.parseLong(name.replace(".log", ""), 16))
            .sorted(Comparator.reverseOrder())
            .toList();
    newestFirst.forEach(this::ledgersIn);
    for (long log : newestFirst) {
      List<EntryLocation> forgotten = new ArrayList<>();
      scan(
          log,
          entry -> {
            if (!index.ledgerExists(entry.ledger)) {
              index.setMasterKey(entry.ledger, masterKey);
            }
            long known = index.getLocation(entry.ledger, entry.entry);
            if (known == 0 || !bytes.containsKey(logOf(known))) {
              forgotten.add(entry);
            }
          });
      relocate(forgotten);
    }
    for (long ledger : index.getActiveLedgersInRange(0, Long.MAX_VALUE)) {
      forEachEntry(
          ledger,
          entry -> {
            if (bytes.containsKey(logOf(entry.location))) {
              ledgersIn(logOf(entry.location)).putIfAbsent(ledger, 1L);
            }
          });
    }
  }

  /** Reads the entries' headers, up to the log's own list of ledgers, a torn end or damage. */
  private void scan(long log, LocationConsumer consumer) throws IOException {
    long size = sizeOf(log);
    long at = Math.min(size, LOG_HEADER_BYTES);
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(fileOf(log))))) {
      in.skipNBytes(at);
      while (at + Integer.BYTES + IDS_BYTES <= size) {
        int length = in.readInt();
        long ledger = in.readLong();
        long entry = in.readLong();
        at += Integer.BYTES;
        if (length < IDS_BYTES || length > size - at) {
          LOG.warn("The entry log {} is torn or damaged at byte {}", fileOf(log), at);
          return;
        }
        if (ledger >= 0 && entry >= 0 && entry < MAX_ENTRIES) {
          added(ledger, log << 32 | at, length);
          consumer.accept(new EntryLocation(ledger, entry, log << 32 | at));
        }
        in.skipNBytes(length - IDS_BYTES);
        at += length;
      }
    }
  }

  void added(long ledger, long location, int length) {
    ledgersIn(logOf(location)).merge(ledger, (long) Integer.BYTES + length, Long::sum);
  }

  /** Deletes the log by this call, unless that returns false. */
  synchronized boolean remove(long log, LongPredicate deletion) {
    boolean deleted = deletion.test(log);
    if (deleted) {
      bytes.remove(log);
      watched.remove(log);
    }
    return deleted;
  }

  /** Whether a log with entries has been deleted, replaced or cut by another program. */
  synchronized boolean hasLostALog() {
    return bytes.entrySet().stream()
        .anyMatch(log -> !log.getValue().isEmpty() && !isIntact(log.getKey()));
  }

  private boolean isIntact(long log) {
    return watched
        .computeIfAbsent(log, none -> new GrowingFile(fileOf(log), LOG_HEADER_BYTES))
        .isIntact(Long.MAX_VALUE);
  }

  /** How many bytes of the log each ledger has. */
  Map<Long, Long> ledgersIn(long log) {
    return bytes.computeIfAbsent(log, none -> new ConcurrentHashMap<>());
  }

  /** The entries that readers would look for in this log, which must be one that is complete. */
  List<EntryLocation> liveEntriesIn(long log) throws IOException {
    relocate(List.of()); // Waits for a checkpoint that has written the log, but not yet the index.
    List<EntryLocation> live = new ArrayList<>();
    for (long ledger : ledgersIn(log).keySet()) {
      if (index.ledgerExists(ledger)) {
        forEachEntry(
            ledger,
            entry -> {
              if (logOf(entry.location) == log) {
                live.add(entry);
              }
            });
      }
    }
    return live;
  }

  /** BookKeeper would allocate whatever length it finds there, and run out of memory. */
  void requireSaneLength(long location) throws IOException {
    long at = location & 0xffffffffL;
    try (FileChannel file = FileChannel.open(fileOf(logOf(location)))) {
      ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
      if (at < Integer.BYTES
          || file.read(length, at - Integer.BYTES) < Integer.BYTES
          || length.getInt(0) > file.size() - at) {
        throw new IOException("%s is damaged at byte %d".formatted(fileOf(logOf(location)), at));
      }
    }
  }

  long sizeOf(long log) throws IOException {
    return Files.size(fileOf(log));
  }

  private void forEachEntry(long ledger, LocationConsumer consumer) throws IOException {
    long last;
    try {
      last = Math.min(index.getLastEntryInLedger(ledger), MAX_ENTRIES);
    } catch (NoEntryException e) {
      return;
    }
    for (long entry = 0; entry <= last; entry++) {
      long location = index.getLocation(ledger, entry);
      if (location != 0) {
        consumer.accept(new EntryLocation(ledger, entry, location));
      }
    }
  }

  private void relocate(List<EntryLocation> entries) throws IOException {
    index.getLedgerStorageList().get(0).updateEntriesLocations(entries);
  }

  private Path fileOf(long log) {
    return folder.resolve(Long.toHexString(log) + ".log");
  }

  private static long logOf(long location) {
    return location >>> 32;
  }
}
