package coref.store.snapshot;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The stacks of up to {@value #SHARDS} neighbouring shards, written as the changes since the epoch
 * before. In every {@value #CYCLE}th epoch a page is written in full, and the pages take turns at
 * that. So an epoch's pages take little more than its changes, and one shard's stack can be read
 * without the other pages.
 *
 * <pre>
 * page = gzip(digest shards(varint) delta*)
 * </pre>
 */
public record ManifestPage(int number) {
  public static final int SHARDS = 64;
  public static final int CYCLE = 64;

  /** What a page that is written in full has the changes to. */
  public static final List<List<Segment>> NO_STACKS = Collections.nCopies(SHARDS, List.of());

  public static ManifestPage of(int shard) {
    return new ManifestPage(shard / SHARDS);
  }

  public static List<ManifestPage> all(int shards) {
    return IntStream.rangeClosed(0, of(shards - 1).number).mapToObj(ManifestPage::new).toList();
  }

  /** The newest epoch up to this one in which it was this page's turn. It may be negative. */
  public long lastTurn(long epoch) {
    return epoch - (number + epoch) % CYCLE;
  }

  /** This page's share of the stacks of all shards. */
  public List<List<Segment>> among(List<List<Segment>> stacks) {
    return stacks.subList(number * SHARDS, Math.min(stacks.size(), (number + 1) * SHARDS));
  }

  /** The changes from these stacks of this page to those that it has in a snapshot. */
  public byte[] write(List<List<Segment>> before, SegmentStacks snapshot) throws IOException {
    List<List<Segment>> after = among(snapshot.segments());
    long[] hashes = new long[after.size()];
    Arrays.setAll(hashes, i -> snapshot.hash(number * SHARDS + i));
    ByteWriter out = new ByteWriter().fixed64(SegmentStacks.digestOf(hashes)).varint(after.size());
    for (int i = 0; i < after.size(); i++) {
      StackDelta.between(before.get(i), after.get(i)).writeTo(out);
    }
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(out.toBytes());
    }
    return packed.toByteArray();
  }

  /** Applies one page of each of some consecutive epochs, and checks the outcome. */
  public static List<List<Segment>> read(List<List<Segment>> before, List<byte[]> oldestFirst)
      throws IOException {
    List<List<Segment>> stacks = before;
    long digest = 0;
    for (byte[] page : oldestFirst) {
      try (InputStream gzip = new GZIPInputStream(new ByteArrayInputStream(page))) {
        ByteReader in = new ByteReader(gzip.readAllBytes());
        digest = in.fixed64();
        stacks =
            stacks.subList(0, in.count()).stream()
                .map(stack -> StackDelta.read(in).applyTo(stack))
                .toList();
      } catch (IndexOutOfBoundsException e) {
        throw new IOException("a page of a manifest does not follow the one before it", e);
      }
    }
    long[] hashes = stacks.stream().mapToLong(SegmentStacks::hashOf).toArray();
    SegmentStacks.requireDigest(digest, SegmentStacks.digestOf(hashes));
    return stacks;
  }
}
