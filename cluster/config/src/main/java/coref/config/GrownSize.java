package coref.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;

/**
 * A node's {@linkplain NodeConfig#timeoutFactor timeouts} follow from the number of shards, and are
 * fixed when it starts. So it notes in its folder when splits have outgrown them, for its next
 * start.
 */
public final class GrownSize {
  private static final String FILE = "shards";

  private GrownSize() {}

  /** Whether so many shards call for longer timeouts than the node has. */
  public static boolean exceeds(NodeConfig node, int shards) {
    return node.withShards(shards).timeoutFactor() > node.timeoutFactor();
  }

  public static void note(NodeConfig node, int shards) throws IOException {
    if (exceeds(node, shards) && exceeds(applyTo(node), shards)) {
      DurableFiles.replace(node.path(FILE), (shards + "\n").getBytes(UTF_8));
    }
  }

  /** A file that is missing or damaged changes nothing, and is written again if need be. */
  public static NodeConfig applyTo(NodeConfig node) {
    try {
      int noted = Integer.parseInt(Files.readString(node.path(FILE)).strip());
      return node.withShards(Math.max(node.shards(), noted));
    } catch (IOException | NumberFormatException e) {
      return node;
    }
  }
}
