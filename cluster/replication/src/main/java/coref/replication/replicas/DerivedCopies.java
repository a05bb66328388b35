package coref.replication.replicas;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import java.util.stream.Stream;

/**
 * How many copies the files of derived tables have. Those of the record always have three. See
 * journal/two-copies-of-derived-tables.md.
 *
 * @param kept 2 or 3. The first so many owners of a shard are the <em>keepers</em> of these files
 * @param written what a new file gets. It is fewer only during a rebuild that is short of room
 */
public record DerivedCopies(int kept, int written) {
  public static final DerivedCopies THREE = of(REPLICATION_FACTOR);
  public static final DerivedCopies TWO = of(2);

  /** The third copy is given up when three of everything would take this share of the disks. */
  private static final double DENSE = 0.4;

  /** It is made again below this share. Merges alone must not lead from one to the other. */
  private static final double SPARSE = 0.28;

  /** With fewer mentions, a snapshot's size says little about a mention's. */
  private static final long MIN_SAMPLE_PER_SHARD = 1000;

  public static DerivedCopies of(int copies) {
    return new DerivedCopies(copies, copies);
  }

  /**
   * What follows these for a snapshot of so many bytes. It goes by the disks' sizes and not by
   * their free space, which changes with every epoch.
   */
  public DerivedCopies adaptedTo(long snapshotBytes, long bytesOfAllDisks) {
    double share = (double) REPLICATION_FACTOR * snapshotBytes / bytesOfAllDisks;
    return share > DENSE ? TWO : share < SPARSE ? THREE : of(kept);
  }

  /**
   * What one copy of the snapshot will take once the rest of a base has come. So a large load does
   * not send third copies that it would then delete.
   */
  public static long expectedBytesOf(Manifest snapshot) {
    long bytes = Stream.of(TableFamily.values()).mapToLong(snapshot.stacks()::bytes).sum();
    long mentions = snapshot.resolution().mentions();
    return mentions < MIN_SAMPLE_PER_SHARD * snapshot.sharding().shards()
        ? bytes
        : bytes + bytes / mentions * snapshot.resolution().mentionsAwaited();
  }

  public DerivedCopies writtenOnce() {
    return new DerivedCopies(kept, 1);
  }

  public int keptOf(TableFamily family) {
    return family == TableFamily.RECORD ? REPLICATION_FACTOR : kept;
  }

  public int writtenOf(TableFamily family) {
    return family == TableFamily.RECORD ? REPLICATION_FACTOR : written;
  }
}
