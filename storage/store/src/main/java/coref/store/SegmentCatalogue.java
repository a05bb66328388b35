package coref.store;

import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * How the distributor's collector talks to a store that keeps no list of its segments, and learns
 * from the manifests which it should have. A store that {@linkplain BlobStore#list lists} them
 * needs none of this.
 */
public interface SegmentCatalogue {
  SegmentCatalogue UNUSED = new SegmentCatalogue() {};

  /** Takes note of an epoch that is known to be published. It does not block. */
  default void onPublished(long epoch) {}

  /** Whether enough time has passed since the last {@link #update}. */
  default boolean isReadyForUpdate() {
    return false;
  }

  /**
   * Names all segments that are still needed. Any other that was written for the newest epoch or an
   * earlier one will be deleted.
   *
   * @param newest a published snapshot
   * @param segments those of the older snapshots that are retained. They may repeat
   * @param unknownThrough the newest epoch whose manifest could not be read, or -1. Nothing is
   *     deleted that it may name
   */
  default void update(Manifest newest, Stream<Segment> segments, long unknownThrough) {}

  /** Whether the last {@link #update} named a segment that was written for an earlier epoch. */
  default boolean namesSegmentBefore(long epoch) {
    return false;
  }

  /** The segments that were written for epochs which are not known to be published. */
  default List<BlobStore.ListedBlob> listUnpublished() throws IOException {
    return List.of();
  }

  /** Whether a node has asked, since the last call, to be rid of what failed attempts have left. */
  default boolean takeDiscardRequest() {
    return false;
  }
}
