package coref.cluster.storage;

import com.google.common.util.concurrent.Futures;
import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.config.NodeConfig;
import coref.cluster.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.zookeeper.AsyncCallback.DataCallback;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;

/** A session that sets no watch, and lets a test act between a round's transaction and its read. */
final class InterceptingSessions extends HedgedSessions {
  private final AtomicReference<FutureTask<Void>> interruption = new AtomicReference<>();
  private final ZooKeeper session;

  InterceptingSessions(NodeConfig node) throws IOException {
    super(node);
    session =
        new ZooKeeper(ZooKeeperClients.servingVoter(node), 60_000, event -> {}) {
          @Override
          public void getData(String znode, Watcher watcher, DataCallback done, Object context) {
            FutureTask<Void> action = interruption.getAndSet(null);
            if (action != null) {
              // Requests are answered in order, so the round's transaction is then done.
              commit(this, Op.check("/", -1)).join();
              action.run();
              Futures.getUnchecked(action);
            }
            super.getData(znode, null, done, context);
          }
        };
  }

  void beforeTheNextRead(Callable<Void> action) {
    interruption.set(new FutureTask<>(action));
  }

  @Override
  <T> T call(Function<ZooKeeper, CompletableFuture<T>> request) throws IOException {
    return LedgerClient.await(request.apply(session));
  }

  @Override
  public void close() {
    super.close();
    try {
      session.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
