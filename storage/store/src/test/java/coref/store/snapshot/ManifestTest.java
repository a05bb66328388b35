package coref.store.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ResolutionState;
import coref.store.log.Cut;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class ManifestTest {
  private static final Path OLD = Path.of("src/test/resources/manifests");

  private final Manifest whole = withChecksum(1);

  private static Manifest withChecksum(int checksum) {
    Segment segment = new Segment(TableFamily.RECORD, 7, 100, checksum, 0, Long.MAX_VALUE);
    List<List<Segment>> stacks = List.of(List.of(), List.of(segment));
    return of(1, stacks);
  }

  @Test
  void anOutlineNamesTheStacksAndFetchesTheSegmentsOnlyWhenAsked() throws IOException {
    AtomicInteger fetches = new AtomicInteger();
    Manifest outline =
        Manifest.fromOutline(
            whole.toOutline(),
            () -> {
              fetches.incrementAndGet();
              return Manifest.fromBytes(whole.toBytes()).stacks();
            });

    assertThat(outline).isEqualTo(whole);
    assertThat(outline.stacks().name(0)).isEqualTo(SegmentStacks.EMPTY);
    assertThat(outline.stacks().name(1)).isEqualTo(whole.stacks().name(1));
    assertThat(outline.stacks().bytes(TableFamily.RECORD)).isEqualTo(100);
    assertThat(outline.stacks().bytes(TableFamily.DIRECTORY)).isZero();
    assertThat(fetches).hasValue(0);

    assertThat(outline.segments()).isEqualTo(whole.segments());
    assertThat(outline.toBytes()).isEqualTo(whole.toBytes());
    assertThat(fetches).hasValue(1);
  }

  @Test
  void anOldSnapshotIsRefusedOnceANewerBuildHasWrittenItsManifest() throws IOException {
    Manifest old = whole.with(new Provenance(new FormatVersions(6, 7, 32, 0), null));
    ByteReader in;
    try (InputStream gzip = new GZIPInputStream(new ByteArrayInputStream(old.toBytes()))) {
      in = new ByteReader(gzip.readAllBytes());
    }
    long version = in.varint();
    assertThat(version).as("the builds that ignore the writer read up to 6").isGreaterThan(6);
    JsonNode head = new ObjectMapper().readTree(in.bytes());
    assertThat(head.at("/writer/model").asInt()).isEqualTo(FormatVersions.CURRENT.model());

    head.withObject("/writer").put("model", FormatVersions.CURRENT.model() + 1);
    ByteArrayOutputStream newer = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(newer)) {
      gzip.write(
          new ByteWriter()
              .varint(version)
              .bytes(new ObjectMapper().writeValueAsBytes(head))
              .toBytes());
    }

    assertThatThrownBy(() -> Manifest.fromBytes(newer.toByteArray()))
        .isInstanceOf(FormatVersions.FormatTooNewException.class);
  }

  @Test
  void everyFieldComesBack() throws IOException {
    List<String> owners = List.of("10.0.0.1:7700", "10.0.0.2:7700", "10.0.0.3:7700");
    List<String> substituted = List.of("10.0.0.1:7700", "10.0.0.2:7700", "spare.example:7700");
    List<Segment> stack = new ArrayList<>();
    for (List<String> replicas : List.of(owners, owners, substituted, List.<String>of(), owners)) {
      int salt = stack.size() - 1;
      stack.add(new Segment(TableFamily.DIRECTORY, 9 - salt, 100, -5, salt, 0, 7, replicas));
    }
    Provenance provenance =
        new Provenance(new FormatVersions(5, 4, 30, -1, 3, 4), null)
            .withKeyParts(7)
            .withPins(List.of(new EpochPin("backup", 3)));
    Manifest manifest = of(4, List.of(stack)).with(provenance);

    Manifest read = Manifest.fromBytes(manifest.toBytes());

    assertThat(read.segments()).containsExactly(stack);
    assertThat(read.provenance()).isEqualTo(provenance);
    assertThat(Manifest.fromOutline(manifest.toOutline(), manifest::stacks)).isEqualTo(manifest);
  }

  @Test
  void theKeyPartsStayWhenTheShardsAreDivided() throws IOException {
    Manifest divided = Manifest.empty(512, 0).withSegments(Collections.nCopies(1024, List.of()));

    assertThat(Manifest.fromBytes(divided.toBytes()).sharding()).isEqualTo(new Sharding(1024, 1));
    assertThat(Manifest.empty(1024, 0).sharding()).isEqualTo(new Sharding(1024, 2));
  }

  @Test
  void eachFamilyHasItsOwnVersion() {
    FormatVersions now = FormatVersions.CURRENT;
    int record = now.record();
    int tables = now.tables();

    assertThat(now.outdated()).isEmpty();
    assertThat(
            new FormatVersions(record, tables, now.model(), now.words(), 1, now.directory())
                .outdated())
        .containsExactly(TableFamily.GENERATION_0, TableFamily.GENERATION_1);
    assertThat(
            new FormatVersions(record, tables, now.model(), now.words(), now.generations(), 1)
                .outdated())
        .containsExactly(TableFamily.DIRECTORY);
  }

  @Test
  void anOutlineDoesNotGrowWithTheShards() {
    Random random = new Random(1);
    Manifest large = of(1, Stream.generate(() -> List.of(segment(random))).limit(4000).toList());
    assertThat(large.toOutline()).hasSizeLessThan(whole.toOutline().length + 100);
  }

  @Test
  void aPageInFullAndTheChangesSinceGiveItsStacks() throws IOException {
    Random random = new Random(1);
    ManifestPage page = ManifestPage.of(69);
    List<Segment> first = Stream.generate(() -> segment(random)).limit(40).toList();
    SegmentStacks stacks = new SegmentStacks(Collections.nCopies(70, first));
    List<byte[]> chain = new ArrayList<>(List.of(page.write(ManifestPage.NO_STACKS, stacks)));
    while (chain.size() < ManifestPage.CYCLE) {
      List<List<Segment>> before = stacks.segments();
      stacks = new SegmentStacks(before.stream().map(it -> changed(it, random)).toList());
      chain.add(page.write(page.among(before), stacks));

      assertThat(ManifestPage.read(ManifestPage.NO_STACKS, chain))
          .isEqualTo(stacks.segments().subList(64, 70));
    }
    assertThat(chain.get(chain.size() - 1))
        .hasSizeLessThan(page.write(ManifestPage.NO_STACKS, stacks).length / 4);
    for (int missing : List.of(0, 30, 62)) {
      List<byte[]> broken = new ArrayList<>(chain);
      broken.remove(missing);
      assertThatThrownBy(() -> ManifestPage.read(ManifestPage.NO_STACKS, broken))
          .isInstanceOf(IOException.class);
    }
  }

  /** Those of the release before, whose cluster has them in ZooKeeper when it is upgraded. */
  @Test
  void aManifestAndAnOutlineOfVersion4StillAgree() throws IOException {
    Manifest old = Manifest.fromBytes(Files.readAllBytes(OLD.resolve("version-4.manifest")));
    Manifest outline =
        Manifest.fromOutline(Files.readAllBytes(OLD.resolve("version-4.outline")), old::stacks);

    assertThat(outline.segments()).isEqualTo(whole.segments());
    assertThat(outline.sharding()).isEqualTo(new Sharding(2, 1));
    assertThat(outline.provenance().format().directory()).isEqualTo(5);
  }

  private static Manifest of(long epoch, List<List<Segment>> stacks) {
    return new Manifest(epoch, 0, Cut.EMPTY, ResolutionState.EMPTY, stacks, EpochReport.NONE);
  }

  private static Segment segment(Random random) {
    return new Segment(
        TableFamily.RECORD, random.nextInt(1 << 30), 700, random.nextInt(), 0, Long.MAX_VALUE);
  }

  /** One entry is added, and one is removed, moved or clipped. */
  private static List<Segment> changed(List<Segment> stack, Random random) {
    List<Segment> next = new ArrayList<>(stack);
    Segment taken = next.remove(random.nextInt(next.size()));
    switch (random.nextInt(4)) {
      case 0 -> next.add(taken);
      case 1 -> next.addAll(0, taken.without(1L << 60, 1L << 61));
      default -> {}
    }
    next.add(random.nextInt(next.size()), segment(random));
    return next;
  }

  @Test
  void anOutlineRefusesOtherSegments() throws IOException {
    Manifest outline = Manifest.fromOutline(whole.toOutline(), withChecksum(2)::stacks);

    assertThatThrownBy(outline::segments).hasMessageContaining("not those that the manifest names");
  }
}
