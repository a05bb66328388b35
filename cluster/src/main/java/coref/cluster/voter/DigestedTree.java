package coref.cluster.voter;

import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * A voter's znodes, with what it takes to compare them with another's. ZooKeeper keeps a digest of
 * the tree, and each transaction carries the leader's. But it only logs a difference.
 */
final class DigestedTree extends DataTree {
  /** An idle cluster logs so many transactions in a few seconds. */
  private static final int EVERY = 16;

  /** Enough for voters that are asked at once to have one in common. */
  private static final int KEPT = 32;

  private final NavigableMap<Long, Long> digests = new TreeMap<>();
  private volatile boolean theLeaders = true;

  /** ZooKeeper calls this after each transaction, also when it replays its log. */
  @Override
  public boolean compareDigest(TxnHeader header, Record transaction, TxnDigest leaders) {
    if (leaders != null) {
      theLeaders = leaders.getTreeDigest() == getTreeDigest();
    }
    if (header.getZxid() % EVERY == 0) {
      note(header.getZxid());
    }
    return super.compareDigest(header, transaction, leaders);
  }

  private void note(long zxid) {
    synchronized (digests) {
      digests.put(zxid, getTreeDigest());
      if (digests.size() > KEPT) {
        digests.pollFirstEntry();
      }
    }
  }

  /**
   * As of the last transaction. If not, either of the two may be wrong, or neither: a snapshot
   * holds parts of the transactions that follow it.
   */
  boolean isTheLeaders() {
    return theLeaders;
  }

  /** By transaction. */
  SortedMap<Long, Long> digests() {
    synchronized (digests) {
      return new TreeMap<>(digests);
    }
  }
}
