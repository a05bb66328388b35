package coref.cluster.bookkeeper;

import coref.cluster.node.Address;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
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
