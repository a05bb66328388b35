package coref.cluster.patches.zookeeper;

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

  FailStopTxnLog(File dir) throws IOException {
    super(dir, dir);
  }

  @Override
  public long fastForwardFromEdits(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
    if (started) {
      return super.fastForwardFromEdits(tree, sessions, listener);
    }
    long[] last = {tree.lastProcessedZxid};
    long highest =
        super.fastForwardFromEdits(
            tree,
            sessions,
            (header, transaction, digest) -> {
              requireNoGap(last[0], header.getZxid());
              last[0] = Math.max(last[0], header.getZxid());
              listener.onTxnLoaded(header, transaction, digest);
            });
    started = true;
    return highest;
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

  private static UncheckedIOException halt(IOException failure) {
    try {
      LOG.error("Could not write the voter's files: check the disk. Restarting from them", failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
    return new UncheckedIOException(failure);
  }
}
