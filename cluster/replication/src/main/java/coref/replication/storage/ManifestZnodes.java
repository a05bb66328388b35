package coref.replication.storage;

import static coref.replication.storage.EpochPointerState.MANIFESTS;
import static coref.replication.storage.EpochPointerState.manifestZnode;
import static coref.replication.storage.EpochPointerState.outlineZnode;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.replication.manifests.ManifestPageReader;
import coref.replication.manifests.ManifestPageWriter;
import coref.replication.manifests.PageIndex;
import coref.store.BlobStore;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.SegmentStacks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/**
 * Where a retained manifest's bytes are, so that neither their size nor their number can overflow
 * ZooKeeper. An epoch has two znodes. One holds its outline, or the id of its <em>archive</em>: a
 * blob with the outline and the segments. The other holds one of these:
 *
 * <ul>
 *   <li>the digest of its stacks, which are in {@linkplain PageIndex pages};
 *   <li>the whole manifest, as for epoch 0 and for the epochs of earlier releases;
 *   <li>the name of such a manifest's <em>parts</em>, which are znodes too, or its archive's id.
 * </ul>
 *
 * <p>Nothing that the newest epochs need is archived. A manifest that is lost with three bookies
 * would take with it all that a salvage could have saved.
 */
final class ManifestZnodes {
  static final String PARTS = "/coref/manifest-parts";

  /** First bytes. That of a manifest or an outline is gzip's. */
  private static final byte IN_PARTS = 1;

  private static final byte ARCHIVED = 2;
  private static final byte IN_PAGES = 3;

  /** Fails if there is no such znode. */
  interface ZnodeReader {
    byte[] read(String znode) throws IOException;
  }

  private final ZnodeReader znodes;
  private final BlobStore blobs;
  private final ManifestPageReader pages;

  /** The sessions supplied are those that the reader has last used. */
  ManifestZnodes(ZnodeReader znodes, Callable<ZooKeeper> sessions, BlobStore blobs) {
    this.znodes = znodes;
    this.blobs = blobs;
    this.pages = new ManifestPageReader(sessions, blobs);
  }

  /** What the znode of a manifest holds whose stacks are in pages. */
  static byte[] valueOf(Manifest manifest) {
    return new ByteWriter().varint(IN_PAGES).fixed64(manifest.stacks().digest()).toBytes();
  }

  /** The znodes of its parts, in order. None if the value is the manifest itself. */
  private static List<String> partsOf(long epoch, byte[] value) {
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

  static long epochOfPart(String name) {
    return Long.parseLong(name.substring(0, name.indexOf('_')));
  }

  SegmentStacks.SegmentFetcher segmentsOf(long epoch) {
    return new SegmentStacks.SegmentFetcher() {
      @Override
      public SegmentStacks fetch() throws IOException {
        byte[] value = znodes.read(manifestZnode(epoch));
        return value[0] == IN_PAGES
            ? pages.stacks(epoch, afterKind(value).fixed64())
            : parseWhole(value);
      }

      @Override
      public List<Segment> fetch(int shard, long digest) throws IOException {
        return znodes.read(manifestZnode(epoch))[0] == IN_PAGES
            ? pages.stack(epoch, digest, shard)
            : SegmentStacks.SegmentFetcher.super.fetch(shard, digest);
      }

      /** A server asks for one shard after another. */
      private SoftReference<SegmentStacks> parsed = new SoftReference<>(null);

      private synchronized SegmentStacks parseWhole(byte[] value) throws IOException {
        SegmentStacks stacks = parsed.get();
        if (stacks == null) {
          stacks = Manifest.fromBytes(whole(epoch, value)).stacks();
          parsed = new SoftReference<>(stacks);
        }
        return stacks;
      }
    };
  }

  private byte[] whole(long epoch, byte[] value) throws IOException {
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
    ByteWriter archive = new ByteWriter().bytes(outline(epoch));
    byte[] value = znodes.read(manifestZnode(epoch));
    if (value[0] == IN_PAGES) {
      pages.appendPages(epoch, archive);
    } else {
      archive.bytes(whole(epoch, value));
    }
    return blobs.write(archive.toBytes(), next);
  }

  /** The changes that put in use the archive of the first epoch that has none. */
  static List<Op> useArchive(long epoch, long blob, ManifestPageWriter pages) throws IOException {
    byte[] value = new ByteWriter().varint(ARCHIVED).fixed64(blob).toBytes();
    List<Op> changes = new ArrayList<>(pages.useArchive(epoch, blob));
    if (changes.isEmpty()) {
      changes.add(Op.setData(manifestZnode(epoch), value, -1));
    }
    changes.add(Op.setData(outlineZnode(epoch), value, -1));
    changes.add(Op.setData(MANIFESTS, new ByteWriter().varint(epoch + 1).toBytes(), -1));
    return changes;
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
