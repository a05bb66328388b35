package coref.distributor.rebuild;

import coref.dataflow.codec.Hashes;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What could be read of the lost ledgers when a salvage began. A copy that returns may itself lack
 * a part, so that its ledger stays lost, and yet hold more than the salvage has kept.
 */
public final class ReadableParts {
  /**
   * A disk may give other noise at each read, so one damaged copy is waited for only this often.
   */
  private static final int MAX_RESTARTS = 3;

  /** How often each damaged copy has made a salvage begin again. */
  public static final class RestartCounts {
    private final Map<DamagedCopy, Integer> counts = new HashMap<>();
  }

  private record DamagedCopy(long ledger, String name) {}

  /** A hash of each part. */
  private record PartHashes(Set<Long> sound, Map<DamagedCopy, Set<Long>> damaged) {}

  private final Storage storage;
  private final DataLoss loss;
  private final Cut published;
  private final Cut cut;
  private final PartHashes atFirst;

  /** Of the log, it looks at the entries between the two cuts. */
  public ReadableParts(Storage storage, DataLoss loss, Cut published, Cut cut) throws IOException {
    this.storage = storage;
    this.loss = loss;
    this.published = published;
    this.cut = cut;
    this.atFirst = read();
  }

  /** It differs if other parts could be read. */
  public long fingerprint() {
    return Stream.concat(Stream.of(atFirst.sound), atFirst.damaged.values().stream())
        .flatMap(Set::stream)
        .mapToLong(Long::longValue)
        .sorted()
        .reduce(0, Hashes::of);
  }

  /** Fails if anything can be read that could not be then. */
  public void requireNoMore(RestartCounts restarts) throws IOException {
    PartHashes now = read();
    boolean hasMore = !atFirst.sound.containsAll(now.sound);
    for (var copy : now.damaged.entrySet()) {
      if (!atFirst.damaged.getOrDefault(copy.getKey(), Set.of()).containsAll(copy.getValue())) {
        hasMore |= restarts.counts.merge(copy.getKey(), 1, Integer::sum) <= MAX_RESTARTS;
      }
    }
    if (hasMore) {
      throw new IOException("A part of a lost ledger has returned, so the salvage begins again");
    }
  }

  private PartHashes read() throws IOException {
    Map<DamagedCopy, Set<Long>> damaged = new HashMap<>();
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
                    damaged
                        .computeIfAbsent(new DamagedCopy(id, copy), it -> new HashSet<>())
                        .add(Hashes.of(offset, Hashes.of(bytes)));
                  }
                });
      }
    }
    return new PartHashes(parts, damaged);
  }
}
