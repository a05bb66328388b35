package coref.replication.replicas;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import coref.store.snapshot.TableFamily;

/**
 * How many copies the files of derived tables have. Those of the record always have three. See
 * journal/a-third-copy-in-the-reserve.md.
 *
 * @param kept 2 or 3. The first so many owners of a shard are the <em>keepers</em> of these files
 * @param written what a new file gets. It is fewer only during a rebuild that is short of room
 */
public record DerivedCopies(int kept, int written) {
  public static final DerivedCopies THREE = of(REPLICATION_FACTOR);
  public static final DerivedCopies TWO = of(2);

  public static DerivedCopies of(int copies) {
    return new DerivedCopies(copies, copies);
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
