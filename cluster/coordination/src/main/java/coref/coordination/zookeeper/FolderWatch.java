package coref.coordination.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.AsyncCallback;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The children of a znode, kept up to date from ZooKeeper's events. A change costs a message with
 * one name, where an ordinary watch would have every process list all names again.
 *
 * <p>In a burst, as when a large cluster starts, the events would cost the voters more than a few
 * listings. So the watch then pauses, the longer the more children there are, and lists them
 * afterwards. See journal/watching-the-members.md. Thread-safe.
 */
public final class FolderWatch {
  /** More events than this in one window are a burst. */
  private static final int MAX_EVENTS = 8;

  private static final long WINDOW_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MEAN_PAUSE_NANOS_PER_CHILD = Duration.ofMillis(5).toNanos();
  private static final long TIMEOUT_SECONDS = 30;

  private enum State {
    /** Events may have been missed. */
    STALE,
    FOLLOWING,
    /** Stale, and to stay so for now. */
    PAUSED
  }

  private final String folder;
  private final Runnable onChange;
  private final Watcher watcher = this::process;

  private final Set<String> children = new HashSet<>();

  /** The transaction (zxid) that last changed them. */
  private long changedAt = -1;

  private int changes;
  private State state = State.STALE;
  private ZooKeeper watched;

  /** How often the watch may have been lost. */
  private long interruptions;

  private long windowBegan = System.nanoTime();
  private int events;

  /**
   * @param onChange says that {@link #children} should be called again. It must not block
   */
  public FolderWatch(String folder, Runnable onChange) {
    this.folder = folder;
    this.onChange = onChange;
  }

  /** They may lag. It asks ZooKeeper only if events may have been missed. */
  public List<String> children(ZooKeeper session) throws IOException {
    long before;
    synchronized (this) {
      if (session.equals(watched) && state != State.STALE) {
        return List.copyOf(children);
      }
      watched = session;
      state = State.STALE;
      before = interruptions;
    }
    return ZooKeeperClients.call(
        () -> {
          session.addWatch(folder, watcher, AddWatchMode.PERSISTENT_RECURSIVE);
          Code outcome = catchUp(session, before).get(TIMEOUT_SECONDS, SECONDS);
          if (outcome != Code.OK) {
            throw KeeperException.create(outcome, folder);
          }
          synchronized (this) {
            return List.copyOf(children);
          }
        });
  }

  /** With callbacks, since ZooKeeper keeps those in order with the events. */
  private CompletableFuture<Code> catchUp(ZooKeeper session, long before) {
    CompletableFuture<Code> outcome = new CompletableFuture<>();
    AsyncCallback.Children2Callback listed =
        (code, path, context, names, stat) -> {
          if (Code.get(code) == Code.OK) {
            replace(names, stat);
            followIfCurrent(stat, before);
          }
          outcome.complete(Code.get(code));
        };
    session.exists(
        folder,
        false,
        (code, path, context, stat) -> {
          if (Code.get(code) != Code.OK || followIfCurrent(stat, before)) {
            outcome.complete(Code.get(code));
          } else {
            session.getChildren(folder, false, listed, null);
          }
        },
        null);
    return outcome;
  }

  private synchronized void replace(List<String> names, Stat stat) {
    children.clear();
    children.addAll(names);
    changedAt = stat.getPzxid();
    changes = stat.getCversion();
  }

  /** Returns whether the children are current. */
  private synchronized boolean followIfCurrent(Stat stat, long interruptionsBefore) {
    // The counts tell if only some events of one transaction have arrived.
    boolean current = stat.getPzxid() == changedAt && stat.getCversion() == changes;
    if (current && interruptions == interruptionsBefore) {
      state = State.FOLLOWING;
      events = 0;
    }
    return current;
  }

  private void process(WatchedEvent event) {
    synchronized (this) {
      switch (event.getType()) {
        case NodeCreated, NodeDeleted -> apply(event);
        case None, PersistentWatchRemoved -> {
          interruptions++;
          state = state == State.PAUSED ? state : State.STALE;
        }
        default -> {}
      }
    }
    onChange.run();
  }

  private void apply(WatchedEvent event) {
    ZKPaths.PathAndNode znode = ZKPaths.getPathAndNode(event.getPath());
    if (state != State.FOLLOWING || !znode.getPath().equals(folder)) {
      return;
    }
    if (event.getType() == Watcher.Event.EventType.NodeCreated) {
      children.add(znode.getNode());
    } else {
      children.remove(znode.getNode());
    }
    changedAt = event.getZxid();
    changes++;
    if (System.nanoTime() - windowBegan > WINDOW_NANOS) {
      windowBegan = System.nanoTime();
      events = 0;
    }
    if (++events > MAX_EVENTS) {
      pause();
    }
  }

  private void pause() {
    state = State.PAUSED;
    // Removing only this watcher would leave the voter sending its events.
    watched.removeAllWatches(
        folder, Watcher.WatcherType.PersistentRecursive, false, (code, path, context) -> {}, null);
    double spread = ThreadLocalRandom.current().nextDouble(0.5, 1.5);
    long nanos = (long) (spread * MEAN_PAUSE_NANOS_PER_CHILD * children.size());
    CompletableFuture.delayedExecutor(nanos, NANOSECONDS, Runnable::run).execute(this::endPause);
  }

  private void endPause() {
    synchronized (this) {
      state = State.STALE;
    }
    onChange.run();
  }
}
