package coref.replication.manifests;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Iterables;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.ManifestPage;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * Works out the transactions that store, archive and delete the pages of manifests. The leader
 * commits them. Its session must be up to date.
 */
public record ManifestPageWriter(ZooKeeper session) {
  /**
   * A chain ends once it has grown to about four whole manifests, as it does within a few large
   * epochs. That bounds what a reader fetches, and what has to stay in ZooKeeper.
   */
  private static final int MAX_CHAIN_BYTES_PER_SEGMENT = 64;

  /** Deletions in one transaction. */
  private static final int BATCH_SIZE = 1_000;

  /** An epoch's pages, before they are stored. */
  public record NewPages(PageIndex index, List<byte[]> pages) {
    /** None is much larger than a part, so none keeps the voters from the others for long. */
    public List<List<Op>> transactions() {
      List<List<Op>> transactions = new ArrayList<>();
      List<Op> open = new ArrayList<>();
      open.add(create(PageIndex.znodeOf(index.epoch()), index.toBytes()));
      int openBytes = 0;
      for (ManifestPage page : index.pages()) {
        ByteBuffer left = ByteBuffer.wrap(pages.get(page.number()));
        for (String znode : index.partsOf(page)) {
          byte[] part = new byte[Math.min(left.remaining(), PageIndex.PART_BYTES)];
          left.get(part);
          if (openBytes + part.length > PageIndex.PART_BYTES) {
            transactions.add(open);
            open = new ArrayList<>();
            openBytes = 0;
          }
          open.add(create(znode, part));
          openBytes += part.length;
        }
      }
      transactions.add(open);
      return transactions;
    }

    /** They pass only while ZooKeeper has all of the pages. */
    public List<Op> checks() {
      return index.parts().stream().map(part -> Op.check(part, -1)).toList();
    }

    private static Op create(String znode, byte[] bytes) {
      return Op.create(znode, bytes, OPEN_ACL_UNSAFE, PERSISTENT);
    }
  }

  /** The pages of the snapshot that is to follow the published one. */
  public NewPages encode(Manifest published, Manifest next, int outlineBytes) throws IOException {
    Optional<PageIndex> previous = PageIndex.read(session, published.epoch());
    List<ManifestPage> all = ManifestPage.all(next.stacks().shards());
    long first = next.epoch();
    if (previous.isPresent() && continuesChain(previous.get(), published, next)) {
      long oldestTurn = all.stream().mapToLong(it -> it.lastTurn(next.epoch())).min().orElseThrow();
      first = Math.max(previous.get().first(), oldestTurn);
    }
    List<byte[]> pages = new ArrayList<>();
    for (ManifestPage page : all) {
      boolean inFull = Math.max(first, page.lastTurn(next.epoch())) == next.epoch();
      List<List<Segment>> before =
          inFull ? ManifestPage.NO_STACKS : page.among(published.segments());
      pages.add(page.write(before, next.stacks()));
    }
    List<Integer> lengths = pages.stream().map(page -> page.length).toList();
    long offset = previous.map(PageIndex::end).orElse(0L);
    long end = offset + outlineBytes + lengths.stream().mapToLong(length -> length).sum();
    long digest = next.stacks().digest();
    return new NewPages(
        new PageIndex(next.epoch(), digest, first, offset, end, OptionalLong.empty(), lengths),
        pages);
  }

  /** A purge begins a chain, since it ends only once all older blobs are gone, archives too. */
  private boolean continuesChain(PageIndex previous, Manifest published, Manifest next)
      throws IOException {
    long segments = next.segments().stream().mapToLong(List::size).sum();
    return published.epoch() == next.epoch() - 1
        && published.stacks().shards() == next.stacks().shards()
        && published.stacks().digest() == previous.digest()
        && previous.first() >= next.erasures().purgedEpoch()
        && previous.end() - offsetOf(previous.first()) <= MAX_CHAIN_BYTES_PER_SEGMENT * segments;
  }

  /** See {@link PageIndex#offset}. The manifests that are stored whole come before all others. */
  public long offsetOf(long epoch) throws IOException {
    return PageIndex.read(session, epoch).map(PageIndex::offset).orElse(0L);
  }

  /** The oldest epoch that is needed to read this one. */
  public long firstOfChain(long epoch) throws IOException {
    return PageIndex.read(session, epoch).map(PageIndex::first).orElse(epoch);
  }

  /** The changes by which this blob takes the place of an epoch's pages, if it has any. */
  public List<Op> useArchive(long epoch, long blob) throws IOException {
    List<Op> changes = new ArrayList<>();
    for (PageIndex index : PageIndex.read(session, List.of(epoch))) {
      index.parts().forEach(part -> changes.add(Op.delete(part, -1)));
      changes.add(Op.setData(PageIndex.znodeOf(epoch), index.archivedIn(blob).toBytes(), -1));
    }
    return changes;
  }

  /** The archives of the epochs before this one whose pages have not been deleted. */
  public List<Long> archivesBefore(long oldest) throws IOException {
    return PageIndex.read(session, List.copyOf(stored().headSet(oldest))).stream()
        .flatMap(index -> index.archive().stream().boxed())
        .toList();
  }

  /** The epochs that have pages, and are in the chain of none of these retained ones. */
  public List<Long> unneeded(long oldest, long newest, Set<Long> held) throws IOException {
    NavigableSet<Long> epochs = stored();
    // No chain begins before that of an earlier epoch.
    epochs.subSet(firstOfChain(oldest), newest + 1).clear();
    for (long epoch : held) {
      epochs.subSet(firstOfChain(epoch), epoch + 1).clear();
    }
    return List.copyOf(epochs);
  }

  /** The transactions that delete the pages of these epochs. Each epoch goes in one. */
  public List<List<Op>> delete(List<Long> epochs) throws IOException {
    List<List<Op>> transactions = new ArrayList<>();
    for (PageIndex index : PageIndex.read(session, epochs)) {
      if (transactions.isEmpty() || Iterables.getLast(transactions).size() >= BATCH_SIZE) {
        transactions.add(new ArrayList<>());
      }
      List<Op> open = Iterables.getLast(transactions);
      index.parts().forEach(part -> open.add(Op.delete(part, -1)));
      open.add(Op.delete(PageIndex.znodeOf(index.epoch()), -1));
    }
    return transactions;
  }

  private NavigableSet<Long> stored() throws IOException {
    NavigableSet<Long> epochs = new TreeSet<>();
    if (ZooKeeperClients.readAll(session, List.of(Op.getChildren(PageIndex.ROOT)), 1).get(0)
        instanceof OpResult.GetChildrenResult folder) {
      folder.getChildren().forEach(name -> epochs.add(Long.valueOf(name)));
    }
    return epochs;
  }
}
