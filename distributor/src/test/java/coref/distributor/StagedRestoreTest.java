package coref.distributor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.distributor.rebuild.Rebuilder;
import coref.inference.context.Settings;
import coref.model.mentions.Mention;
import coref.store.Blobs;
import coref.store.export.Claim;
import coref.store.log.Batch;
import coref.store.log.Cut;
import coref.store.restore.Chunk;
import coref.store.restore.Staging;
import coref.store.restore.Submission;
import coref.store.snapshot.Damage;
import coref.store.snapshot.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An export has been uploaded in full, and then a mention was acknowledged. If that were published
 * without the export, the service would no longer be empty, and the restore would be dropped.
 */
final class StagedRestoreTest {
  private static final String ENTITY = "e123456780";

  @TempDir Path folder;
  private LocalSite local;
  private EpochBuilder builder;
  private Manifest empty;

  @BeforeEach
  void stage() throws IOException {
    local = new LocalSite(folder, 2);
    builder =
        new EpochBuilder(
            local.site,
            local.workers,
            Settings.STANDARD,
            models -> EpochBuilder.inference(models, Settings.STANDARD));
    empty = local.storage.pointer().latest();
    List<Chunk> chunks =
        List.of(
            upload("mentions", "{\"id\":\"old\",\"type\":\"person\",\"name\":\"Ada King\"}"),
            upload("assignments", "old\t" + ENTITY));
    new Staging(local.storage.blobs())
        .submit(new Submission(new Claim(9, 1, 1, 0, null), 0, 1, 0, chunks));
    Mention late = new Mention("late", null, Mention.Type.PERSON, "Alan Turing", Map.of(), null);
    local.storage.log().appender().append(Batch.of(List.of(late)).get(0)).join();
  }

  @AfterEach
  void close() {
    local.close();
  }

  private Chunk upload(String kind, String line) throws IOException {
    return new Staging(local.storage.blobs())
        .upload(kind, new ByteArrayInputStream(line.getBytes(UTF_8)));
  }

  @Test
  void aNoteThatCannotBeReadJustNowHoldsTheEpochBack() throws IOException {
    Path note;
    try (Stream<Path> files = Files.walk(folder)) {
      note =
          files.filter(it -> it.toString().endsWith(Blobs.STAGED_NOTE + ".blob")).findAny().get();
    }
    Rebuilder rebuilder = builder.rebuilder();

    Path away = Files.move(note, folder.resolve("away"));
    assertThatThrownBy(() -> rebuilder.jobFor(empty, true)).hasMessageContaining("--abort");
    Files.move(away, note);
    assertThat(rebuilder.jobFor(empty, true)).isPresent();
  }

  @Test
  void aNoteThatACrashCutShortIsPassedOver() throws IOException {
    local.storage.blobs().write("{\"submi".getBytes(UTF_8), Blobs.STAGED_NOTE);

    assertThat(builder.rebuilder().jobFor(empty, true)).isPresent();
  }

  @Test
  void aSalvageOfTheLogRestoresTheExportToo() throws IOException {
    long stream = local.storage.log().cut(empty.cut()).streams().firstKey();
    Damage damage =
        new Damage(0, List.of(new Damage.Ledger(stream, Damage.Kind.LOG, null, 1L, List.of())));

    Manifest salvaged = builder.salvager().salvage(empty, damage);
    Cut cut = local.storage.log().cut(salvaged.cut());
    Manifest next = builder.build(salvaged, cut, 0);

    assertThat(next.resolution().mentions()).isEqualTo(2);
    assertThat(local.reader(next).mention("old").join().orElseThrow().entity()).isEqualTo(ENTITY);
    assertThat(next.epoch()).isEqualTo(10).isEqualTo(next.provenance().salvage().epoch());
    assertThat(next.provenance().salvage().mentions()).isZero();
  }
}
