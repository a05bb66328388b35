package coref.coordination.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.AsyncCallback;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Against a ZooKeeper server in this process. */
@Timeout(120)
class FolderWatchTest {
  private static final String FOLDER = "/live";

  @TempDir Path dir;
  private ServerCnxnFactory connections;
  private ZooKeeper writer;
  private ZooKeeper reader;

  private final Set<String> expected = new HashSet<>();
  private final AtomicInteger listings = new AtomicInteger();
  private final Semaphore changes = new Semaphore(1);
  private final FolderWatch watch = new FolderWatch(FOLDER, changes::release);

  @BeforeEach
  void start() throws Exception {
    connections = new NIOServerCnxnFactory();
    connections.configure(new InetSocketAddress("127.0.0.1", 0), 10);
    connections.startup(new ZooKeeperServer(dir.toFile(), dir.toFile(), 3_000));
    writer = connect();
    reader = connect();
    writer.create(FOLDER, new byte[0], OPEN_ACL_UNSAFE, PERSISTENT);
  }

  private ZooKeeper connect() throws IOException {
    // Other tests of this JVM may have set the cluster's security as the default.
    ZKClientConfig plain = new ZKClientConfig();
    plain.setProperty(ZKClientConfig.SECURE_CLIENT, "false");
    plain.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    plain.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, "ClientCnxnSocketNIO");
    return new ZooKeeper("127.0.0.1:" + connections.getLocalPort(), 60_000, event -> {}, plain) {
      @Override
      public void getChildren(
          String path, boolean watched, AsyncCallback.Children2Callback callback, Object context) {
        listings.incrementAndGet();
        super.getChildren(path, watched, callback, context);
      }
    };
  }

  @AfterEach
  void stop() throws InterruptedException {
    reader.close();
    writer.close();
    connections.shutdown();
  }

  @Test
  void aRestartAmongAThousandCostsNoListing() throws Exception {
    add(0, 1_000);
    awaitCurrent();

    writer.delete(FOLDER + "/7", -1);
    expected.remove("7");
    awaitCurrent();
    add(7, 8);
    awaitCurrent();

    assertThat(listings).hasValue(1);
  }

  @Test
  void aBurstEndsTheEventsAndIsListedAfterwards() throws Exception {
    awaitCurrent();
    add(0, 20);
    while (connections.getZooKeeperServer().getZKDatabase().getDataTree().getWatchCount() > 0) {
      Thread.sleep(10);
    }
    add(20, 500);
    awaitCurrent();
    add(500, 501);
    awaitCurrent();

    assertThat(listings.get()).isBetween(2, 3);
  }

  @Test
  void aChangeIsNotMissedWithAConnectionOrASession() throws Exception {
    awaitCurrent();
    connections.closeSession(reader.getSessionId(), ServerCnxn.DisconnectReason.UNKNOWN);
    add(0, 1);
    awaitCurrent();

    reader.close();
    add(1, 2);
    reader = connect();
    awaitCurrent();
    add(2, 3);
    awaitCurrent();
  }

  @Test
  void anotherWatchOfTheSessionMayRemoveThisOne() throws Exception {
    awaitCurrent();
    reader.removeAllWatches(FOLDER, Watcher.WatcherType.PersistentRecursive, false);
    add(0, 1);
    awaitCurrent();
  }

  private void add(int first, int end) throws Exception {
    List<Op> creations = new ArrayList<>();
    for (int child = first; child < end; child++) {
      expected.add(Integer.toString(child));
      creations.add(Op.create(FOLDER + "/" + child, new byte[0], OPEN_ACL_UNSAFE, PERSISTENT));
    }
    writer.multi(creations);
  }

  /** It asks only when it is told to, or after a failure, as the watch's users do. */
  private void awaitCurrent() throws InterruptedException {
    while (true) {
      assertThat(changes.tryAcquire(60, SECONDS)).as("a word of the change").isTrue();
      try {
        if (Set.copyOf(watch.children(reader)).equals(expected)) {
          return;
        }
      } catch (IOException e) {
        changes.release();
      }
    }
  }
}
