package coref.replication.manifests;

import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.snapshot.ManifestPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * Says where the {@link ManifestPage}s of an epoch are. It is the data of a znode whose children
 * hold the pages, until those move to a blob. It outlasts the epoch's retention for as long as a
 * retained epoch builds on it.
 *
 * @param digest of the epoch's stacks
 * @param first the oldest epoch of its <em>chain</em>: those whose pages are needed to read it
 * @param offset the bytes of the pages and outlines of all earlier epochs
 * @param end the same with this epoch's
 * @param archive the blob that has the outline and then the pages, if the children do not
 * @param lengths of each page
 */
public record PageIndex(
    long epoch,
    long digest,
    long first,
    long offset,
    long end,
    OptionalLong archive,
    List<Integer> lengths) {
  public static final String ROOT = "/coref/pages";

  /** A page that is longer takes several znodes. */
  static final int PART_BYTES = 1 << 20;

  private static final int BATCH_SIZE = 256;

  /** Empty if that epoch has no pages: it is gone, or its manifest is stored whole. */
  static Optional<PageIndex> read(ZooKeeper session, long epoch) throws IOException {
    return read(session, List.of(epoch)).stream().findAny();
  }

  /** Of those of the epochs that have pages. */
  static List<PageIndex> read(ZooKeeper session, List<Long> epochs) throws IOException {
    List<Op> reads = epochs.stream().map(epoch -> Op.getData(znodeOf(epoch))).toList();
    List<PageIndex> found = new ArrayList<>();
    for (OpResult result : ZooKeeperClients.readAll(session, reads, BATCH_SIZE)) {
      if (result instanceof OpResult.GetDataResult znode) {
        found.add(fromBytes(znode.getData()));
      }
    }
    return found;
  }

  static String znodeOf(long epoch) {
    return ROOT + "/" + epoch;
  }

  /** The newest epoch up to this one that has the page in full. */
  long baseOf(ManifestPage page) {
    return Math.max(first, page.lastTurn(epoch));
  }

  List<ManifestPage> pages() {
    return IntStream.range(0, lengths.size()).mapToObj(ManifestPage::new).toList();
  }

  /** The znodes of a page, in order. */
  List<String> partsOf(ManifestPage page) {
    return IntStream.rangeClosed(0, (lengths.get(page.number()) - 1) / PART_BYTES)
        .mapToObj(part -> znodeOf(epoch) + "/" + page.number() + "_" + part)
        .filter(part -> archive.isEmpty())
        .toList();
  }

  /** The znodes of all pages. */
  List<String> parts() {
    return pages().stream().flatMap(page -> partsOf(page).stream()).toList();
  }

  PageIndex archivedIn(long blob) {
    return new PageIndex(epoch, digest, first, offset, end, OptionalLong.of(blob), lengths);
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(epoch).fixed64(digest).varint(first);
    out.varint(offset).varint(end).varint(archive.isPresent() ? 1 : 0);
    archive.ifPresent(out::fixed64);
    out.varint(lengths.size());
    lengths.forEach(out::varint);
    return out.toBytes();
  }

  private static PageIndex fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new PageIndex(
        in.varint(),
        in.fixed64(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint() == 1 ? OptionalLong.of(in.fixed64()) : OptionalLong.empty(),
        Stream.generate(in::count).limit(in.count()).toList());
  }
}
