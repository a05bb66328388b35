package coref.coordination.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult.ErrorResult;
import org.apache.zookeeper.OpResult.GetDataResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * Two sessions with different voters. A session takes seconds to leave a silent voter, and a query
 * cannot wait so long: a request that is late on one is repeated on the other.
 */
public final class HedgedSessions implements AutoCloseable {
  private static final Duration HEDGE_AFTER = Duration.ofMillis(100);
  private static final Duration DEADLINE = Duration.ofMillis(1_800);
  private static final Duration RETRY_AFTER = Duration.ofMillis(20);

  private static final int FIRST_CONNECT_MILLIS = 5_000;

  private final List<CuratorFramework> sessions = new ArrayList<>();
  private volatile int preferred;

  /** Waits a little for a connection, so that the first request need not fail. */
  public HedgedSessions(NodeConfig node) throws IOException {
    int millis = ZooKeeperClients.shortSessionMillis(node);
    sessions.add(ZooKeeperClients.connect(node, millis, at -> at % 2 == 0));
    sessions.add(ZooKeeperClients.connect(node, millis, at -> at % 2 == 1));
    ZooKeeperClients.call(
        () -> sessions.get(0).blockUntilConnected(FIRST_CONNECT_MILLIS, MILLISECONDS));
  }

  /** The first success of a request that is safe to repeat. A short election only delays it. */
  public <T> T call(Function<ZooKeeper, CompletableFuture<T>> request) throws IOException {
    long deadline = System.nanoTime() + DEADLINE.toNanos();
    while (true) {
      try {
        return race(request, deadline);
      } catch (IOException e) {
        if (!isLostConnection(e) || System.nanoTime() - deadline > 0) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_AFTER.toNanos());
      }
    }
  }

  private static boolean isLostConnection(IOException failure) {
    return failure.getCause() instanceof KeeperException cause && cause.code() != Code.NONODE;
  }

  private <T> T race(Function<ZooKeeper, CompletableFuture<T>> request, long deadline)
      throws IOException {

    CompletableFuture<T> result = new CompletableFuture<>();
    AtomicInteger failures = new AtomicInteger();
    int first = preferred;
    try {
      return await(send(first, request, result, failures), HEDGE_AFTER);
    } catch (IOException lateOrFailed) {
      var unused = send(1 - first, request, result, failures);
      return await(result, Duration.ofNanos(deadline - System.nanoTime()));
    }
  }

  private static <T> T await(CompletableFuture<T> reply, Duration limit) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            return reply.get(limit.toMillis(), MILLISECONDS);
          } catch (ExecutionException e) {
            throw new IOException(e.getCause().getMessage(), e.getCause());
          } catch (TimeoutException e) {
            throw new IOException("ZooKeeper did not answer in time", e);
          }
        });
  }

  private <T> CompletableFuture<T> send(
      int session,
      Function<ZooKeeper, CompletableFuture<T>> request,
      CompletableFuture<T> result,
      AtomicInteger failures)
      throws IOException {
    var client = sessions.get(session).getZookeeperClient();
    CompletableFuture<T> reply =
        client.isConnected()
            ? request.apply(ZooKeeperClients.call(client::getZooKeeper))
            : CompletableFuture.failedFuture(KeeperException.create(Code.CONNECTIONLOSS));
    return reply.whenComplete(
        (value, failure) -> {
          if (failure == null && result.complete(value)) {
            preferred = session;
          } else if (failure != null && failures.incrementAndGet() == sessions.size()) {
            result.completeExceptionally(failure);
          }
        });
  }

  public static CompletableFuture<Code> commit(ZooKeeper session, Op... ops) {
    CompletableFuture<Code> result = new CompletableFuture<>();
    session.multi(
        List.of(ops), (code, path, context, all) -> result.complete(Code.get(code)), null);
    return result;
  }

  /** Those of the znodes that exist, all from one state of the tree. */
  public static CompletableFuture<Map<String, GetDataResult>> readAll(
      ZooKeeper session, List<String> znodes) {
    CompletableFuture<Map<String, GetDataResult>> result = new CompletableFuture<>();
    session.multi(
        znodes.stream().map(Op::getData).toList(),
        (code, path, context, all) -> {
          if (all == null) {
            result.completeExceptionally(KeeperException.create(Code.get(code)));
            return;
          }
          Map<String, GetDataResult> found = new HashMap<>();
          for (int i = 0; i < all.size(); i++) {
            if (all.get(i) instanceof GetDataResult znode) {
              found.put(znodes.get(i), znode);
            } else if (all.get(i) instanceof ErrorResult error
                && error.getErr() != Code.NONODE.intValue()) {
              result.completeExceptionally(KeeperException.create(Code.get(error.getErr())));
            }
          }
          result.complete(found);
        },
        null);
    return result;
  }

  /** The session's voter first catches up with its leader, which takes no transaction. */
  public static CompletableFuture<byte[]> readSynced(ZooKeeper session, String znode) {
    session.sync(znode, (code, path, context) -> {}, null);
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    session.getData(
        znode,
        false,
        (code, path, context, bytes, stat) -> {
          if (Code.get(code) == Code.OK) {
            result.complete(bytes);
          } else {
            result.completeExceptionally(KeeperException.create(Code.get(code), path));
          }
        },
        null);
    return result;
  }

  @Override
  public void close() {
    sessions.forEach(CuratorFramework::close);
  }
}
