package coref.replication.patches;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import coref.common.ThreadPools;
import coref.coordination.zookeeper.FolderWatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.AsyncCallback.Children2Callback;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Serves BookKeeper's watch of the bookies from a {@link FolderWatch}. Each of its clients would
 * list all bookies again at once whenever one registers, and there are three clients on a node.
 */
final class BookieListWatch {
  /** A listing may wait for ZooKeeper, and BookKeeper's threads must not. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(ThreadPools.background("bookie-list"));

  private final Executor inOrder = MoreExecutors.newSequentialExecutor(THREADS);
  private final Map<String, FolderWatch> folders = new ConcurrentHashMap<>();

  /** By folder. As ZooKeeper's own, each is told of one change only. */
  private final Map<String, Watcher> watchers = new ConcurrentHashMap<>();

  private final AtomicInteger version = new AtomicInteger();

  /** It fails if the session is null. */
  CompletableFuture<List<String>> list(ZooKeeper session, String folder, Watcher watcher) {
    if (session == null) {
      return failedFuture(new IOException("there is no session yet"));
    }
    watchers.put(folder, watcher);
    FolderWatch watch =
        folders.computeIfAbsent(folder, absent -> new FolderWatch(folder, () -> changed(folder)));
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return watch.children(session);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        inOrder);
  }

  /** BookKeeper ignores a listing unless its version is higher than the last one's. */
  Children2Callback versioned(Children2Callback callback) {
    return (code, path, context, names, actual) -> {
      Stat stat = new Stat();
      stat.setCversion(version.incrementAndGet());
      callback.processResult(code, path, context, names, stat);
    };
  }

  private void changed(String folder) {
    Watcher watcher = watchers.remove(folder);
    if (watcher != null) {
      watcher.process(
          new WatchedEvent(
              Watcher.Event.EventType.NodeChildrenChanged,
              Watcher.Event.KeeperState.SyncConnected,
              folder));
    }
  }
}
