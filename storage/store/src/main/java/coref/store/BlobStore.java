package coref.store;

import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Durable, immutable files that any node can fetch: segments and models. */
public interface BlobStore extends Redundancy {
  /** A blob, and the epoch that it was written for. */
  record ListedBlob(long id, long epoch) {
    /** Whether it was uploaded for a restore or a base, and so belongs to no epoch. */
    public boolean isStaged() {
      return epoch >= STAGED || epoch == STAGED_CLAIM || epoch == STAGED_SURVEY;
    }
  }

  /** The blob is still being written, or its writer died. It was never confirmed to anybody. */
  final class IncompleteBlobException extends IOException {
    private static final long serialVersionUID = 1L;

    public IncompleteBlobException(long id) {
      super("Blob %d is not complete".formatted(id));
    }
  }

  /** A blob that is needed cannot be had intact. That is never the fault of a mention. */
  final class UnreadableBlobException extends IOException {
    private static final long serialVersionUID = 1L;

    public UnreadableBlobException(long id, IOException cause) {
      super("blob %d cannot be read: %s".formatted(id, cause.getMessage()), cause);
    }
  }

  /** In place of an epoch, for the lines of an upload. A ledger's id has room for 28 bits of it. */
  long STAGED = (1 << 28) - 2;

  /** The same for the small blobs that describe an upload. */
  long STAGED_NOTE = STAGED + 1;

  /** The same for archives of the audit trail, which are never collected. */
  long AUDIT = STAGED - 1;

  /** The same for a blob that says, by being there, that a restore is about to be published. */
  long STAGED_CLAIM = AUDIT - 1;

  /** The same for the survey of one part of a base. It is the lowest of these numbers. */
  long STAGED_SURVEY = STAGED_CLAIM - 1;

  /**
   * Stores a copy of the file and returns its id, once it is as durable as an acknowledged mention.
   * The caller may move or delete the file afterwards, and never changes it.
   *
   * @param epoch the epoch being built. Until that epoch is published, only its distributor can
   *     know the blob for garbage
   */
  long put(Path file, long epoch) throws IOException;

  /** A segment's blob, and its {@link Segment#replicas}. */
  record StoredSegment(long blob, List<String> substitutes) {}

  /**
   * The same for a segment that a manifest is going to name. A store that has a {@link #catalogue}
   * knows of it in no other way, so it is read with its {@link Segment}.
   *
   * @param checksum the CRC-32C of the file
   */
  default StoredSegment putSegment(
      Path file, int checksum, long epoch, int shard, TableFamily family, long firstKey)
      throws IOException {
    return new StoredSegment(put(file, epoch), List.of());
  }

  /** Where the leading distributor says which segments are needed. */
  default SegmentCatalogue catalogue() {
    return SegmentCatalogue.UNUSED;
  }

  /** Stores a blob that fits in memory. */
  default long write(byte[] bytes, long epoch) throws IOException {
    Path file = Files.createTempFile("coref-blob", null);
    try {
      return put(Files.write(file, bytes), epoch);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** On how many disks a blob is stored. */
  default int replicationFactor() {
    return 1;
  }

  /** Whether ingest leaves the {@link RebuildReserve} free. */
  default boolean keepsRebuildReserve() {
    return true;
  }

  @Override
  default int copiesOf(TableFamily family) {
    return replicationFactor();
  }

  /**
   * For a rebuild that is short of room: until the result is closed, derived segments are stored on
   * one disk only, and the old ones lose their {@linkplain #spareCopies spare copies}. The other
   * copies are made once the epoch is published. Only the leading distributor may call it.
   */
  default Closeable writeDerivedOnce(long epoch) {
    return () -> {};
  }

  /**
   * Where this node keeps its share of the blobs, as files named by their ids, if they can be read
   * in place. Any of them may be missing, incomplete or damaged, and none may be changed.
   */
  default Optional<Path> folderOnThisNode() {
    return Optional.empty();
  }

  /** Says whether a file has the bytes that a blob should have. */
  interface FileCheck {
    boolean isIntact(Path file) throws IOException;
  }

  /**
   * Reports that this node's file of the blob was bad, so that it is repaired, or listed as lost.
   *
   * @param check since a sound file may have taken its place by now
   */
  default void reportCorrupt(long id, FileCheck check) {}

  /** Writes the blob to a new file. */
  void fetch(long id, Path file) throws IOException;

  default void fetch(Segment segment, Path file) throws IOException {
    fetch(segment.blob(), file);
  }

  /** Takes a part of a blob. */
  interface PartConsumer {
    void accept(long offset, byte[] bytes) throws IOException;

    /**
     * Takes what one copy has of a part that may be damaged in all, and from then on each part that
     * is damaged in that copy. Any of the bytes may be wrong, so only a consumer that has checks of
     * its own may use them.
     *
     * @param copy the same name for all parts of one copy
     */
    default void acceptDamaged(String copy, long offset, byte[] bytes) throws IOException {}
  }

  /**
   * Reads what is left of a blob, in order. On one disk that may be damaged too.
   *
   * @param isGone tells the nodes that are given up. It fails if another may have a missing part
   */
  default void readSurvivors(long id, Predicate<String> isGone, PartConsumer parts)
      throws IOException {
    parts.accept(0, read(id));
  }

  default void readSurvivors(Segment segment, Predicate<String> isGone, PartConsumer parts)
      throws IOException {
    readSurvivors(segment.blob(), isGone, parts);
  }

  /** False if any of these segments has been deleted, or is known to have no intact copy. */
  default boolean hasAll(List<List<Segment>> stacks) throws IOException {
    return stacks.stream()
        .flatMap(List::stream)
        .mapToLong(Segment::blob)
        .allMatch(isAmong(list().stream()));
  }

  /** The same for a blob that is no segment. */
  default boolean has(long id) throws IOException {
    return list().stream().anyMatch(it -> it.id() == id);
  }

  /** The whole of a blob that fits in memory. */
  default byte[] read(long id) throws IOException {
    Path folder = Files.createTempDirectory("coref-blob");
    Path file = folder.resolve("blob");
    try {
      fetch(id, file);
      return Files.readAllBytes(file);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(folder);
    }
  }

  /**
   * All but the segments of a {@link #catalogue}. A large cluster has a million. Do not copy them
   * into a collection of objects.
   */
  List<ListedBlob> list() throws IOException;

  /**
   * Those of one kind other than {@link #STAGED}, cheaply. It has each one that was stored before
   * the call.
   */
  default List<ListedBlob> listStaged(long kind) throws IOException {
    return list().stream().filter(blob -> blob.epoch() == kind).toList();
  }

  /** Tells whether an id is one of these, in eight bytes for each. */
  static LongPredicate isAmong(Stream<ListedBlob> listed) {
    long[] ids = listed.mapToLong(ListedBlob::id).sorted().toArray();
    return id -> Arrays.binarySearch(ids, id) >= 0;
  }

  /** Does nothing if the blob is gone already. */
  void delete(long id) throws IOException;

  /** The same for many. An epoch of a large cluster replaces thousands. */
  default void deleteAll(List<Long> ids) throws IOException {
    for (long id : ids) {
      delete(id);
    }
  }
}
