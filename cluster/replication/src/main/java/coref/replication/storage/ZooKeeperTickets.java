package coref.replication.storage;

import static coref.coordination.zookeeper.ZooKeeperClients.callRepeatable;
import static coref.replication.storage.EpochPointerState.TICKETS;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.coordination.zookeeper.HedgedSessions;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.store.snapshot.TicketCounter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * Tickets are the versions of one znode. If two of three voters lose their disks, that can go back,
 * and others draw the same numbers again. So a ticket that has to last is drawn in one transaction
 * with a <em>witness</em>: a child with a random name, which is lost if and only if the ticket is.
 */
record ZooKeeperTickets(PointerZnodes znodes, EpochPointerReader latest) implements TicketCounter {
  /** A provisional ticket is the name of its witness: a version, and random bits above it. */
  private static final int VERSION_BITS = 31;

  /** A JavaScript number holds 53 bits. */
  private static final int RANDOM_BITS = 53 - VERSION_BITS;

  private static final int PROVISIONAL_KEPT = 1000;
  private static final String CONFIRMING = "confirming-";
  private static final byte[] EMPTY = {};

  @Override
  public long nextTicket() throws IOException {
    latest.read();
    ZooKeeper session = znodes.session();
    return callRepeatable(() -> session.setData(TICKETS, EMPTY, -1)).getVersion();
  }

  /** A read that follows a transaction of its session sees all that was committed before. */
  @Override
  public long lastTicket() throws IOException {
    return latest
        .sessions()
        .call(
            session ->
                HedgedSessions.commit(session, Op.check(TICKETS, -1))
                    .thenCompose(
                        code ->
                            code == Code.OK
                                ? HedgedSessions.readAll(session, List.of(TICKETS))
                                : failedFuture(KeeperException.create(code))))
        .get(TICKETS)
        .getStat()
        .getVersion();
  }

  @Override
  public long nextConfirmedTicket() throws IOException {
    latest.read();
    ZooKeeper session = znodes.session();
    OpResult drawn =
        callRepeatable(
            () ->
                latest
                    .disks()
                    .commit(session, Op.setData(TICKETS, EMPTY, -1), TICKETS + "/" + CONFIRMING));
    return ((OpResult.SetDataResult) drawn).getStat().getVersion();
  }

  @Override
  public long nextProvisionalTicket() throws IOException {
    latest.read();
    ZooKeeper session = znodes.session();
    long random = ThreadLocalRandom.current().nextLong(1, 1L << RANDOM_BITS);
    return callRepeatable(
        () -> {
          while (true) {
            int version = session.exists(TICKETS, false).getVersion();
            long ticket = (random << VERSION_BITS) + version + 1;
            List<Op> draw = new ArrayList<>();
            draw.add(Op.setData(TICKETS, EMPTY, version));
            draw.add(ZooKeeperClients.create(witnessOf(ticket), EMPTY));
            session.getChildren(TICKETS, false).stream()
                .filter(name -> !name.startsWith(CONFIRMING))
                .map(Long::valueOf)
                .sorted(comparingLong(ZooKeeperTickets::versionOf).reversed())
                .skip(PROVISIONAL_KEPT)
                .forEach(old -> draw.add(Op.delete(witnessOf(old), -1)));
            try {
              session.multi(draw);
              return ticket;
            } catch (KeeperException.BadVersionException e) {
              // Another was quicker.
            }
          }
        });
  }

  @Override
  public long placeOf(long ticket) throws IOException {
    return ticket == versionOf(ticket) || exists(znodes.session(), witnessOf(ticket))
        ? versionOf(ticket)
        : 0;
  }

  private static boolean exists(ZooKeeper session, String witness) throws IOException {
    return callRepeatable(() -> session.exists(witness, false)) != null;
  }

  private static long versionOf(long ticket) {
    return ticket & ((1L << VERSION_BITS) - 1);
  }

  private static String witnessOf(long ticket) {
    return TICKETS + "/" + ticket;
  }
}
