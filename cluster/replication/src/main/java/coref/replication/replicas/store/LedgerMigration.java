package coref.replication.replicas.store;

import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.BlobFile;
import coref.store.BlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over the blobs that were written as ledgers. Their files are on the nodes already, under
 * the same names, so no byte moves. A segment's ledger is simply deleted, since the manifest says
 * all about it. Any other blob is registered first. So at every moment each blob is known in at
 * least one way, and after a kill the next distributor goes on.
 */
final class LedgerMigration {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerMigration.class);

  /** For one step, so that nodes go on getting their orders. */
  private static final int MAX_SEGMENTS = 20_000;

  private static final int MAX_OTHERS = 200;

  private final LedgerBlobs ledgers;
  private final BlobRegistry registry;
  private final Set<Long> unreadable = new HashSet<>();

  LedgerMigration(LedgerBlobs ledgers, BlobRegistry registry) {
    this.ledgers = ledgers;
    this.registry = registry;
  }

  /** Returns whether no ledger of a blob was left. */
  boolean step(LongPredicate isSegment) throws IOException {
    List<Long> left = ledgers.list();
    int others = 0;
    for (long blob : left) {
      // The collector deletes the segments that no snapshot names.
      if (others < MAX_OTHERS && !isSegment.test(blob) && mayBeUnsharded(blob)) {
        others += register(blob) ? 1 : 0;
      }
    }
    List<Long> segments = left.stream().filter(isSegment::test).limit(MAX_SEGMENTS).toList();

    ledgers.deleteAll(segments);
    if (segments.size() + others > 0) {
      LOG.info(
          "Took over {} of {} blobs from their ledgers", segments.size() + others, left.size());
    }
    if (left.isEmpty()) {
      LOG.info("No blob is a ledger any more");
    }
    return left.isEmpty();
  }

  private static boolean mayBeUnsharded(long id) {
    return !BlobFile.belongsToAnEpoch(id) || LedgerIds.folderOf(id) == 0;
  }

  /** One that cannot be read stays a ledger, and is reported and salvaged as such. */
  private boolean register(long id) throws IOException {
    Path file = Files.createTempFile("coref-blob", null);
    try {
      ledgers.fetch(id, file);
      registry.adopt(RegisteredBlob.of(id, file));
    } catch (BlobStore.IncompleteBlobException neverConfirmed) {
      LOG.info("Blob {} was never finished, and is deleted", id);
    } catch (IOException e) {
      if (unreadable.add(id)) {
        LOG.warn("Blob {} stays a ledger until it can be read: {}", id, e.toString());
      }
      return false;
    } finally {
      Files.deleteIfExists(file);
    }
    ledgers.deleteAll(List.of(id));
    return true;
  }
}
