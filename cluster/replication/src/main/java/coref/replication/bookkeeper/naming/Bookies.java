package coref.replication.bookkeeper.naming;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import java.nio.file.Path;
import org.apache.bookkeeper.net.BookieId;

/** What a node's bookie is called, and where it keeps its files. */
public final class Bookies {
  /** Is never up, so a copy that is said to be there gets rebuilt. */
  public static final BookieId NOWHERE = BookieId.parse("0.0.0.0:65535");

  private Bookies() {}

  public static BookieId id(NodeAddress node) {
    return BookieId.parse(node.hostAndPort(NodePort.BOOKIE));
  }

  public static Path folder(NodeConfig node) {
    return node.path("bookie");
  }
}
