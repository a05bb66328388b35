package coref.cluster.storage;

import static coref.cluster.storage.EpochPointerState.MANIFESTS;
import static coref.cluster.storage.EpochPointerState.manifestZnode;
import static coref.cluster.storage.EpochPointerState.outlineZnode;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import coref.store.BlobStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.apache.zookeeper.Op;

/**
 * Where a retained manifest's bytes are, so that neither their size nor their number can overflow
 * ZooKeeper. The two znodes of an epoch hold one of these:
 *
 * <ul>
 *   <li>the manifest and its outline;
 *   <li>the name of the manifest's <em>parts</em>, which are znodes too, and its outline;
 *   <li>the id of an <em>archive</em>: a blob with both.
 * </ul>
 *
 * <p>The newest epochs are never archived. A manifest that is lost with three bookies would take
 * with it all that a salvage could have saved.
 */
final class ManifestZnodes {
  static final String PARTS = "/coref/manifest-parts";

  /** No transaction is larger, so none keeps the voters from the others for long. */
  static final int PART_BYTES = 1 << 20;

  /** What the manifests that are not archived may take of a voter's heap. */
  private static final long BUDGET_BYTES = 16 << 20;

  /** Readers go on reading the one before while the newest is staged. */
  private static final int MIN_UNARCHIVED = 2;

  /** First bytes. That of a manifest or an outline is gzip's. */
  private static final byte IN_PARTS = 1;

  private static final byte ARCHIVED = 2;

  /** Fails if there is no such znode. */
  interface ZnodeReader {
    byte[] read(String znode) throws IOException;
  }

  private final ZnodeReader znodes;
  private final BlobStore blobs;

  ManifestZnodes(ZnodeReader znodes, BlobStore blobs) {
    this.znodes = znodes;
    this.blobs = blobs;
  }

  /** What the manifest's znode holds at first. */
  static byte[] valueOf(byte[] manifest) {
    return manifest.length <= PART_BYTES
        ? manifest
        : new ByteWriter()
            .varint(IN_PARTS)
            .fixed64(Hashes.of(manifest))
            .varint((manifest.length + PART_BYTES - 1) / PART_BYTES)
            .toBytes();
  }

  /** The znodes of its parts, in order. None if the value is the manifest itself. */
  static List<String> partsOf(long epoch, byte[] value) {
    List<String> parts = new ArrayList<>();
    if (value[0] == IN_PARTS) {
      ByteReader in = afterKind(value);
      long hash = in.fixed64();
      for (long count = in.varint(); parts.size() < count; ) {
        parts.add("%s/%d_%x_%d".formatted(PARTS, epoch, hash, parts.size()));
      }
    }
    return parts;
  }

  static byte[] part(byte[] manifest, int index) {
    int from = index * PART_BYTES;
    return Arrays.copyOfRange(manifest, from, Math.min(manifest.length, from + PART_BYTES));
  }

  static long epochOfPart(String name) {
    return Long.parseLong(name.substring(0, name.indexOf('_')));
  }

  /** How many epochs of this size stay in ZooKeeper. */
  static long unarchivedEpochs(long bytesOfEach) {
    return Math.max(MIN_UNARCHIVED, BUDGET_BYTES / bytesOfEach);
  }

  byte[] manifest(long epoch) throws IOException {
    byte[] value = znodes.read(manifestZnode(epoch));
    if (value[0] == IN_PARTS) {
      try {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        for (String part : partsOf(epoch, value)) {
          whole.write(znodes.read(part));
        }
        return whole.toByteArray();
      } catch (IOException e) {
        value = znodes.read(manifestZnode(epoch));
        if (value[0] != ARCHIVED) {
          throw e;
        }
      }
    }
    if (value[0] != ARCHIVED) {
      return value;
    }
    ByteReader archive = new ByteReader(blobs.read(blobOf(value)));
    var unusedOutline = archive.bytes();
    return archive.bytes();
  }

  byte[] outline(long epoch) throws IOException {
    byte[] value = znodes.read(outlineZnode(epoch));
    return value[0] == ARCHIVED ? new ByteReader(blobs.read(blobOf(value))).bytes() : value;
  }

  /** The epochs from the oldest up to this one, exclusive, are archived. */
  long firstUnarchived() throws IOException {
    byte[] value = znodes.read(MANIFESTS);
    return value.length == 0 ? 0 : new ByteReader(value).varint();
  }

  /**
   * Stores the archive of an epoch, and returns its blob.
   *
   * @param next the epoch that is published with its use. Until then the collector spares it
   */
  long storeArchive(long epoch, long next) throws IOException {
    return blobs.write(
        new ByteWriter().bytes(outline(epoch)).bytes(manifest(epoch)).toBytes(), next);
  }

  /** The changes that put in use the archive of the first epoch that has none. */
  static List<Op> useArchive(long epoch, long blob) {
    byte[] value = new ByteWriter().varint(ARCHIVED).fixed64(blob).toBytes();
    return List.of(
        Op.setData(manifestZnode(epoch), value, -1),
        Op.setData(outlineZnode(epoch), value, -1),
        Op.setData(MANIFESTS, new ByteWriter().varint(epoch + 1).toBytes(), -1));
  }

  /** The blob of an epoch that is archived. */
  long archiveOf(long epoch) throws IOException {
    return blobOf(znodes.read(outlineZnode(epoch)));
  }

  /** The same for a held epoch, which may have left the retention before its turn came. */
  OptionalLong archiveIfAny(long epoch) throws IOException {
    byte[] value = znodes.read(outlineZnode(epoch));
    return value[0] == ARCHIVED ? OptionalLong.of(blobOf(value)) : OptionalLong.empty();
  }

  private static long blobOf(byte[] value) {
    return afterKind(value).fixed64();
  }

  private static ByteReader afterKind(byte[] value) {
    return new ByteReader(Arrays.copyOfRange(value, 1, value.length));
  }
}
