package coref.distributor.disk;

import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The blobs that the retained snapshots name, each with the last epoch that names it. */
final class ReferencedBlobs {
  /**
   * The segment is null for any other blob. Its keys span all for which the file was named, since
   * after a split that says which shards share it. A large cluster has millions of these.
   */
  private static final class BlobReference {
    long lastEpoch;
    Segment segment;

    /** It is 0 for a blob that an export needs, and otherwise its size. */
    long spareBytes() {
      return segment == null || segment.family() == TableFamily.RECORD ? 0 : segment.bytes();
    }

    void widen(Segment entry) {
      if (segment == null) {
        segment = entry;
      } else if (entry.firstKey() < segment.firstKey() || entry.lastKey() > segment.lastKey()) {
        segment =
            segment.forKeys(
                Math.min(segment.firstKey(), entry.firstKey()),
                Math.max(segment.lastKey(), entry.lastKey()));
      }
    }
  }

  private final Long2ObjectMap<BlobReference> uses = new Long2ObjectOpenHashMap<>();

  void add(Manifest snapshot) {
    for (List<Segment> stack : snapshot.segments()) {
      for (Segment segment : stack) {
        use(segment.blob(), snapshot).widen(segment);
      }
    }
    for (String address : snapshot.resolution().modelAddresses()) {
      use(Manifest.blobOfModel(address), snapshot);
    }
    if (snapshot.provenance().salvage() != null) {
      use(snapshot.provenance().salvage().listBlob(), snapshot);
    }
  }

  private BlobReference use(long blob, Manifest snapshot) {
    BlobReference reference = uses.computeIfAbsent(blob, any -> new BlobReference());
    reference.lastEpoch = Math.max(reference.lastEpoch, snapshot.epoch());
    return reference;
  }

  Stream<Segment> segments() {
    return uses.values().stream().map(use -> use.segment).filter(Objects::nonNull);
  }

  boolean contains(long blob) {
    return uses.containsKey(blob);
  }

  /** Forgets the blobs that only snapshots before this epoch name. */
  void retireBefore(long epoch) {
    uses.values().removeIf(use -> use.lastEpoch < epoch);
  }

  /**
   * Strips snapshots before {@code epoch} down to their record, the oldest first, until what they
   * keep beyond it fits the allowance.
   */
  void stripBefore(long epoch, long allowance) {
    List<BlobReference> newestFirst =
        uses.values().stream()
            .filter(use -> use.lastEpoch < epoch)
            .sorted(Comparator.comparingLong(use -> -use.lastEpoch))
            .toList();
    long kept = 0;
    for (BlobReference first : newestFirst) {
      kept += first.spareBytes();
      if (kept > allowance) {
        uses.values().removeIf(use -> use.spareBytes() > 0 && use.lastEpoch <= first.lastEpoch);
        return;
      }
    }
  }
}
