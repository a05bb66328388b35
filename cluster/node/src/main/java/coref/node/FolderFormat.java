package coref.node;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.replication.patches.BlobFiles;
import coref.store.RebuildReserve;
import coref.store.snapshot.FormatVersions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** The file {@code format} in a node's folder, which names the newest build that has used it. */
final class FolderFormat {
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /**
   * Builds that keep segments as ledgers look only at the numbers at the top of the file. None of
   * them reads a record of this version, so they stay off. The true numbers are under {@link #OWN}.
   */
  private static final int AFTER_LEDGERS = 7;

  private static final String OWN = "versions";

  private FolderFormat() {}

  /**
   * Keeps an older build off the node's data from now on. Call it before the voter or the bookie
   * can touch any of that.
   *
   * <p>It changes nothing if the data is newer, or is older and has no room to be upgraded.
   */
  static void claim(NodeConfig node, long freeBytes) throws IOException {
    Path file = node.path("format");
    Optional<FormatVersions> found = read(file);
    if (found.isPresent()) {
      found.get().requireReadable();
      if (found.get().needsRebuild()) {
        RebuildReserve.requireForUpgradeOfNode(storedBytes(node), freeBytes);
      }
    }
    ObjectNode claim = JSON.valueToTree(FormatVersions.CURRENT);
    claim.set(OWN, claim.deepCopy());
    claim.put("record", Math.max(AFTER_LEDGERS, FormatVersions.CURRENT.record()));
    DurableFiles.replace(file, JSON.writeValueAsBytes(claim));
  }

  private static Optional<FormatVersions> read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      JsonNode claim = JSON.readValue(file.toFile(), JsonNode.class);
      return Optional.ofNullable(
          JSON.treeToValue(claim.has(OWN) ? claim.get(OWN) : claim, FormatVersions.class));
    } catch (JacksonException damaged) {
      // The manifests name their format too, so a damaged file need not keep the node down.
      LoggerFactory.getLogger(FolderFormat.class).warn("{} is damaged, and is written anew", file);
      return Optional.empty();
    }
  }

  private static long storedBytes(NodeConfig node) {
    File[] blobs = BlobFiles.folder(node).toFile().listFiles();
    return blobs == null ? 0 : Arrays.stream(blobs).mapToLong(File::length).sum();
  }
}
