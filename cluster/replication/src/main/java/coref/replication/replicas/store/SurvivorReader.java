package coref.replication.replicas.store;

import coref.config.NodeAddress;
import coref.replication.replicas.CopyState;
import coref.replication.replicas.ReplicaNetwork;
import coref.store.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Reads what is left of a file for a salvage, from every node that has any copy of it. */
final class SurvivorReader {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PART_BYTES = RegisteredBlob.PART_BYTES;

  private final ReplicaNetwork network;
  private final RegisteredBlob blob;
  private final BlobStore.PartConsumer parts;

  /** For a segment the blob has no checksums of parts, since the consumer has its own checks. */
  SurvivorReader(ReplicaNetwork network, RegisteredBlob blob, BlobStore.PartConsumer parts) {
    this.network = network;
    this.blob = blob;
    this.parts = parts;
  }

  /** Unless a copy is intact, it fails if a node that is not given up cannot be asked. */
  void read(Set<NodeAddress> disks, Predicate<String> isGone) throws IOException {
    Map<NodeAddress, CopyState> states =
        network.askAll(
            disks, TIMEOUT, node -> network.at(node).inspect(List.of(blob.file())).get(0));
    Optional<NodeAddress> intact =
        disks.stream().filter(node -> states.get(node) == CopyState.INTACT).findAny();
    if (intact.isPresent()) {
      readCopies(List.of(intact.get()));
      return;
    }
    List<NodeAddress> awaited =
        disks.stream()
            .filter(node -> states.getOrDefault(node, CopyState.UNREADABLE) == CopyState.UNREADABLE)
            .filter(node -> !isGone.test(node.toString()))
            .toList();
    if (!awaited.isEmpty()) {
      throw new IOException(
          "Blob %d may survive on the nodes %s, which are down"
              .formatted(blob.file().id(), awaited));
    }
    readCopies(disks.stream().filter(node -> states.get(node) == CopyState.DAMAGED).toList());
  }

  private void readCopies(List<NodeAddress> holders) throws IOException {
    for (long offset = 0; !holders.isEmpty(); offset += PART_BYTES) {
      Map<NodeAddress, byte[]> copies = new LinkedHashMap<>();
      for (NodeAddress node : holders) {
        network
            .at(node)
            .read(blob.file().id(), offset, PART_BYTES)
            .filter(part -> part.length > 0)
            .ifPresent(part -> copies.put(node, part));
      }
      offer(offset, copies);
      holders = List.copyOf(copies.keySet());
    }
  }

  private void offer(long offset, Map<NodeAddress, byte[]> copies) throws IOException {
    int length = (int) Math.max(0, Math.min(PART_BYTES, blob.file().bytes() - offset));
    for (byte[] copy : copies.values()) {
      if (copy.length >= length && blob.hasPart(offset, Arrays.copyOf(copy, length))) {
        parts.accept(offset, Arrays.copyOf(copy, length));
        return;
      }
    }
    for (var copy : copies.entrySet()) {
      parts.acceptDamaged(copy.getKey().toString(), offset, copy.getValue());
    }
  }
}
