package coref.distributor.disk;

import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The blobs that the retained snapshots name, each with the last epoch that names it. */
final class ReferencedBlobs {
  /**
   * {@code spareBytes} is 0 for a blob that an export needs, and otherwise its size. The segment is
   * null for any other blob. Its keys span all for which the file was named, since after a split
   * that says which shards share it.
   */
  private record BlobReference(long lastEpoch, long spareBytes, Segment segment) {
    BlobReference and(BlobReference other) {
      long last = Math.max(lastEpoch, other.lastEpoch);
      if (segment == null) {
        return new BlobReference(last, spareBytes, null);
      }
      long firstKey = Math.min(segment.firstKey(), other.segment.firstKey());
      long lastKey = Math.max(segment.lastKey(), other.segment.lastKey());
      return new BlobReference(last, spareBytes, segment.forKeys(firstKey, lastKey));
    }
  }

  private final Map<Long, BlobReference> uses = new HashMap<>();

  void add(Manifest snapshot) {
    for (List<Segment> stack : snapshot.segments()) {
      for (Segment segment : stack) {
        long spareBytes = segment.family() == TableFamily.RECORD ? 0 : segment.bytes();
        use(segment.blob(), new BlobReference(snapshot.epoch(), spareBytes, segment));
      }
    }
    for (String address : snapshot.resolution().modelAddresses()) {
      use(Manifest.blobOfModel(address), new BlobReference(snapshot.epoch(), 0, null));
    }
    if (snapshot.provenance().salvage() != null) {
      use(snapshot.provenance().salvage().listBlob(), new BlobReference(snapshot.epoch(), 0, null));
    }
  }

  private void use(long blob, BlobReference reference) {
    uses.merge(blob, reference, BlobReference::and);
  }

  Stream<Segment> segments() {
    return uses.values().stream().map(BlobReference::segment).filter(Objects::nonNull);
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
            .sorted(Comparator.comparingLong(BlobReference::lastEpoch).reversed())
            .toList();
    long kept = 0;
    for (BlobReference first : newestFirst) {
      kept += first.spareBytes;
      if (kept > allowance) {
        uses.values().removeIf(use -> use.spareBytes > 0 && use.lastEpoch <= first.lastEpoch);
        return;
      }
    }
  }
}
