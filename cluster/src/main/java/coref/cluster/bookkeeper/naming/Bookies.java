package coref.cluster.bookkeeper.naming;

import coref.cluster.config.Address;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.Port;
import java.nio.file.Path;
import org.apache.bookkeeper.net.BookieId;

/** What a node's bookie is called, and where it keeps its files. */
public final class Bookies {
  private Bookies() {}

  public static BookieId id(Address node) {
    return BookieId.parse(node.hostAndPort(Port.BOOKIE));
  }

  public static Path folder(NodeConfig node) {
    return node.path("bookie");
  }
}
