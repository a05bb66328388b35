package coref.cluster.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.config.NodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/**
 * The read leases on the epoch pointer: a znode for each reader that may be answering without
 * reading it.
 *
 * <p>A reader's znode exists before it finds that no next epoch is announced, and so before the
 * announcement. The reader deletes it once it has released its lease, and never uses that name
 * again. The distributor announces, and publishes when all znodes are gone or a whole lease term
 * has passed. So only the rates of clocks matter, and only when a reader has failed.
 */
final class ReadLeases {
  static final String ZNODE = "/coref/leases";

  private static final Duration MIN_DURATION = Duration.ofMillis(1_500);

  private static final long POLL_MILLIS = 5;

  private ReadLeases() {}

  static Duration durationOf(NodeConfig reader) {
    return MIN_DURATION.multipliedBy(reader.timeoutFactor());
  }

  /** Its name tells the term, so that nodes need not agree on one. */
  static String newZnode(Duration term) {
    return ZNODE + "/" + term.toMillis() + "-" + UUID.randomUUID();
  }

  /** A tenth more than the term, for clocks that run at different rates. */
  private static long waitOutNanos(String name) {
    return MILLISECONDS.toNanos(Long.parseLong(name.substring(0, name.indexOf('-')))) * 11 / 10;
  }

  /** Call it on the session that has announced, with the pointer's version after that. */
  static void awaitEnd(ZooKeeper session, int announced)
      throws KeeperException, InterruptedException {
    long began = System.nanoTime();
    List<String> held = session.getChildren(ZNODE, false);
    while (held.stream().anyMatch(name -> System.nanoTime() - began < waitOutNanos(name))) {
      // A long list is expensive to read, and will not be empty soon.
      MILLISECONDS.sleep(POLL_MILLIS + held.size() / 10);
      held = session.getChildren(ZNODE, false);
    }
    for (String name : held) {
      // Only while nobody can renew it. A dead reader then holds up no later epoch.
      var unused =
          HedgedSessions.commit(
              session,
              Op.check(EpochPointerState.ZNODE, announced),
              Op.delete(ZNODE + "/" + name, -1));
    }
  }
}
