package coref.coordination.patches;

import coref.coordination.zookeeper.VoterStatus.DigestAgreement;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * A voter's znodes, with what it takes to compare them with another's. ZooKeeper keeps a digest of
 * the tree, and each transaction carries the leader's. But it only logs a difference.
 */
final class DigestTrackingDataTree extends DataTree {
  /** An idle cluster logs so many transactions in a few seconds. */
  private static final int INTERVAL = 16;

  /** Enough for voters that are asked at once to have one in common. */
  private static final int KEPT = 32;

  private final NavigableMap<Long, Long> digests = new TreeMap<>();
  private volatile DigestAgreement agreement = DigestAgreement.SAME;

  /** ZooKeeper calls this after each transaction, also when it replays its log. */
  @Override
  public boolean compareDigest(TxnHeader header, Record transaction, TxnDigest leaders) {
    if (leaders != null) {
      if (leaders.getTreeDigest() == getTreeDigest()) {
        agreement = DigestAgreement.SAME;
      } else if (agreement == DigestAgreement.SAME) {
        boolean firstOfTerm = ZxidUtils.getCounterFromZxid(header.getZxid()) == 1;
        agreement = firstOfTerm ? DigestAgreement.DISPUTED : DigestAgreement.STRAYED;
      }
    }
    if (header.getZxid() % INTERVAL == 0) {
      note(header.getZxid());
    }
    return super.compareDigest(header, transaction, leaders);
  }

  /** Also called if a snapshot does not match the digest that was saved with it. */
  @Override
  public void reportDigestMismatch(long zxid) {
    if (agreement == DigestAgreement.SAME) {
      agreement = DigestAgreement.STRAYED;
    }
    super.reportDigestMismatch(zxid);
  }

  private void note(long zxid) {
    synchronized (digests) {
      digests.put(zxid, getTreeDigest());
      if (digests.size() > KEPT) {
        digests.pollFirstEntry();
      }
    }
  }

  /** As of the last transaction. */
  DigestAgreement agreement() {
    return agreement;
  }

  /** By transaction. */
  SortedMap<Long, Long> digests() {
    synchronized (digests) {
      return new TreeMap<>(digests);
    }
  }
}
