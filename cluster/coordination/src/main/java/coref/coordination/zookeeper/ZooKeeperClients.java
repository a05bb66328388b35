package coref.coordination.zookeeper;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Lists;
import coref.config.NodeConfig;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.state.SessionConnectionStateErrorPolicy;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;

/** Connects a node's processes to ZooKeeper. */
public final class ZooKeeperClients {
  /** Longer than an election of ZooKeeper's leader takes, so that sessions outlive one. */
  public static final int SESSION_MILLIS = 10_000;

  private static final int SHORT_SESSION_MILLIS = 3_000;
  private static final int CONNECT_MILLIS = 2_000;
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration SERVING_VOTER_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_AFTER = Duration.ofMillis(20);

  /** Sessions get their voters from {@link ServingVoterProvider}. */
  private static final String UNUSED = "localhost:1";

  private ZooKeeperClients() {}

  /**
   * For a session that holds up clients while its voter is silent. It moves to another voter after
   * two thirds of this time.
   */
  public static int shortSessionMillis(NodeConfig node) {
    return SHORT_SESSION_MILLIS * node.timeoutFactor();
  }

  /** The longest session that a voter grants. */
  public static int sessionMillis(NodeConfig node) {
    return Math.max(SESSION_MILLIS, 2 * shortSessionMillis(node));
  }

  /**
   * A started client, which may not have connected yet. Its calls fail within seconds when
   * ZooKeeper is out of reach, and are never repeated for the caller.
   */
  public static CuratorFramework connect(NodeConfig node) throws IOException {
    return connect(node, sessionMillis(node), voter -> true);
  }

  /** The same, for a client that uses only the voters at some places of their list. */
  public static CuratorFramework connect(NodeConfig node, int sessionMillis, IntPredicate places)
      throws IOException {
    CuratorFramework curator =
        CuratorFrameworkFactory.builder()
            .connectString(UNUSED)
            // Curator's own way to follow the voters drops connections, and with them leadership.
            // Instead, a session looks them up whenever it connects.
            .ensembleTracker(false)
            .zookeeperFactory(
                (unused, timeout, watcher, readOnly) -> session(node, timeout, watcher, places))
            .sessionTimeoutMs(sessionMillis)
            .connectionTimeoutMs(CONNECT_MILLIS)
            .waitForShutdownTimeoutMs(0)
            .retryPolicy(new RetryNTimes(0, 0))
            .connectionStateErrorPolicy(new SessionConnectionStateErrorPolicy())
            .defaultData(new byte[0])
            .build();
    curator.start();
    return curator;
  }

  /** One session, which nothing renews. */
  public static ZooKeeper session(NodeConfig node, int millis, Watcher watcher, IntPredicate places)
      throws IOException {
    ZooKeeperSecurity.installForClients(node);
    return new ZooKeeper(
        UNUSED,
        millis,
        watcher,
        /* canBeReadOnly= */ false,
        new ServingVoterProvider(node, places));
  }

  /**
   * The host and port of a voter, for a library that makes its own client. From this call on, every
   * ZooKeeper client of this JVM uses the cluster's secret and TLS. Such a client would knock at
   * any voter once a second, so this waits for one that serves, and fails if none does.
   */
  public static String servingVoter(NodeConfig node) throws IOException {
    ZooKeeperSecurity.installForClients(node);
    ServingVoterProvider voters = new ServingVoterProvider(node, any -> true);
    InetSocketAddress voter =
        callRepeatable(
            SERVING_VOTER_TIMEOUT,
            () -> {
              Optional<InetSocketAddress> found = voters.findServing();
              if (Thread.interrupted()) {
                throw new InterruptedException();
              }
              return found.orElseThrow(KeeperException.ConnectionLossException::new);
            });
    return voter.getHostString() + ":" + voter.getPort();
  }

  /** Makes a Curator call, which declares that it throws anything. */
  public static <T> T call(Callable<T> call) throws IOException {
    try {
      return call.call();
    } catch (IOException | RuntimeException e) {
      throw e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for ZooKeeper");
    } catch (Exception e) {
      throw new IOException("ZooKeeper: " + e.getMessage(), e);
    }
  }

  /**
   * For a call that does no harm if it takes effect twice. It is repeated if its session loses its
   * voter, for as long as it takes to find another, or to elect a leader.
   */
  public static <T> T callRepeatable(Callable<T> call) throws IOException {
    return callRepeatable(RECONNECT_TIMEOUT, call);
  }

  /** The same, for so long. */
  public static <T> T callRepeatable(Duration timeout, Callable<T> call) throws IOException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return call(call);
      } catch (IOException e) {
        if (!(e.getCause() instanceof KeeperException.ConnectionLossException)) {
          throw e;
        }
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              "ZooKeeper's voters have not answered for %d s".formatted(timeout.toSeconds()),
              e.getCause());
        }
        LockSupport.parkNanos(RETRY_AFTER.toNanos());
      }
    }
  }

  /**
   * Makes this many reads in each request, since a voter's cost is mostly per request. The result
   * for a znode that does not exist is a {@link OpResult.ErrorResult}.
   */
  public static List<OpResult> readAll(ZooKeeper session, List<Op> reads, int atOnce)
      throws IOException {
    List<OpResult> results = new ArrayList<>();
    for (List<Op> some : Lists.partition(reads, atOnce)) {
      results.addAll(call(() -> session.multi(some)));
    }
    for (OpResult result : results) {
      if (result instanceof OpResult.ErrorResult error
          && error.getErr() != Code.NONODE.intValue()) {
        throw new IOException("ZooKeeper: " + Code.get(error.getErr()));
      }
    }
    return results;
  }

  /** Creates an empty znode and its parents, unless it is there. */
  public static void ensure(CuratorFramework curator, String path) throws IOException {
    call(
        () -> {
          try {
            return curator.create().creatingParentsIfNeeded().forPath(path);
          } catch (KeeperException.NodeExistsException e) {
            return path;
          }
        });
  }

  /** Starts a transaction, and does not wait for it. */
  public static CompletableFuture<List<OpResult>> send(ZooKeeper session, Op... ops) {
    CompletableFuture<List<OpResult>> result = new CompletableFuture<>();
    session.multi(
        List.of(ops),
        (code, path, context, results) -> {
          if (Code.get(code) == Code.OK) {
            result.complete(results);
          } else {
            result.completeExceptionally(KeeperException.create(Code.get(code), ops[0].getPath()));
          }
        },
        null);
    return result;
  }

  /** The operation that creates an ordinary znode. */
  public static Op create(String znode, byte[] bytes) {
    return Op.create(znode, bytes, OPEN_ACL_UNSAFE, PERSISTENT);
  }

  /** Whether a transaction certainly failed, because another came first. */
  public static boolean isRefusal(IOException failure) {
    return failure.getCause() instanceof KeeperException cause
        && List.of(Code.BADVERSION, Code.NODEEXISTS, Code.NONODE).contains(cause.code());
  }
}
