package coref.store;

import coref.common.BadInputException;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.SegmentStacks;
import coref.store.snapshot.TableFamily;

/**
 * The free disk that a rebuild needs, since it writes its derived tables beside the old ones. Where
 * room is short it writes one copy of them, and the others are made once the old tables are gone.
 * Ingest leaves that much free or in {@linkplain Redundancy#spareCopies spare copies}, and an
 * upgrade does not begin without it. See journal/room-for-a-rebuild.md.
 */
public final class RebuildReserve {
  /** For each byte of the derived tables: their new files, and those that wait to be merged. */
  private static final double ROOM_PER_BYTE = 1.3;

  /**
   * A rebuild's least need as a share of all stored bytes, for a node that cannot read a manifest
   * yet.
   */
  private static final double DERIVED_SHARE = 0.25;

  private RebuildReserve() {}

  /**
   * What ingest leaves free on each of so many disks. A refit may borrow from it, so that it does
   * not stop the feeds.
   */
  public static long onEachDisk(Manifest snapshot, int copies, int disks) {
    SegmentStacks stacks = snapshot.stacks();
    long one = stacks.bytes(TableFamily.GENERATION_0);
    long other = stacks.bytes(TableFamily.GENERATION_1);

    // A salvage also writes the record of a damaged shard anew.
    long oneShard = stacks.bytes(TableFamily.RECORD) / stacks.shards();
    long reserve = forOneCopy(snapshot) + copies * (oneShard - Math.min(one, other));
    return Math.max(0, reserve) / Math.max(1, Math.min(stacks.shards(), disks));
  }

  /** The part of that which has to be free, since the rest holds spare copies. */
  public static long freeOnEachDisk(Manifest snapshot, Redundancy copies, int disks) {
    long reserve = onEachDisk(snapshot, copies.copiesOf(TableFamily.RECORD), disks);
    int used = Math.max(1, Math.min(snapshot.stacks().shards(), disks));
    return Math.max(0, reserve - inSpareCopies(snapshot, copies) / used);
  }

  /** What the spare copies take, on all disks together. */
  public static long inSpareCopies(Manifest snapshot, Redundancy copies) {
    return copies.spareCopies() * derivedBytes(snapshot);
  }

  /** What one copy of the new derived tables takes at most, on all disks together. */
  public static long forOneCopy(Manifest snapshot) {
    return (long) (ROOM_PER_BYTE * derivedBytes(snapshot));
  }

  private static long derivedBytes(Manifest snapshot) {
    SegmentStacks stacks = snapshot.stacks();
    long generation =
        Math.max(stacks.bytes(TableFamily.GENERATION_0), stacks.bytes(TableFamily.GENERATION_1));
    return generation + stacks.bytes(TableFamily.DIRECTORY);
  }

  /** Refuses to upgrade a node whose disk cannot hold its share of the new tables. */
  public static void requireForUpgradeOfNode(long storedBytes, long freeBytes) {
    require((long) (DERIVED_SHARE * storedBytes), freeBytes);
  }

  /**
   * The same for a service with one copy. That deletes the old tables if it has to, but those of
   * the first format hold a part of the record.
   */
  public static void requireForUpgradeOfOnlyCopy(Manifest snapshot, long freeBytes) {
    long deletable = 0;
    for (TableFamily family : TableFamily.values()) {
      if (family != TableFamily.RECORD
          && !snapshot.provenance().format().equals(FormatVersions.FIRST)) {
        deletable += snapshot.stacks().bytes(family);
      }
    }
    require(onEachDisk(snapshot, 1, 1) - deletable, freeBytes);
  }

  private static void require(long neededBytes, long freeBytes) {
    if (neededBytes > freeBytes) {
      long missingMib = ((neededBytes - freeBytes) >> 20) + 1;
      throw new BadInputException(
          ("The upgrade needs %d MiB more of free disk here. Nothing was changed, so the older"
                  + " version can go on. Free or enlarge the disk, and start this version again.")
              .formatted(missingMib));
    }
  }
}
