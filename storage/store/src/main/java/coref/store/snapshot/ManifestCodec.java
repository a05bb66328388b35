package coref.store.snapshot;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ResolutionState;
import coref.store.log.Cut;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The bytes of a {@link Manifest}: a gzip stream of
 *
 * <pre>
 * version head shards form digest family-sizes shard*
 * </pre>
 *
 * docs/storage-format.md has the details.
 */
final class ManifestCodec {
  private static final int VERSION = 7;

  /** The last without a form, a digest and sizes. Its reader has to know which form to expect. */
  private static final int UNLABELLED_VERSION = 4;

  /** The oldest that is read. Its head has no provenance. */
  private static final int FIRST_VERSION = 3;

  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** What is written for each shard. The order gives the codes. */
  private enum Form {
    WHOLE,
    /** The outline before version 6, with the hash of each stack. */
    HASHES,
    OUTLINE
  }

  /**
   * All but the segments, which are too many for JSON.
   *
   * @param writer the format of the build that wrote these bytes, or null if that is the
   *     snapshot's. During an upgrade it is newer than the snapshot's, and keeps older builds from
   *     misreading the log and the backups' state
   */
  private record Head(
      @JsonInclude(JsonInclude.Include.NON_NULL) FormatVersions writer,
      long epoch,
      long publishedAt,
      Cut cut,
      ResolutionState resolution,
      long refitRequests,
      EpochReport report,
      Provenance provenance) {}

  /** A manifest that has been read up to its first shard. */
  private record Opened(
      Head head, int shards, Form form, OptionalLong digest, long[] familyBytes, ByteReader in) {
    Manifest with(SegmentStacks stacks) throws IOException {
      if (digest.isPresent() && digest.getAsLong() != stacks.digest()) {
        throw new IOException("the stacks are not those of the manifest of epoch " + head.epoch);
      }
      return new Manifest(
          head.epoch,
          head.publishedAt,
          head.cut,
          head.resolution,
          head.refitRequests,
          stacks,
          head.report,
          head.provenance);
    }
  }

  private ManifestCodec() {}

  static byte[] whole(Manifest manifest) {
    return pack(
        manifest, Form.WHOLE, (out, shard) -> Segment.write(manifest.segments().get(shard), out));
  }

  static byte[] outline(Manifest manifest) {
    return pack(
        manifest,
        Form.OUTLINE,
        (out, shard) -> out.varint(manifest.stacks().name(shard) == SegmentStacks.EMPTY ? 0 : 1));
  }

  private static byte[] pack(Manifest manifest, Form form, ObjIntConsumer<ByteWriter> ofShard) {
    Head head =
        new Head(
            FormatVersions.CURRENT.equals(manifest.provenance().format())
                ? null
                : FormatVersions.CURRENT,
            manifest.epoch(),
            manifest.publishedAt(),
            manifest.cut(),
            manifest.resolution(),
            manifest.refitRequests(),
            manifest.report(),
            manifest.provenance());
    SegmentStacks stacks = manifest.stacks();
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      ByteWriter out = new ByteWriter().varint(VERSION).bytes(JSON.writeValueAsBytes(head));
      out.varint(stacks.shards()).varint(form.ordinal()).fixed64(stacks.digest());
      out.varint(TableFamily.values().length);
      for (TableFamily family : TableFamily.values()) {
        out.varint(stacks.bytes(family));
      }
      for (int shard = 0; shard < stacks.shards(); shard++) {
        ofShard.accept(out, shard);
      }
      gzip.write(out.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  static Manifest readOutline(byte[] bytes, SegmentStacks.SegmentFetcher segments)
      throws IOException {
    Opened outline = open(bytes, Form.HASHES);
    if (outline.form == Form.WHOLE) {
      throw new IOException("expected the outline of epoch " + outline.head.epoch);
    }
    long[] byShard =
        LongStream.generate(outline.form == Form.HASHES ? outline.in::fixed64 : outline.in::varint)
            .limit(outline.shards)
            .toArray();
    BitSet empty = new BitSet();
    for (int shard = 0; shard < outline.shards; shard++) {
      empty.set(shard, byShard[shard] == 0);
    }
    long digest = outline.digest.orElseGet(() -> SegmentStacks.digestOf(byShard));
    return outline.with(
        new SegmentStacks(
            new SegmentStacks.Outline(outline.shards, digest, empty, outline.familyBytes),
            segments));
  }

  static Manifest readWhole(byte[] bytes) throws IOException {
    Opened whole = open(bytes, Form.WHOLE);
    if (whole.form != Form.WHOLE) {
      throw new IOException("an outline has no segments");
    }
    return whole.with(
        new SegmentStacks(
            Stream.generate(() -> Segment.read(whole.in)).limit(whole.shards).toList()));
  }

  private static Opened open(byte[] bytes, Form ifUnlabelled) throws IOException {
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
    Head head = readHead(in.bytes(), version);
    int shards = in.count();
    if (version <= UNLABELLED_VERSION) {
      return new Opened(head, shards, ifUnlabelled, OptionalLong.empty(), new long[0], in);
    }
    Form form = Form.values()[in.count()];
    long digest = in.fixed64();
    long[] familyBytes = LongStream.generate(in::varint).limit(in.count()).toArray();
    return new Opened(head, shards, form, OptionalLong.of(digest), familyBytes, in);
  }

  /** The format is checked first, since the other fields of a newer head may not be readable. */
  private static Head readHead(byte[] bytes, long version) throws IOException {
    ObjectNode json = (ObjectNode) JSON.readTree(bytes);
    if (version == FIRST_VERSION) {
      json.putObject("provenance").set("format", JSON.valueToTree(FormatVersions.FIRST));
    }
    if (json.has("writer")) {
      JSON.treeToValue(json.path("writer"), FormatVersions.class).requireReadable();
    }
    JSON.treeToValue(json.path("provenance").path("format"), FormatVersions.class)
        .requireReadable();
    return JSON.treeToValue(json, Head.class);
  }
}
