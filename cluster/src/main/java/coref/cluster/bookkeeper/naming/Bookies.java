package coref.cluster.bookkeeper.naming;

import coref.cluster.config.NodeAddress;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import java.nio.file.Path;
import org.apache.bookkeeper.net.BookieId;

/** What a node's bookie is called, and where it keeps its files. */
public final class Bookies {
  private Bookies() {}

  public static BookieId id(NodeAddress node) {
    return BookieId.parse(node.hostAndPort(NodePort.BOOKIE));
  }

  public static Path folder(NodeConfig node) {
    return node.path("bookie");
  }
}
