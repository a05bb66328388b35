package coref.coordination.patches;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's log and snapshots, kept free of holes.
 *
 * <p>After a failed write, as on a full disk, ZooKeeper would carry on from the tree in its memory.
 * At its next start it would skip what the log lacks, and could then lead with a wrong tree under
 * the right last transaction. So a failed write ends the process, and a hole fails the start.
 */
final class FailStopTxnLog extends FileTxnSnapLog {
  private static final Logger LOG = LoggerFactory.getLogger(FailStopTxnLog.class);

  /** ZooKeeper also replays at each change of leader, over what this process has written. */
  private volatile boolean started;

  private volatile long appended;
  private final AtomicLong synced = new AtomicLong();

  /** The last that it has synced, unless a leader has since replaced its history. */
  private volatile long mustReplay;

  FailStopTxnLog(File dir) throws IOException {
    super(dir, dir);
  }

  /** Only at the start is a failure left to the caller, which may then set the files aside. */
  @Override
  public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    try {
      long highest = super.restore(tree, sessions, listener);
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
  public boolean truncateLog(long zxid) {
    forgetLogged();
    return super.truncateLog(zxid);
  }

  /** The leader's history replaces this voter's. */
  void forgetLogged() {
    appended = 0;
    mustReplay = 0;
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

  @Override
  public boolean append(Request request) {
    try {
      boolean logged = super.append(request);
      if (logged) {
        appended = request.getHdr().getZxid();
      }
      return logged;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public void commit() {
    try {
      long last = appended;
      super.commit();
      synced.accumulateAndGet(last, Math::max);
      mustReplay = last;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public void rollLog() {
    try {
      super.rollLog();
    } catch (IOException e) {
      throw halt(e);
    }
  }

  /** Always synced: what a follower is sent to catch up may be in this snapshot and in no log. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) {
    try {
      long last = tree.lastProcessedZxid;
      File saved = super.save(tree, sessions, /* syncSnap= */ true);
      synced.accumulateAndGet(last, Math::max);
      return saved;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  private static IllegalStateException halt(Exception failure) {
    try {
      LOG.error(
          "Could not write or reread the voter's files: check the disk. Restarting from them",
          failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
    return new IllegalStateException(failure);
  }
}
