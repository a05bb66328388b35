package coref.node;

import coref.common.BadInputException;
import coref.config.NodeAddress;
import coref.config.NodePort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports on the loopback address for a local cluster. */
public final class FreePorts {
  private static final String HOST = "127.0.0.1";

  // Below the range that Linux gives to outgoing connections, which could take a port first.
  private static final int LOWEST = 20_000;
  private static final int HIGHEST = 32_000;
  private static final int TRIES = 100;

  private FreePorts() {}

  /** Consecutive blocks of ports for this many nodes, from the given port or from any. */
  public static List<NodeAddress> blocks(
      int nodes, Optional<Integer> first, List<NodeAddress> taken) throws IOException {
    for (int i = 0; i < TRIES; i++) {
      int from =
          first.orElse(
              ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST)
                  / NodePort.BLOCK
                  * NodePort.BLOCK);
      List<NodeAddress> blocks =
          IntStream.range(0, nodes)
              .mapToObj(n -> new NodeAddress(HOST, from + n * NodePort.BLOCK))
              .toList();
      var busy =
          IntStream.range(from, from + nodes * NodePort.BLOCK).filter(p -> !free(p)).findFirst();
      if (busy.isEmpty() && blocks.stream().noneMatch(taken::contains)) {
        return blocks;
      }
      if (first.isPresent()) {
        throw new BadInputException(
            "Port %d is in use, and %d nodes need %d ports from %d on. Give another --port, or none."
                .formatted(busy.orElse(from), nodes, nodes * NodePort.BLOCK, from));
      }
    }
    throw new IOException("Found no free ports. Give --port.");
  }

  private static boolean free(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
