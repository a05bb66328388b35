package coref.cluster.distributor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.node.Address;
import coref.cluster.node.Port;
import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;

/**
 * How an executor finds the leader's driver, and learns that it is no longer the leader's. A paused
 * driver keeps its connections open, and would otherwise keep its executors too.
 */
final class DriverWatch {
  static final String PATH = "/coref/distributor/driver";

  private static final long POLL_MILLIS = 200;
  private static final int CONNECT_MILLIS = 1_000;

  private final CuratorCache cache;

  DriverWatch(CuratorFramework curator) {
    cache = CuratorCache.build(curator, PATH, CuratorCache.Options.SINGLE_NODE_CACHE);
    cache.start();
  }

  /** The leader's znode tells one term of a node from the next. */
  static byte[] notice(Address driver, String leaderZnode) {
    return (driver + " " + leaderZnode).getBytes(UTF_8);
  }

  /** A driver, and whether its notice still stands. */
  record Driver(Address address, BooleanSupplier leads) {}

  /** Waits for a driver that listens: the notice of a dead one stays until its session ends. */
  Driver await() throws InterruptedException {
    Optional<byte[]> notice = current();
    while (notice.isEmpty() || !listens(addressIn(notice.get()))) {
      MILLISECONDS.sleep(POLL_MILLIS);
      notice = current();
    }
    byte[] followed = notice.get();
    return new Driver(addressIn(followed), () -> Arrays.equals(followed, current().orElse(null)));
  }

  private Optional<byte[]> current() {
    return cache.get(PATH).map(ChildData::getData);
  }

  private static Address addressIn(byte[] notice) {
    String text = new String(notice, UTF_8);
    return Address.parse(text.substring(0, text.indexOf(' ')));
  }

  private static boolean listens(Address driver) {
    try (Socket socket = new Socket()) {
      socket.connect(driver.socket(Port.SPARK_DRIVER), CONNECT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
