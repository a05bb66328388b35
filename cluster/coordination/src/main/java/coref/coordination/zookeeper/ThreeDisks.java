package coref.coordination.zookeeper;

import static coref.config.NodeConfig.REPLICATION_FACTOR;
import static coref.coordination.zookeeper.ZooKeeperClients.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Iterables;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.OpResult.GetDataResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Waits until ZooKeeper's writes are on three disks. It commits a write once a majority has it,
 * which is two of three voters, so there the voters are asked.
 */
public final class ThreeDisks {
  /** Is written to learn the number of a transaction that follows all committed ones. */
  public static final String BARRIER = "/coref/barrier";

  /** Enough for an election. */
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private static final long MAX_PAUSE_MILLIS = 64;
  private static final byte[] EMPTY = {};

  private final NodeConfig node;

  public ThreeDisks(NodeConfig node) {
    this.node = node;
  }

  /**
   * Returns once all that was committed before the call, by any session, is fsynced on three
   * voters. If it fails, those writes are in force all the same, but may be lost with two disks.
   *
   * <p>They may also have been lost so before the call, or during it. So whoever confirms a write
   * reads it again afterwards, in the same session, and fails with {@link #lost} if it is gone.
   *
   * @return the number (zxid) of a transaction up to which that holds
   */
  public long await(ZooKeeper session) throws IOException {
    return await(session, OptionalLong.empty());
  }

  /** Given a barrier of this session's, it writes none, and waits only for all up to that one. */
  public long await(ZooKeeper session, OptionalLong barrier) throws IOException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos() * node.timeoutFactor();
    return ZooKeeperClients.call(
        () -> {
          try {
            long zxid =
                barrier.isPresent()
                    ? barrier.getAsLong()
                    : writeBarrier(session).get(deadline - System.nanoTime(), NANOSECONDS);
            for (long pause = 1;
                !isOnThree(session, zxid).get(deadline - System.nanoTime(), NANOSECONDS);
                pause = Math.min(2 * pause, MAX_PAUSE_MILLIS)) {
              Thread.sleep(pause);
              if (System.nanoTime() - deadline > 0) {
                throw new TimeoutException();
              }
            }
            return zxid;
          } catch (TimeoutException e) {
            throw new IOException("fewer than three of ZooKeeper's voters take writes", e);
          } catch (ExecutionException e) {
            if (e.getCause() instanceof KeeperException.ConnectionLossException outcomeUnknown) {
              throw outcomeUnknown;
            }
            // Without its cause, which a caller could take for the outcome of its own write.
            throw new IOException("ZooKeeper: " + e.getCause().getMessage());
          }
        });
  }

  /**
   * Makes a write that cannot be read back, such as raising a count, and returns once it is on
   * three disks. It goes with a <em>witness</em>: a znode that is lost if and only if the write is.
   *
   * @param witnessPrefix the witness's path, but for a random end
   */
  public OpResult commit(ZooKeeper session, Op write, String witnessPrefix) throws IOException {
    return commit(session, List.of(write), witnessPrefix);
  }

  /** Returns the result of the first. */
  private OpResult commit(ZooKeeper session, List<Op> ops, String witnessPrefix)
      throws IOException {
    String witness = witnessPrefix + UUID.randomUUID();
    List<Op> all = new ArrayList<>(ops);
    all.add(Op.create(witness, EMPTY, OPEN_ACL_UNSAFE, EPHEMERAL));
    try {
      OpResult result = ZooKeeperClients.call(() -> session.multi(all)).get(0);
      await(session);
      if (ZooKeeperClients.call(() -> session.exists(witness, false)) == null) {
        throw lost();
      }
      return result;
    } finally {
      session.delete(witness, -1, (code, path, context) -> {}, null);
    }
  }

  public void commit(ZooKeeper session, Op... transaction) throws IOException {
    var unused = commit(session, List.of(transaction), "/coref/witness-");
  }

  public static IOException lost() {
    return new IOException("the write was lost with two voters' disks before a third had it");
  }

  /** As the last part of a transaction, it spares the wait for three disks one of its own. */
  public static Op barrier() {
    return Op.setData(BARRIER, EMPTY, -1);
  }

  /** The number of a transaction that ended with a {@link #barrier}, unless its reply was lost. */
  public static OptionalLong barrierIn(List<OpResult> results) {
    return results.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(
            ((OpResult.SetDataResult) Iterables.getLast(results)).getStat().getMzxid());
  }

  private static CompletableFuture<Long> writeBarrier(ZooKeeper session) {
    Op write = barrier();
    return send(session, write)
        .exceptionallyCompose(
            failure ->
                failure instanceof KeeperException.NoNodeException
                    ? send(session, Op.create(BARRIER, EMPTY, OPEN_ACL_UNSAFE, PERSISTENT))
                        .handle((created, anotherWasQuicker) -> write)
                        .thenCompose(again -> send(session, again))
                    : failedFuture(failure))
        .thenApply(results -> barrierIn(results).orElseThrow());
  }

  /**
   * The voters are read from a tree that has the transaction. Their majority has committed either
   * that, or their own appointment after it.
   */
  private CompletableFuture<Boolean> isOnThree(ZooKeeper session, long zxid) {
    return send(session, Op.getData(BARRIER), Op.getData(ZooDefs.CONFIG_NODE))
        .thenCompose(
            read -> {
              if (!(read.get(0) instanceof GetDataResult barrier)
                  || barrier.getStat().getMzxid() < zxid) {
                return completedFuture(false);
              }
              VoterEnsemble voters = ensembleIn(read.get(1));
              return voters.quorum() >= REPLICATION_FACTOR
                  ? completedFuture(true)
                  : atLeast(REPLICATION_FACTOR, voters, disk -> disk.synced() >= zxid);
            });
  }

  /**
   * Whether it is certain that no write has been lost which was committed after this transaction,
   * even one that was on two disks only. That takes two voters that start again without it.
   */
  public CompletableFuture<Boolean> hasKeptAllSince(ZooKeeper session, long zxid) {
    long term = ZxidUtils.getEpochFromZxid(zxid);
    return send(session, Op.getData(ZooDefs.CONFIG_NODE))
        .thenApply(read -> ensembleIn(read.get(0)))
        .thenCompose(
            voters ->
                voters.version() > zxid || voters.quorum() >= REPLICATION_FACTOR
                    ? completedFuture(voters.version() <= zxid)
                    : atLeast(voters.quorum(), voters, disk -> disk.firstTerm() <= term));
  }

  private static VoterEnsemble ensembleIn(OpResult config) {
    return VoterEnsemble.parse(new String(((GetDataResult) config).getData(), UTF_8));
  }

  /** Does not wait for a silent voter once enough have said yes. */
  private CompletableFuture<Boolean> atLeast(
      int wanted, VoterEnsemble voters, Predicate<VoterDisk> test) {
    StatusClient statuses;
    try {
      statuses = StatusClient.of(node);
    } catch (IOException e) {
      return failedFuture(e);
    }
    CompletableFuture<Boolean> enough = new CompletableFuture<>();
    AtomicInteger passed = new AtomicInteger();
    var answers =
        voters.byId().entrySet().stream()
            .map(
                voter ->
                    statuses
                        .askAsync(
                            voter.getValue(),
                            NodePort.VOTER_STATUS,
                            RpcMethod.VOTER_DISK,
                            VoterDisk.class)
                        .thenAccept(
                            disk -> {
                              if (disk.filter(it -> it.id() == voter.getKey() && test.test(it))
                                      .isPresent()
                                  && passed.incrementAndGet() == wanted) {
                                enough.complete(true);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    var unused = CompletableFuture.allOf(answers).thenRun(() -> enough.complete(false));
    return enough;
  }
}
