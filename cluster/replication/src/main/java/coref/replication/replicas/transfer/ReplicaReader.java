package coref.replication.replicas.transfer;

import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPeer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches a file from whichever node has it intact. It never gives wrong bytes. Thread-safe. */
public final class ReplicaReader {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaReader.class);

  /** A source that takes longer to say anything is asked again after the others. */
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

  /** Every source was tried. A failure of the reader's own disk is not of this kind. */
  public static final class NoIntactCopyException extends IOException {
    private static final long serialVersionUID = 1L;

    NoIntactCopyException(long id, Map<NodeAddress, String> answers) {
      super("no node gave an intact copy of blob %d: %s".formatted(id, answers));
    }
  }

  /** Tells a source's failure from that of the reader's own disk. */
  private static final class SourceException extends IOException {
    private static final long serialVersionUID = 1L;

    SourceException(String message) {
      super(message);
    }
  }

  private interface ChunkSource {
    Optional<byte[]> read(long offset) throws IOException;
  }

  private final ReplicaNetwork network;
  private final AvoidedNodes avoided;

  public ReplicaReader(ReplicaNetwork network) {
    this.network = network;
    this.avoided = new AvoidedNodes(network);
  }

  /** Whether the node has failed to answer in the last few seconds. */
  public boolean avoids(NodeAddress node) {
    return avoided.contains(node);
  }

  /**
   * Writes the file to the target, from the first source that has it intact, or else from the sound
   * parts of the damaged copies. After a failure the target may hold anything.
   */
  public void fetch(BlobFile file, List<NodeAddress> sources, Path target) throws IOException {
    Map<NodeAddress, String> answers = new LinkedHashMap<>();
    List<Path> damaged = new ArrayList<>();
    try {
      Deque<NodeAddress> queue = new ArrayDeque<>(soundFirst(sources));
      for (int probes = queue.size() - 1; !queue.isEmpty(); probes--) {
        NodeAddress node = queue.remove();
        if (probes > 0 && !answersSoon(node, file)) {
          avoided.add(node);
          queue.add(node);
          continue;
        }
        try {
          ReplicaPeer peer = network.at(node);
          if (download(file, node, at -> peer.read(file.id(), at, chunkAt(file, at)), target)) {
            return;
          }
          answers.put(node, "its copy is damaged");
          reportDamage(file, node);
          Path aside = target.resolveSibling(target.getFileName() + "." + damaged.size() + ".tmp");
          damaged.add(Files.move(target, aside));
        } catch (SourceException e) {
          answers.put(node, e.getMessage());
        }
      }
      if (damaged.size() < 2 || !CopyMerger.merge(file, damaged, target)) {
        throw new NoIntactCopyException(file.id(), answers);
      }
      LOG.warn("Blob {} was put together from {} damaged copies", file.id(), damaged.size());
    } finally {
      for (Path copy : damaged) {
        Files.deleteIfExists(copy);
      }
    }
  }

  /** Tries to get the file by way of a node that keeps it in memory for its neighbours. */
  public boolean fetchThrough(
      NodeAddress relay, BlobFile file, List<NodeAddress> sources, Path target) throws IOException {
    try {
      return !avoids(relay)
          && download(
              file, relay, at -> Optional.of(network.at(relay).relay(file, sources, at)), target);
    } catch (SourceException e) {
      return false;
    }
  }

  private List<NodeAddress> soundFirst(List<NodeAddress> sources) {
    return Stream.concat(sources.stream().filter(it -> !avoids(it)), sources.stream())
        .distinct()
        .toList();
  }

  private boolean answersSoon(NodeAddress node, BlobFile file) throws InterruptedIOException {
    return !network
        .askAll(List.of(node), PROBE_TIMEOUT, it -> network.at(it).holding(List.of(file.id())))
        .isEmpty();
  }

  private static int chunkAt(BlobFile file, long offset) {
    return (int) Math.min(ReplicaPeer.CHUNK_BYTES, file.bytes() - offset);
  }

  /** Returns whether the copy is intact. */
  private boolean download(BlobFile file, NodeAddress node, ChunkSource source, Path target)
      throws IOException {
    CRC32C crc = new CRC32C();
    try (OutputStream out = Files.newOutputStream(target)) {
      long offset = 0;
      do {
        byte[] chunk =
            read(node, source, offset).orElseThrow(() -> new SourceException("it has no copy"));
        out.write(chunk);
        if (chunk.length != chunkAt(file, offset)) {
          return false;
        }
        crc.update(chunk);
        offset += chunk.length;
      } while (offset < file.bytes());
    }
    return (int) crc.getValue() == file.checksum();
  }

  private Optional<byte[]> read(NodeAddress node, ChunkSource source, long offset)
      throws IOException {
    try {
      return source.read(offset);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      avoided.add(node);
      throw new SourceException(e.getMessage());
    }
  }

  /** The node reads its copy, and so learns that it has to repair it. Nobody waits for that. */
  private void reportDamage(BlobFile file, NodeAddress node) throws InterruptedIOException {
    var unused =
        network.askAll(List.of(node), Duration.ZERO, it -> network.at(it).inspect(List.of(file)));
  }
}
