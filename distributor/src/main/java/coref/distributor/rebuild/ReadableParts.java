package coref.distributor.rebuild;

import coref.model.codec.Hashes;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * What could be read of the lost ledgers when a salvage began. A copy that returns may itself lack
 * a part, so that its ledger stays lost, and yet hold more than the salvage has kept.
 */
public final class ReadableParts {
  private final Storage storage;
  private final DataLoss loss;
  private final Cut published;
  private final Cut cut;
  private final Set<Long> atFirst;

  /** Of the log, it looks at the entries between the two cuts. */
  public ReadableParts(Storage storage, DataLoss loss, Cut published, Cut cut) throws IOException {
    this.storage = storage;
    this.loss = loss;
    this.published = published;
    this.cut = cut;
    this.atFirst = read();
  }

  /** Fails if anything can be read that could not be then. */
  public void requireNoMore() throws IOException {
    if (!atFirst.containsAll(read())) {
      throw new IOException("A part of a lost ledger has returned, so the salvage begins again");
    }
  }

  /** A hash of each part. */
  private Set<Long> read() throws IOException {
    Set<Long> parts = new HashSet<>();
    for (DataLoss.LostLedger ledger : loss.irreplaceable()) {
      long id = ledger.id();
      if (ledger.kind() == DataLoss.Kind.LOG) {
        storage
            .log()
            .readSurvivors(
                id,
                published.of(id).entries(),
                cut.of(id).entries(),
                ledger.downNodes(),
                entry -> parts.add(Hashes.of(id, Hashes.of(entry.bytes()))));
      } else {
        storage
            .blobs()
            .readSurvivors(
                id,
                node -> true,
                new BlobStore.PartConsumer() {
                  @Override
                  public void accept(long offset, byte[] bytes) {
                    parts.add(Hashes.of(Hashes.of(id, offset), Hashes.of(bytes)));
                  }

                  /** It may have a sound block that the other copies lack. */
                  @Override
                  public void acceptDamaged(String copy, long offset, byte[] bytes) {
                    accept(offset, bytes);
                  }
                });
      }
    }
    return parts;
  }
}
