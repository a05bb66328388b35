package coref.coordination.zookeeper;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The operator's declaration that some voters' disks are gone for good. It counts for one recovery:
 * it ends when the voter has been replaced or serves again, or when the node stops.
 *
 * <p>It must not outlast the node's process. Nodes that start from copies made before the loss look
 * just as they did at the loss, so a declaration in their settings or folders would let them serve
 * the past. The files here only pass it from the supervisor to its children.
 */
public final class LostVoters {
  private static final String FOLDER = "lost-voters";

  private LostVoters() {}

  /** Puts the declaration in force on a running node. The addresses are separated by commas. */
  public static void accept(NodeConfig node, String addresses) {
    try {
      for (String address : Splitter.on(',').split(addresses)) {
        DurableFiles.replace(note(node, NodeAddress.parse(address)), new byte[0]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Set<NodeAddress> inForce(NodeConfig node) throws IOException {
    return Files.notExists(node.path(FOLDER))
        ? Set.of()
        : DurableFiles.names(node.path(FOLDER), ".*:[0-9]+").stream()
            .map(NodeAddress::parse)
            .collect(toSet());
  }

  /** Ends the declaration for the voters whose loss is made good. */
  public static void spend(NodeConfig node, Predicate<NodeAddress> madeGood) throws IOException {
    for (NodeAddress voter : inForce(node)) {
      if (madeGood.test(voter)) {
        Files.deleteIfExists(note(node, voter));
      }
    }
  }

  /** A supervisor calls this before it starts any child. */
  static void forgetAll(NodeConfig node) throws IOException {
    DurableFiles.deleteTree(node.path(FOLDER));
  }

  private static Path note(NodeConfig node, NodeAddress voter) {
    return node.path(FOLDER).resolve(voter.toString());
  }
}
