package coref.replication.storage;

import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The last step of a publish. The distributor <em>stages</em> an epoch: it stores the manifest, and
 * names it in the pointer. The pointer moves only once that is on three disks.
 *
 * <p>The move itself may be on two, and be lost after the epoch was served. So a staged epoch is
 * never withdrawn, and anybody may complete it. A reader that finds one serves the epoch before it
 * only if {@linkplain ThreeDisks#hasKeptAllSince no write was lost} since.
 */
final class StagedEpoch {
  private StagedEpoch() {}

  /** Moves the pointer to the epoch that this session sees staged, if there is one. */
  static void complete(ZooKeeper session, ThreeDisks disks) throws IOException {
    Stat stat = new Stat();
    EpochPointerState now =
        EpochPointerState.fromBytes(
            ZooKeeperClients.call(() -> session.getData(EpochPointerState.ZNODE, false, stat)));
    if (!now.hasStaged()) {
      return;
    }
    disks.await(session);
    // The epochs from the oldest on have no gap, so a restore retires those of the empty service.
    long oldest = now.staged() > now.epoch() + 1 ? now.staged() : now.oldest();
    byte[] moved = new EpochPointerState(now.staged(), oldest, now.held()).toBytes();
    List<Op> ops = new ArrayList<>();
    ops.add(Op.setData(EpochPointerState.ZNODE, moved, stat.getVersion()));
    for (long empty = now.oldest(); empty < oldest && empty <= now.epoch(); empty++) {
      ops.add(Op.delete(EpochPointerState.manifestZnode(empty), -1));
      ops.add(Op.delete(EpochPointerState.outlineZnode(empty), -1));
    }
    try {
      ZooKeeperClients.call(() -> session.multi(ops));
    } catch (IOException e) {
      boolean anotherWasQuicker = e.getCause() instanceof KeeperException.BadVersionException;
      if (!anotherWasQuicker) {
        throw e;
      }
    }
  }
}
