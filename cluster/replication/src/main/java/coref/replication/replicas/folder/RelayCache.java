package coref.replication.replicas.folder;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPeer;
import coref.replication.replicas.transfer.ReplicaReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Keeps a new model in memory for a minute, so that its owners need not send it to every node. */
final class RelayCache {
  private static final long MAX_BYTES = 16 << 20;

  private final ReplicaFolder folder;
  private final ReplicaReader reader;
  private final Cache<BlobFile, byte[]> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .weigher((BlobFile file, byte[] bytes) -> bytes.length)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  RelayCache(ReplicaFolder folder, ReplicaNetwork network) {
    this.folder = folder;
    this.reader = new ReplicaReader(network);
  }

  synchronized byte[] chunk(BlobFile file, List<NodeAddress> sources, long offset)
      throws IOException {
    if (file.bytes() > ReplicaPeer.MAX_RELAYED_BYTES) {
      throw new IOException("blob %d is too large to be relayed".formatted(file.id()));
    }
    byte[] whole = cache.getIfPresent(file);
    if (whole == null) {
      whole = fetch(file, sources);
      cache.put(file, whole);
    }
    return Arrays.copyOfRange(
        whole, (int) offset, (int) Math.min(whole.length, offset + ReplicaPeer.CHUNK_BYTES));
  }

  private byte[] fetch(BlobFile file, List<NodeAddress> sources) throws IOException {
    Path fetched = folder.newIncoming(file.id());
    try {
      reader.fetch(file, sources, fetched);
      return Files.readAllBytes(fetched);
    } finally {
      Files.deleteIfExists(fetched);
    }
  }
}
