package coref.store.snapshot;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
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
  private static final int VERSION = 5;

  /** The last without a form, a digest and sizes. Its reader has to know which form to expect. */
  private static final int UNLABELLED_VERSION = 4;

  /** The oldest that is read. Its head has no provenance. */
  private static final int FIRST_VERSION = 3;

  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** What is written for each shard. The order gives the codes. */
  private enum Form {
    WHOLE,
    OUTLINE,
    DELTA
  }

  /** All but the segments, which are too many for JSON. */
  private record Head(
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
    return pack(manifest, Form.OUTLINE, (out, shard) -> out.fixed64(manifest.stacks().name(shard)));
  }

  static byte[] delta(Manifest manifest, Manifest previous) {
    if (previous.epoch() != manifest.epoch() - 1
        || previous.stacks().shards() != manifest.stacks().shards()) {
      return whole(manifest);
    }
    return pack(
        manifest,
        Form.DELTA,
        (out, shard) -> {
          boolean inFull = (shard + manifest.epoch()) % Manifest.DELTA_CYCLE == 0;
          List<Segment> before = inFull ? List.of() : previous.segments().get(shard);
          StackDelta.between(before, manifest.segments().get(shard)).writeTo(out);
        });
  }

  private static byte[] pack(Manifest manifest, Form form, ObjIntConsumer<ByteWriter> ofShard) {
    Head head =
        new Head(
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
    Opened outline = open(bytes, Form.OUTLINE);
    if (outline.form != Form.OUTLINE) {
      throw new IOException("expected the outline of epoch " + outline.head.epoch);
    }
    long[] names = LongStream.generate(outline.in::fixed64).limit(outline.shards).toArray();
    return outline.with(new SegmentStacks(names, outline.familyBytes, segments));
  }

  /** The last of some consecutive manifests, each of which is whole or a delta. */
  static Manifest read(List<byte[]> chain) throws IOException {
    Opened last = null;
    List<List<Segment>> stacks = List.of();
    for (byte[] bytes : chain) {
      Opened next = open(bytes, Form.WHOLE);
      boolean follows =
          last != null && last.head.epoch + 1 == next.head.epoch && last.shards == next.shards;
      List<List<Segment>> nextStacks = new ArrayList<>();
      for (int shard = 0; shard < next.shards; shard++) {
        nextStacks.add(readStack(next, follows ? stacks.get(shard) : null));
      }
      last = next;
      stacks = nextStacks;
    }
    if (stacks.contains(null)) {
      throw new IOException(
          "the manifest of epoch %d is a delta, and needs the %d before it"
              .formatted(last.head.epoch, Manifest.DELTA_CYCLE - 1));
    }
    return last.with(new SegmentStacks(stacks));
  }

  /** Null stands for a stack that is not known yet. */
  private static List<Segment> readStack(Opened manifest, List<Segment> before) throws IOException {
    return switch (manifest.form) {
      case WHOLE -> Segment.read(manifest.in);
      case OUTLINE -> throw new IOException("an outline has no segments");
      case DELTA -> {
        StackDelta delta = StackDelta.read(manifest.in);
        if (before != null) {
          yield delta.applyTo(before);
        }
        yield delta.isSelfContained() ? delta.applyTo(List.of()) : null;
      }
    };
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
    JSON.treeToValue(json.path("provenance").path("format"), FormatVersions.class)
        .requireReadable();
    return JSON.treeToValue(json, Head.class);
  }
}
