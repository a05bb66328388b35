package coref.cluster.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/**
 * Who may be answering from the epoch pointer without reading it: a znode for each.
 *
 * <p>A reader's znode exists before it finds the pointer at rest, and so before the next epoch is
 * announced. The reader deletes it once it has given its lease up, and never uses that name again.
 * The distributor announces, and publishes when all are gone or a whole term has passed. So only
 * the rates of clocks matter, and only when a reader has failed.
 */
final class Leases {
  static final String ZNODE = "/coref/leases";
  static final Duration TERM = Duration.ofMillis(1_500);

  /** A tenth more, for clocks that run at different rates. */
  private static final long WAIT_OUT_NANOS = TERM.toNanos() * 11 / 10;

  private static final long POLL_MILLIS = 5;

  private Leases() {}

  static String newZnode() {
    return ZNODE + "/" + UUID.randomUUID();
  }

  /** Call it on the session that has announced, with the pointer's version after that. */
  static void awaitEnd(ZooKeeper session, int announced)
      throws KeeperException, InterruptedException {
    long deadline = System.nanoTime() + WAIT_OUT_NANOS;
    List<String> held = session.getChildren(ZNODE, false);
    while (!held.isEmpty() && System.nanoTime() - deadline < 0) {
      MILLISECONDS.sleep(POLL_MILLIS);
      held = session.getChildren(ZNODE, false);
    }
    for (String name : held) {
      // Only while nobody can renew it. A dead reader then holds up no later epoch.
      var unused =
          HedgedSessions.commit(
              session, Op.check(Pointer.ZNODE, announced), Op.delete(ZNODE + "/" + name, -1));
    }
  }
}
