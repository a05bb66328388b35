package coref.rpc;

import coref.config.ClusterSecret;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

final class TestNodes {
  private TestNodes() {}

  /** A node with a new secret. Its supervisor's port is free. */
  static NodeConfig ofNewCluster(Path dir, Map<String, String> settings) throws IOException {
    Path secret = Files.createDirectories(dir).resolve("secret");
    ClusterSecret.readOrCreate(secret);
    int base;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      base = free.getLocalPort() - NodePort.SUPERVISOR.offset();
    }
    List<NodeAddress> seeds =
        IntStream.range(0, 3)
            .mapToObj(i -> new NodeAddress("127.0.0.1", base - i * NodePort.BLOCK))
            .toList();
    return new NodeConfig(
        "node0", dir.toString(), seeds.get(0), seeds, secret.toString(), 2, 1, 1024, 600, settings);
  }
}
