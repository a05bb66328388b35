package coref.coordination.patches;

import coref.common.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.Adler32;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileHeader;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's log and snapshots, kept free of holes.
 *
 * <p>After a failed write, as on a full disk, ZooKeeper would carry on from the tree in its memory.
 * At its next start it would skip what the log lacks, and could then lead with a wrong tree under
 * the right last transaction. So a failed write ends the process, and a hole fails the start. The
 * loss of one of the {@link RecoveryFiles} counts as a failed write.
 */
final class FailStopTxnLog extends FileTxnSnapLog {
  private static final Logger LOG = LoggerFactory.getLogger(FailStopTxnLog.class);

  /** ZooKeeper also replays at each change of leader, over what this process has written. */
  private volatile boolean started;

  private volatile long appended;
  private final AtomicLong synced = new AtomicLong();

  /** The last that it has synced, unless a leader has since replaced its history. */
  private volatile long mustReplay;

  /** The last that the next start would find. The tree may be ahead of that, or behind. */
  private final AtomicLong onDisk = new AtomicLong();

  private final RecoveryFiles files;
  private final TermStart termStart;

  /** Null if the next transaction begins a new file. */
  private File currentLog;

  /** A write to ZooKeeper's files of the current and the accepted term. */
  interface TermUpdate {
    void write() throws IOException;
  }

  FailStopTxnLog(File dir) throws IOException {
    super(dir, dir);
    deleteUnfinishedSnapshots();
    files = new RecoveryFiles(getSnapDir().toPath());
    termStart = TermStart.in(getSnapDir().toPath());
  }

  /**
   * ZooKeeper would load one that is whole, although it may never have been synced. Nothing was
   * acknowledged on its word, and the files that it would have replaced are still there.
   */
  private void deleteUnfinishedSnapshots() throws IOException {
    for (String name : DurableFiles.names(getSnapDir().toPath(), "snapshot\\.\\p{XDigit}+\\.tmp")) {
      Files.delete(getSnapDir().toPath().resolve(name));
    }
  }

  RecoveryFiles files() {
    return files;
  }

  /** Ends the process if its next start would not find all that it has acknowledged. */
  synchronized void checkFiles() {
    try {
      files.requireInPlace();
    } catch (IOException e) {
      throw halt(e);
    }
  }

  /** The update makes this term the current one. */
  void beginTerm(long term, TermUpdate update) throws IOException {
    updateTerm(
        () -> {
          termStart.write(term, onDisk.get());
          update.write();
        });
  }

  /** As {@link TermStart#supportedTerm}, once the files have been read. */
  long supportedTerm(long claimed) throws IOException {
    return termStart.supportedTerm(claimed, onDisk.get());
  }

  synchronized void updateTerm(TermUpdate update) throws IOException {
    List<File> terms =
        List.of(
            termStart.file().toFile(),
            new File(getSnapDir(), QuorumPeer.CURRENT_EPOCH_FILENAME),
            new File(getSnapDir(), QuorumPeer.ACCEPTED_EPOCH_FILENAME));
    checkFiles();
    files.release(terms::contains);
    update.write();
    for (File term : terms) {
      if (term.exists()) { // A start may update one before it makes the other.
        files.hold(term);
      }
    }
  }

  /** Only at the start is a failure left to the caller, which may then set the files aside. */
  @Override
  public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    try {
      files.requireInPlace();
      long highest = super.restore(tree, sessions, listener);
      long snapshot = getLastSnapshotInfo().zxid;
      files.hold(snapshotFile(snapshot));
      for (File log : getSnapshotLogs(snapshot)) {
        files.hold(log);
      }
      onDisk.set(highest);
      started = true;
      return highest;
    } catch (IOException | RuntimeException e) {
      if (started) {
        throw halt(e);
      }
      throw new IOException(e.toString(), e); // Damage can make ZooKeeper throw anything.
    }
  }

  @Override
  public long fastForwardFromEdits(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
    if (started) {
      return replayAgain(tree, sessions, listener);
    }
    long[] last = {tree.lastProcessedZxid};
    return super.fastForwardFromEdits(
        tree,
        sessions,
        (header, transaction, digest) -> {
          requireNoGap(last[0], header.getZxid());
          last[0] = Math.max(last[0], header.getZxid());
          listener.onTxnLoaded(header, transaction, digest);
        });
  }

  /**
   * ZooKeeper would try a damaged log again for ever. And it takes some damage for the log's end,
   * so that a voter that counts as caught up would forget what it has acknowledged.
   */
  private long replayAgain(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) {
    try {
      files.requireInPlace();
      return replayAllLogged(tree, sessions, listener);
    } catch (IOException | RuntimeException e) {
      throw halt(e);
    }
  }

  long replayAllLogged(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    long expected = mustReplay;
    long highest = super.fastForwardFromEdits(tree, sessions, listener);
    if (highest < expected) {
      throw new IOException(
          "The voter has logged 0x%x, but its log ends at 0x%x".formatted(expected, highest));
    }
    return highest;
  }

  @Override
  public synchronized boolean truncateLog(long zxid) {
    checkFiles();
    forgetLogged();
    currentLog = null;
    return super.truncateLog(zxid);
  }

  /** ZooKeeper also calls this before it truncates the log, and {@link #restore} afterwards. */
  @Override
  public void close() throws IOException {
    files.release(file -> true);
    super.close();
  }

  /** The leader's history replaces this voter's. */
  void forgetLogged() {
    appended = 0;
    mustReplay = 0;
    onDisk.set(0);
  }

  /** Each leader counts its transactions from 1. */
  private static void requireNoGap(long last, long next) {
    if (next > last + 1 && ZxidUtils.getCounterFromZxid(next) != 1) {
      throw new UncheckedIOException(
          new IOException(
              ("The voter's log lacks the transactions between 0x%x and 0x%x."
                      + " It will copy the leader's tree once the other voters serve")
                  .formatted(last, next)));
    }
  }

  /** The last transaction that this process has fsynced, in the log or in a snapshot. */
  long synced() {
    return synced.get();
  }

  private void noteSynced(long zxid) {
    synced.accumulateAndGet(zxid, Math::max);
    onDisk.accumulateAndGet(zxid, Math::max);
  }

  @Override
  public synchronized boolean append(Request request) {
    try {
      boolean logged = super.append(request);
      if (logged) {
        appended = request.getHdr().getZxid();
        if (currentLog == null) {
          currentLog = new File(getDataLogDir(), Util.makeLogName(appended));
          files.holdNew(currentLog);
          files.appended(currentLog, logHeader());
        }
        files.appended(currentLog, logRecord(request));
      }
      return logged;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  /** What {@link FileTxnLog} begins a file with. */
  private static byte[] logHeader() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new FileHeader(FileTxnLog.TXNLOG_MAGIC, FileTxnLog.VERSION, 0)
        .serialize(BinaryOutputArchive.getArchive(bytes), "header");
    return bytes.toByteArray();
  }

  /** What {@link FileTxnLog} appends. It is not taken from the file, which may be cut already. */
  private static byte[] logRecord(Request request) throws IOException {
    byte[] transaction = request.getSerializeData();
    Adler32 checksum = new Adler32();
    checksum.update(transaction);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryOutputArchive archive = BinaryOutputArchive.getArchive(bytes);
    archive.writeLong(checksum.getValue(), "checksum");
    Util.writeTxnBytes(archive, transaction);
    return bytes.toByteArray();
  }

  @Override
  public synchronized void commit() {
    try {
      long last = appended;
      super.commit();
      files.flushed();
      files.requireInPlace();
      noteSynced(last);
      mustReplay = last;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public synchronized void rollLog() {
    try {
      super.rollLog();
      currentLog = null;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  /** Always synced: what a follower is sent to catch up may be in this snapshot and in no log. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) {
    try {
      long last = tree.lastProcessedZxid;
      files.release(snapshotFile(last)::equals);
      File saved = super.save(tree, sessions, /* syncSnap= */ true);
      files.hold(saved);
      releaseFilesBefore(last);
      noteSynced(last);
      return saved;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  private File snapshotFile(long zxid) {
    return new File(getSnapDir(), Util.makeSnapshotName(zxid));
  }

  private synchronized void releaseFilesBefore(long snapshot) throws IOException {
    List<File> logs = List.of(FileTxnLog.getLogFiles(files.list(), snapshot));
    files.release(file -> Util.isLogFileName(file.getName()) && !logs.contains(file));
    files.release(
        file ->
            Util.isSnapshotFileName(file.getName())
                && Util.getZxidFromName(file.getName(), FileSnap.SNAPSHOT_FILE_PREFIX) < snapshot);
  }

  /** Synchronized, so that nothing is logged or acknowledged once the files are being copied. */
  private synchronized IllegalStateException halt(Exception failure) {
    try {
      LOG.error(
          "Could not write or reread the voter's files: check the disk. Restarting from them",
          failure);
      files.putBack();
    } catch (IOException e) {
      LOG.error("Could not put the voter's files back. It will copy the leader's", e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
    return new IllegalStateException(failure);
  }
}
