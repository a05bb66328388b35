package coref.replication.replicas.store;

import static coref.replication.patches.BlobFiles.ENTRY_BYTES;

import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.UnreadableLedgerDetector;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.store.BlobStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.apache.bookkeeper.client.api.ReadHandle;

/**
 * The blobs that an earlier release wrote, until the {@link LedgerMigration} has taken them over.
 * Each is one closed ledger, whose id is the blob's.
 */
final class LedgerBlobs {
  private final Callable<LedgerClient> ledgers;

  LedgerBlobs(Callable<LedgerClient> ledgers) {
    this.ledgers = ledgers;
  }

  void fetch(long id, Path file) throws IOException {
    ReadHandle ledger = client().open(id);
    try {
      if (!ledger.isClosed()) {
        throw new BlobStore.IncompleteBlobException(id);
      }
      try (OutputStream out = Files.newOutputStream(file)) {
        client().read(ledger, 0, ledger.getLedgerMetadata().getLastEntryId() + 1, out::write);
      }
    } finally {
      var unused = ledger.closeAsync();
    }
  }

  void readSurvivors(long id, Predicate<String> isGone, BlobStore.PartConsumer parts)
      throws IOException {
    new UnreadableLedgerDetector(client())
        .readSurvivors(
            id,
            0,
            Long.MAX_VALUE,
            isGone,
            (entry, bytes) -> parts.accept(entry * ENTRY_BYTES, bytes));
  }

  /** The list takes eight bytes a blob, of which a large cluster has a million. */
  List<Long> list() throws IOException {
    return LongArrayList.toList(
        client().list().stream().mapToLong(id -> id).filter(id -> !LedgerIds.isStream(id)));
  }

  /** The one folder that has the models, and the notes and claims of uploads. */
  List<Long> listFew() throws IOException {
    return LedgerZnodes.list(client().zooKeeper(), List.of(0));
  }

  void deleteAll(List<Long> ids) throws IOException {
    client().delete(ids);
  }

  private LedgerClient client() throws IOException {
    return ZooKeeperClients.call(ledgers);
  }
}
