package coref.store.snapshot;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.inference.dataflow.Sharding;
import coref.inference.schema.ResolutionState;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.store.log.Cut;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One snapshot: the cut that it covers and the segments that hold it.
 *
 * @param publishedAt milliseconds since 1970, for people to read. It decides nothing
 * @param refitRequests how many {@link EpochPointer#refitRequests} have been processed
 * @param report how the epoch went, for operators and benchmarks
 */
public record Manifest(
    long epoch,
    long publishedAt,
    Cut cut,
    ResolutionState resolution,
    long refitRequests,
    SegmentStacks stacks,
    EpochReport report,
    Provenance provenance) {

  private static final int VERSION = 4;

  /** The oldest that is read. Its head has no provenance. */
  private static final int FIRST_VERSION = 3;

  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** All but the segments, which are too many for JSON. */
  private record Header(
      long epoch,
      long publishedAt,
      Cut cut,
      ResolutionState resolution,
      long refitRequests,
      EpochReport report,
      Provenance provenance) {}

  /** A snapshot before which nobody has asked for a refit. */
  public Manifest(
      long epoch,
      long publishedAt,
      Cut cut,
      ResolutionState resolution,
      List<List<Segment>> segments,
      EpochReport report) {
    this(
        epoch,
        publishedAt,
        cut,
        resolution,
        0,
        new SegmentStacks(segments),
        report,
        Provenance.NEW);
  }

  /** Epoch 0. */
  public static Manifest empty(int shards, long now) {
    List<List<Segment>> none = Collections.nCopies(shards, List.of());
    return new Manifest(0, now, Cut.EMPTY, ResolutionState.EMPTY, none, EpochReport.NONE);
  }

  public Sharding sharding() {
    return new Sharding(stacks.shards());
  }

  /** Whether the service has never held anything, so that it can take a restore. */
  public boolean isEmpty() {
    return resolution.mentions() == 0 && provenance.restore() == null && erasures().applied() == 0;
  }

  public ErasureState erasures() {
    return provenance.erasures();
  }

  public Manifest with(Provenance other) {
    return new Manifest(epoch, publishedAt, cut, resolution, refitRequests, stacks, report, other);
  }

  public Manifest withSegments(List<List<Segment>> segments) {
    return new Manifest(
        epoch,
        publishedAt,
        cut,
        resolution,
        refitRequests,
        new SegmentStacks(segments),
        report,
        provenance);
  }

  /** Whether its derived tables are of another format, and so have to be rebuilt to be read. */
  public boolean needsUpgrade() {
    return resolution.mentions() > 0 && !provenance.format().equals(FormatVersions.CURRENT);
  }

  /** The epoch that this one replaces as the newest. Only a restore skips numbers. */
  public long previousEpoch() {
    return provenance.epochBefore(epoch);
  }

  /** Each shard's stack. It may wait for the storage: see {@link SegmentStacks}. */
  public List<List<Segment>> segments() {
    return stacks.segments();
  }

  /** The blobs of its segments and models. It may wait for the storage, as {@link #segments}. */
  public LongStream blobs() {
    return LongStream.concat(
        segments().stream().flatMap(List::stream).mapToLong(Segment::blob),
        resolution.modelAddresses().stream().mapToLong(Manifest::blobOfModel));
  }

  /** The blob in a model's address, which is {@code blob:version}. */
  public static long blobOfModel(String address) {
    return Long.parseLong(address.substring(0, address.indexOf(':')));
  }

  /** Compact, and with a checksum: see docs/storage-format.md. */
  public byte[] toBytes() {
    return pack(out -> segments().forEach(stack -> Segment.write(stack, out)));
  }

  /** The same with only the name of each stack. */
  public byte[] toOutline() {
    return pack(
        out -> IntStream.range(0, stacks.shards()).forEach(s -> out.fixed64(stacks.name(s))));
  }

  private byte[] pack(Consumer<ByteWriter> ofShards) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      Header head =
          new Header(epoch, publishedAt, cut, resolution, refitRequests, report, provenance);
      ByteWriter out = new ByteWriter().varint(VERSION).bytes(JSON.writeValueAsBytes(head));
      ofShards.accept(out.varint(stacks.shards()));
      gzip.write(out.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  public static Manifest fromBytes(byte[] bytes) throws IOException {
    return unpack(
        bytes,
        in ->
            new SegmentStacks(Stream.generate(() -> Segment.read(in)).limit(in.count()).toList()));
  }

  /** A manifest whose segments are fetched when they are first asked for. */
  public static Manifest fromOutline(byte[] bytes, SegmentStacks.SegmentFetcher segments)
      throws IOException {
    return unpack(
        bytes,
        in ->
            new SegmentStacks(
                LongStream.generate(in::fixed64).limit(in.count()).toArray(), segments));
  }

  private static Manifest unpack(byte[] bytes, Function<ByteReader, SegmentStacks> ofShards)
      throws IOException {
    ByteReader in;
    try (InputStream gzip = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      in = new ByteReader(gzip.readAllBytes());
    }
    long version = in.varint();
    if (version > VERSION) {
      throw new FormatVersions.FormatTooNewException(
          "of manifests " + version, Integer.toString(VERSION));
    }
    if (version < FIRST_VERSION) {
      throw new IOException(
          "the manifest has version "
              + version
              + ", which is too old to upgrade. Export with the build that wrote it, and restore that");
    }
    JsonNode json = JSON.readTree(in.bytes());
    FormatVersions format =
        version == FIRST_VERSION
            ? FormatVersions.FIRST
            : JSON.treeToValue(json.path("provenance").path("format"), FormatVersions.class);
    format.requireReadable();
    Header head = JSON.treeToValue(json, Header.class);
    Provenance provenance =
        version == FIRST_VERSION ? new Provenance(format, null) : head.provenance;
    return new Manifest(
        head.epoch,
        head.publishedAt,
        head.cut,
        head.resolution,
        head.refitRequests,
        ofShards.apply(in),
        head.report,
        provenance);
  }
}
