package coref.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.config.ClusterSecret;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.coordination.process.JvmOptions;
import coref.coordination.zookeeper.SaslConfiguration;
import coref.coordination.zookeeper.ZooKeeperSecurity;
import coref.replication.patches.BookieSecurity;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.apache.bookkeeper.client.api.BKException;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.sasl.SASLClientProviderFactory;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;

/** The stock clients of ZooKeeper and BookKeeper, in a JVM of their own: logins are global. */
final class StockClientMain {
  enum Password {
    NONE,
    WRONG,
    RIGHT_WITHOUT_TLS,
    RIGHT
  }

  private StockClientMain() {}

  static List<String> attempts(NodeConfig node, long ledger, Password password) throws Exception {
    Process process =
        new ProcessBuilder(
                JvmOptions.java(),
                JvmOptions.QUICK_COMPILER_ONLY,
                "-cp",
                JvmOptions.classPath(),
                StockClientMain.class.getName(),
                node.dir(),
                Long.toString(ledger),
                password.name())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8)
        .lines()
        .filter(line -> line.matches("(zookeeper|bookie) (admits|refuses)"))
        .toList();
  }

  public static void main(String[] args) throws Exception {
    try {
      NodeConfig node = NodeConfig.load(Path.of(args[0]));
      ClientConfiguration settings = new ClientConfiguration();
      Password password = Password.valueOf(args[2]);
      ZooKeeperSecurity.installForClients(node);
      BookieSecurity.configure(settings, node);
      switch (password) {
        case NONE -> {
          System.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
          settings.setClientAuthProviderFactoryClass(null);
        }
        case WRONG ->
            SaslConfiguration.install(
                ClusterSecret.readOrCreate(node.path("guess")), NodeIdentity.clusterOf(node));
        case RIGHT_WITHOUT_TLS -> {
          System.setProperty(ZKClientConfig.SECURE_CLIENT, "false");
          settings.setTLSProviderFactoryClass(null);
          settings.setClientAuthProviderFactoryClass(SASLClientProviderFactory.class.getName());
        }
        case RIGHT -> {}
      }
      System.out.println("zookeeper " + (listsZnodes(node) ? "admits" : "refuses"));
      boolean reads = readsEntry(node, Long.parseLong(args[1]), settings);
      System.out.println("bookie " + (reads ? "admits" : "refuses"));
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static boolean listsZnodes(NodeConfig node) throws Exception {
    ZooKeeper client =
        new ZooKeeper(node.address().hostAndPort(NodePort.VOTER_CLIENT), 30_000, event -> {});
    try {
      return client.getChildren("/", false).contains("ledgers");
    } catch (KeeperException e) {
      return false;
    }
  }

  private static boolean readsEntry(NodeConfig node, long ledger, ClientConfiguration settings)
      throws Exception {
    CompletableFuture<Integer> answer = new CompletableFuture<>();
    new BookieClientImpl(
            settings,
            new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()),
            UnpooledByteBufAllocator.DEFAULT,
            OrderedExecutor.newBuilder().numThreads(1).build(),
            Executors.newSingleThreadScheduledExecutor(),
            NullStatsLogger.INSTANCE,
            BookieSocketAddress.LEGACY_BOOKIEID_RESOLVER)
        .readEntry(
            BookieId.parse(node.address().hostAndPort(NodePort.BOOKIE)),
            ledger,
            0,
            (code, id, entry, bytes, context) -> answer.complete(code),
            null,
            BookieProtocol.FLAG_NONE);
    return answer.get(60, SECONDS) == BKException.Code.OK;
  }
}
