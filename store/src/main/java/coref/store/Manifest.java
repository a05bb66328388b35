package coref.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.inference.rows.Resolution;
import coref.inference.stage.Sharding;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One snapshot: the cut that it covers and the segments that hold it.
 *
 * @param publishedAt milliseconds since 1970, for people to read. It decides nothing
 * @param refitRequests how many {@link EpochPointer#refitRequests} have been taken up
 * @param segments for each shard: family by family, and in each the oldest first
 * @param report how the epoch went, for operators and benchmarks
 */
public record Manifest(
    long epoch,
    long publishedAt,
    Cut cut,
    Resolution resolution,
    long refitRequests,
    List<List<Segment>> segments,
    EpochReport report)
    implements Serializable {

  private static final int VERSION = 3;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** All but the segments, which are too many for JSON. */
  private record Head(
      long epoch,
      long publishedAt,
      Cut cut,
      Resolution resolution,
      long refitRequests,
      EpochReport report) {}

  /** A snapshot before which nobody has asked for a refit. */
  public Manifest(
      long epoch,
      long publishedAt,
      Cut cut,
      Resolution resolution,
      List<List<Segment>> segments,
      EpochReport report) {
    this(epoch, publishedAt, cut, resolution, 0, segments, report);
  }

  /** Epoch 0. */
  public static Manifest empty(int shards, long now) {
    List<List<Segment>> none = Collections.nCopies(shards, List.of());
    return new Manifest(0, now, Cut.EMPTY, Resolution.EMPTY, none, EpochReport.NONE);
  }

  public Sharding sharding() {
    return new Sharding(segments.size());
  }

  /** The segments of a shard that an export reads. They outlast the others in an old snapshot. */
  public List<Segment> recordOf(int shard) {
    return segments.get(shard).stream().filter(one -> one.family() == Family.RECORD).toList();
  }

  /** Compact, and with a checksum: see docs/storage-format.md. */
  public byte[] toBytes() {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      Head head = new Head(epoch, publishedAt, cut, resolution, refitRequests, report);
      ByteWriter out = new ByteWriter().varint(VERSION).bytes(JSON.writeValueAsBytes(head));
      out.varint(segments.size());
      segments.forEach(stack -> Segment.write(stack, out));
      gzip.write(out.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  public static Manifest fromBytes(byte[] bytes) throws IOException {
    ByteReader in;
    try (InputStream gzip = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      in = new ByteReader(gzip.readAllBytes());
    }
    long version = in.varint();
    if (version != VERSION) {
      throw new IOException(
          "the manifest has version "
              + version
              + "; this build reads "
              + VERSION
              + ". Use the build that wrote it");
    }
    Head head = JSON.readValue(in.bytes(), Head.class);
    List<List<Segment>> segments = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      segments.add(Segment.read(in));
    }
    return new Manifest(
        head.epoch,
        head.publishedAt,
        head.cut,
        head.resolution,
        head.refitRequests,
        List.copyOf(segments),
        head.report);
  }
}
