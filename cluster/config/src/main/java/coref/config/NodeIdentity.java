package coref.config;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Whose data a node's folder holds: the file {@code identity}, with these three on a line each.
 *
 * @param cluster the id that the cluster was given when it was founded
 * @param admittedAs the id under which the node has been a member, or empty
 */
public record NodeIdentity(String cluster, NodeAddress address, String admittedAs) {
  private static final String FILE = "identity";
  private static final String OF_VOTER = "voter/cluster-id";

  /** All that a folder of version 0.1 has. */
  private static final String OF_BOOKIE = "bookie/cluster-id";

  private static final String FOUNDER = "voter/founder";

  public static Optional<NodeIdentity> read(NodeConfig node) throws IOException {
    return DurableFiles.readChecked(node.path(FILE))
        .map(text -> text.lines().toList())
        .map(
            lines -> new NodeIdentity(lines.get(0), NodeAddress.parse(lines.get(1)), lines.get(2)));
  }

  public void save(NodeConfig node) throws IOException {
    DurableFiles.replaceChecked(
        node.path(FILE), "%s\n%s\n%s\n".formatted(cluster, address, admittedAs));
  }

  /** The id of the cluster that the folder belongs to. Empty text if it belongs to none yet. */
  public static String clusterOf(NodeConfig node) throws IOException {
    for (String file : List.of(FILE, OF_VOTER, OF_BOOKIE)) {
      Optional<String> text = DurableFiles.readChecked(node.path(file));
      if (text.isPresent()) {
        return text.get().lines().findFirst().orElse("");
      }
    }
    return "";
  }

  /** Refuses a folder that is another node's, or a mix of two clusters'. It writes nothing. */
  public static void requireOwnFolder(NodeConfig node) throws IOException {
    Optional<NodeAddress> owner = read(node).map(NodeIdentity::address).or(() -> lastUser(node));
    if (owner.isPresent() && !owner.get().equals(node.address())) {
      throw new BadInputException(
          ("%s holds the data of the node at %s, and this node is at %s. Give each node its own"
                  + " folder, or the --host and --port that go with this one. To join as a new"
                  + " node, start on an empty folder. Nothing was changed.")
              .formatted(node.dir(), owner.get(), node.address()));
    }
    Optional<String> ofVoter = DurableFiles.readChecked(node.path(OF_VOTER)).map(String::strip);
    if (ofVoter.isPresent() && !ofVoter.get().equals(clusterOf(node))) {
      throw new BadInputException(
          "%s holds another cluster's data than the rest of %s. Move it away. Nothing was changed."
              .formatted(node.path("voter"), node.dir()));
    }
  }

  private static Optional<NodeAddress> lastUser(NodeConfig node) {
    try {
      return hasJoined(node)
          ? Optional.of(NodeConfig.load(Path.of(node.dir())).address())
          : Optional.empty();
    } catch (IOException | BadInputException unknown) {
      return Optional.empty();
    }
  }

  /** Whether the folder has ever been in touch with a running cluster. */
  public static boolean hasJoined(NodeConfig node) {
    return Files.exists(node.path("voters")) || Files.exists(node.path("bookie"));
  }

  /** So that a voter's files tell their cluster also when they are moved by themselves. */
  public static void labelVoterFiles(NodeConfig node) throws IOException {
    DurableFiles.replaceChecked(node.path(OF_VOTER), clusterOf(node) + "\n");
  }

  /** Makes the folder one of a new cluster, whose voter is empty because nothing has happened. */
  public static void found(NodeConfig node, String cluster) throws IOException {
    DurableFiles.replace(node.path(FOUNDER), new byte[0]);
    new NodeIdentity(cluster, node.address(), node.id()).save(node);
  }

  /** From {@link #found} until {@link #endFounding}. */
  public static boolean isFounder(NodeConfig node) {
    return Files.exists(node.path(FOUNDER));
  }

  /** The cluster has a history now, so an empty voter in this folder would have lost it. */
  public static void endFounding(NodeConfig node) throws IOException {
    if (Files.deleteIfExists(node.path(FOUNDER))) {
      DurableFiles.sync(node.path("voter"));
    }
  }
}
