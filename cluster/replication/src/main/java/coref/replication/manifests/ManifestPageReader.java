package coref.replication.manifests;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.BlobStore;
import coref.store.snapshot.ManifestPage;
import coref.store.snapshot.Segment;
import coref.store.snapshot.SegmentStacks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/** Reads an epoch's stacks from the pages of its chain: see {@link PageIndex}. Thread-safe. */
public final class ManifestPageReader {
  /** So many parts fit one message of ZooKeeper's. */
  private static final int PARTS_AT_ONCE = 12;

  /** About 16 MB. A server asks for the shards of a page one after another. */
  private static final int CACHED_SEGMENTS = 250_000;

  private static final int CACHED_ARCHIVE_BYTES = 24 << 20;

  private record PageKey(long digest, ManifestPage page) {}

  private record EpochStacks(long epoch, SegmentStacks stacks) {}

  private final Callable<ZooKeeper> sessions;
  private final BlobStore blobs;

  private final Cache<PageKey, List<List<Segment>>> pages =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .softValues()
          .maximumWeight(CACHED_SEGMENTS)
          .<PageKey, List<List<Segment>>>weigher(
              (key, stacks) -> stacks.stream().mapToInt(stack -> 1 + stack.size()).sum())
          .build();

  private final Cache<Long, byte[]> archives =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .softValues()
          .maximumWeight(CACHED_ARCHIVE_BYTES)
          .<Long, byte[]>weigher((blob, bytes) -> bytes.length)
          .build();

  /** The epoch that was last read whole, or null. The next one takes only its own pages. */
  private volatile EpochStacks last;

  /** The session that is supplied must have seen the epoch that is asked for. */
  public ManifestPageReader(Callable<ZooKeeper> sessions, BlobStore blobs) {
    this.sessions = sessions;
    this.blobs = blobs;
  }

  /** It fails unless the epoch's stacks have this digest. */
  public List<Segment> stack(long epoch, long digest, int shard) throws IOException {
    ManifestPage page = ManifestPage.of(shard);
    return cached(pages, new PageKey(digest, page), () -> read(page, chainOf(epoch, digest)))
        .get(shard % ManifestPage.SHARDS);
  }

  /** The stacks of all shards. It is fastest for one epoch after another. */
  public SegmentStacks stacks(long epoch, long digest) throws IOException {
    List<PageIndex> chain = chainOf(epoch, digest);
    PageIndex own = Iterables.getLast(chain);
    EpochStacks known = last;
    boolean follows =
        known != null
            && known.epoch == epoch - 1
            && chain.size() > 1
            && known.stacks.digest() == chain.get(chain.size() - 2).digest();
    List<List<Segment>> stacks = new ArrayList<>();
    for (ManifestPage page : own.pages()) {
      stacks.addAll(
          follows
              ? ManifestPage.read(page.among(known.stacks.segments()), bytesOf(page, List.of(own)))
              : read(page, chain));
    }
    SegmentStacks all = new SegmentStacks(stacks);
    last = new EpochStacks(epoch, all);
    return all;
  }

  /** Appends an epoch's pages to an archive that has its outline. */
  public void appendPages(long epoch, ByteWriter archive) throws IOException {
    PageIndex index = PageIndex.read(session(), epoch).orElseThrow(() -> gone(epoch));
    for (ManifestPage page : index.pages()) {
      archive.bytes(bytesOf(page, List.of(index)).get(0));
    }
  }

  /** Oldest first. */
  private List<PageIndex> chainOf(long epoch, long digest) throws IOException {
    PageIndex own = PageIndex.read(session(), epoch).orElseThrow(() -> gone(epoch));
    SegmentStacks.requireDigest(digest, own.digest());
    return indexesOf(LongStream.rangeClosed(own.first(), epoch).boxed().toList());
  }

  private List<PageIndex> indexesOf(List<Long> epochs) throws IOException {
    List<PageIndex> indexes = PageIndex.read(session(), epochs);
    if (indexes.size() < epochs.size()) {
      throw gone(Iterables.getLast(epochs));
    }
    return indexes;
  }

  private List<List<Segment>> read(ManifestPage page, List<PageIndex> chain) throws IOException {
    long base = Iterables.getLast(chain).baseOf(page);
    List<PageIndex> needed = chain.stream().filter(index -> index.epoch() >= base).toList();
    return ManifestPage.read(ManifestPage.NO_STACKS, bytesOf(page, needed));
  }

  private List<byte[]> bytesOf(ManifestPage page, List<PageIndex> epochs) throws IOException {
    List<Op> reads =
        epochs.stream().flatMap(it -> it.partsOf(page).stream()).map(Op::getData).toList();
    List<OpResult> results = ZooKeeperClients.readAll(session(), reads, PARTS_AT_ONCE);
    if (!results.stream().allMatch(OpResult.GetDataResult.class::isInstance)) {
      // One of the epochs may have been archived since its index was read.
      List<PageIndex> now = indexesOf(epochs.stream().map(PageIndex::epoch).toList());
      if (now.equals(epochs)) {
        throw gone(Iterables.getLast(epochs).epoch());
      }
      return bytesOf(page, now);
    }
    Iterator<OpResult> parts = results.iterator();
    List<byte[]> bytes = new ArrayList<>();
    for (PageIndex index : epochs) {
      byte[][] own = new byte[index.partsOf(page).size()][];
      Arrays.setAll(own, part -> ((OpResult.GetDataResult) parts.next()).getData());
      bytes.add(own.length > 0 ? Bytes.concat(own) : archived(page, index.archive().getAsLong()));
    }
    return bytes;
  }

  private byte[] archived(ManifestPage page, long blob) throws IOException {
    ByteReader afterOutline =
        new ByteReader(cached(archives, blob, () -> blobs.read(blob))).skipBytes();
    for (int earlier = 0; earlier < page.number(); earlier++) {
      afterOutline.skipBytes();
    }
    return afterOutline.bytes();
  }

  private static <K, V> V cached(Cache<K, V> cache, K key, Callable<V> load) throws IOException {
    try {
      return cache.get(key, load);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause().getMessage(), e.getCause());
    }
  }

  private ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(sessions);
  }

  private static IOException gone(long epoch) {
    return new IOException("the manifest of epoch " + epoch + " is no longer stored");
  }
}
