package coref.distributor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.distributor.rebuild.SnapshotRebuilder;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.model.mentions.Mention;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.Orders;
import coref.store.export.LastFit;
import coref.store.export.SnapshotClaim;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.lsm.ShardView;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private LocalTestEnvironment local;
  private EpochBuilder builder;
  private Manifest empty;

  @BeforeEach
  void stage() throws IOException {
    local = new LocalTestEnvironment(folder, 2);
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            InferenceSettings.STANDARD,
            models -> EpochBuilder.inference(models, InferenceSettings.STANDARD));
    empty = local.storage.pointer().latest();
    List<StagedChunk> chunks =
        List.of(
            upload("mentions", "{\"id\":\"old\",\"type\":\"person\",\"name\":\"Ada King\"}"),
            upload("assignments", "old\t" + ENTITY),
            upload("erasures", "{\"id\":\"erased\"}"),
            upload("audit", "{\"action\":\"erase\",\"details\":{\"mention\":\"asked\"}}\n"));
    new RestoreStaging(local.storage.blobs())
        .submit(new RestoreSubmission(new SnapshotClaim(9, 1, 1, 0, null), 0, 1, 0, chunks));
    Mention late = new Mention("late", null, Mention.Type.PERSON, "Alan Turing", Map.of(), null);
    local.storage.log().appender().append(LogEntry.of(List.of(late)).get(0)).join();
  }

  @AfterEach
  void close() {
    local.close();
  }

  private StagedChunk upload(String kind, String line) throws IOException {
    return new RestoreStaging(local.storage.blobs())
        .upload(kind, new ByteArrayInputStream(line.getBytes(UTF_8)));
  }

  @Test
  void aNoteThatCannotBeReadJustNowHoldsTheEpochBack() throws IOException {
    Path note;
    try (Stream<Path> files = Files.walk(folder)) {
      note =
          files
              .filter(it -> it.toString().endsWith(BlobStore.STAGED_NOTE + ".blob"))
              .findAny()
              .get();
    }
    SnapshotRebuilder rebuilder = builder.rebuilder();

    Path away = Files.move(note, folder.resolve("away"));
    assertThatThrownBy(() -> rebuilder.jobFor(empty, true)).hasMessageContaining("--abort");
    Files.move(away, note);
    assertThat(rebuilder.jobFor(empty, true)).isPresent();
  }

  @Test
  void aNoteThatACrashCutShortIsPassedOver() throws IOException {
    local.storage.blobs().write("{\"submi".getBytes(UTF_8), BlobStore.STAGED_NOTE);

    assertThat(builder.rebuilder().jobFor(empty, true)).isPresent();
  }

  @Test
  void itsOrdersAreKeptBeforeItIsPublishedAndCountOnlyIfItIs() throws IOException {
    Manifest restored = firstEpoch();
    builder.keepOrders(empty, restored);

    assertThat(Orders.read(local.storage.access(), restored.provenance()).erasures())
        .containsExactly("erased");
    assertThat(Orders.read(local.storage.access(), empty.provenance()).erasures()).isEmpty();
  }

  @Test
  void aSalvageHeedsItsTrailOnlyIfItIsPublished() throws IOException {
    Manifest restored = firstEpoch();
    builder.rebuilder().claimRestore(restored);

    assertThat(Orders.read(local.storage.access(), restored.provenance()).requestedErasures())
        .containsExactly("asked");
    assertThat(Orders.read(local.storage.access(), empty.provenance()).requestedErasures())
        .isEmpty();
  }

  @Test
  void aWithdrawnClaimLetsNoLateWriteOfItsRestrictionsThrough() throws IOException {
    builder.rebuilder().claimRestore(firstEpoch());
    AccessStore.Versioned readBeforeItWasDeposed = local.storage.access().readUsers();

    assertThat(builder.rebuilder().jobFor(empty, true)).isPresent();

    byte[] late = {1};
    assertThat(local.storage.access().replaceUsers(readBeforeItWasDeposed, late, late)).isFalse();
  }

  @Test
  void anAbortIsConfirmedOnlyIfTheRestoreCannotBePublished() throws IOException {
    RestoreStaging gateway = new RestoreStaging(local.storage.blobs());
    Manifest next = firstEpoch();
    builder.rebuilder().claimRestore(next);

    assertThat(gateway.clear()).isFalse();
    assertThat(gateway.clear()).isFalse();
    // The distributor has died instead of publishing.
    assertThat(builder.rebuilder().jobFor(empty, true)).isEmpty();
    assertThat(gateway.clear()).isTrue();
    assertThatThrownBy(() -> builder.rebuilder().claimRestore(next))
        .hasMessageContaining("aborted");
  }

  @Test
  void aClaimCountsAndIsWithdrawnAlthoughItCannotBeRead() throws IOException {
    Manifest next = firstEpoch();
    List<BlobStore.ListedBlob> before = local.storage.blobs().list();
    builder.rebuilder().claimRestore(next);
    BlobStore.ListedBlob claim =
        local.storage.blobs().list().stream().filter(it -> !before.contains(it)).findAny().get();
    try (Stream<Path> files = Files.walk(folder)) {
      String name = "%d-%d.blob".formatted(claim.id(), claim.epoch());
      Files.delete(files.filter(it -> it.endsWith(name)).findAny().get());
    }
    RestoreStaging gateway = new RestoreStaging(local.storage.blobs());

    assertThat(gateway.clear()).isFalse();
    assertThat(builder.rebuilder().jobFor(empty, true)).isEmpty();
    assertThat(gateway.clear()).isTrue();
  }

  @Test
  void anAbortedRestoreIsNotPublishedOnTheStrengthOfTheNext() throws IOException {
    RestoreStaging gateway = new RestoreStaging(local.storage.blobs());
    Manifest next = firstEpoch();
    gateway.clear();
    List<StagedChunk> other = List.of(upload("erasures", "{\"id\":\"other\"}"));
    gateway.submit(new RestoreSubmission(new SnapshotClaim(5, 0, 0, 0, null), 0, 1, 0, other));

    assertThatThrownBy(() -> builder.rebuilder().claimRestore(next))
        .hasMessageContaining("aborted");
  }

  @Test
  void norOnThatOfAnotherExportOfTheSameEpoch() throws IOException {
    RestoreStaging gateway = new RestoreStaging(local.storage.blobs());
    Manifest next = firstEpoch();
    gateway.clear();
    List<StagedChunk> fuller = List.of(upload("erasures", "{\"id\":\"old\"}"));
    gateway.submit(new RestoreSubmission(new SnapshotClaim(9, 1, 1, 0, null), 0, 1, 0, fuller));

    assertThatThrownBy(() -> builder.rebuilder().claimRestore(next))
        .hasMessageContaining("aborted");
  }

  @Test
  void anExportThatWasNotSettledIsShownAsItWasAndThenRefitted() throws IOException {
    String model = stageWithModel(/* unsettled= */ true, null);

    Manifest restored = firstEpoch();

    assertThat(restored.resolution().model().version()).isEqualTo(model);
    assertThat(restored.resolution().refit().phase()).isEqualTo(RefitPhase.FITTING);
  }

  @Test
  void theHoldersOfValuesAreCountedAlsoIfTheExportsModelIsKept() throws IOException {
    stageWithModel(/* unsettled= */ false, null);

    Manifest restored = firstEpoch();

    assertThat(restored.resolution().refit()).isNull();
    List<Long> sketched = new ArrayList<>();
    for (List<Segment> stack : restored.segments()) {
      try (ShardView view = local.environment.segments().open(stack)) {
        view.scan(InferenceTables.VALUE_SKETCHES, (value, row) -> sketched.add(value));
      }
    }
    assertThat(sketched).isNotEmpty();
  }

  @Test
  void figuresThatNoSettledSnapshotHasNeitherChangeTheRestoredEpochNorStopIt() throws IOException {
    String model = stageWithModel(/* unsettled= */ false, new LastFit(3, 0, Map.of(9, 5000L)));

    Manifest restored = firstEpoch();

    assertThat(restored.resolution().model().version()).isEqualTo(model);
    assertThat(restored.resolution().refit()).isNull();
  }

  @Test
  void aRestoreWhoseDistributorsKeepEndingGivesTheSame() throws Exception {
    stageWithModel(/* unsettled= */ false, null);
    Takeovers.Work work = it -> it.rebuilder().jobFor(empty, true).orElseThrow().run();
    Takeovers undisturbed = new Takeovers(local, InferenceSettings.STANDARD);
    Manifest expected = undisturbed.run(1000, work);
    local.storage.pointer().progress().recordCheckpoint(Optional.empty());

    Takeovers takeovers = new Takeovers(local, InferenceSettings.STANDARD);
    Manifest base = takeovers.run(1, work);

    assertThat(takeovers.passes()).isEqualTo(undisturbed.passes()).isGreaterThan(4);
    assertThat(base.provenance().restore())
        .usingRecursiveComparison()
        .ignoringFields("salt")
        .isEqualTo(expected.provenance().restore());
    Manifest next = builder.build(base, local.storage.log().cut(base.cut()), 0);
    assertThat(local.reader(next).mention("m7").join().orElseThrow().entity()).isEqualTo(ENTITY);
  }

  @Test
  void aRestoreIsNotRepeatedIfTheEpochThatIsBuiltOnItFails() throws Exception {
    List<String> models = new ArrayList<>();
    EpochLoop.SnapshotLoader failingOnce =
        candidate -> {
          models.add(candidate.resolution().model().address());
          if (models.size() == 1) {
            throw new IOException("no server has loaded it");
          }
        };
    stageWithModel(/* unsettled= */ false, null);
    try (EpochLoop loop =
        new EpochLoop(local.storage, builder, failingOnce, EpochLoop.Settings.DEFAULT)) {
      loop.runWhile(() -> models.size() < 2);
    }

    Manifest restored = local.storage.pointer().latest();
    assertThat(models).containsOnly(restored.resolution().model().address());
    assertThat(restored.blobs().allMatch(BlobStore.isAmong(local.storage.blobs().list().stream())))
        .isTrue();
    assertThat(local.reader(restored).mention("m7").join().orElseThrow().entity())
        .isEqualTo(ENTITY);
  }

  /** Stages 400 holders of one identifier instead, and returns the version of their model. */
  private String stageWithModel(boolean unsettled, LastFit fit) throws IOException {
    BlobStore blobs = local.storage.blobs();
    ModelRef model = firstEpoch().resolution().model();
    byte[] bytes = BlobModelStore.bytesOf(blobs, model.address());
    RestoreStaging staging = new RestoreStaging(blobs);
    staging.clear();
    String mentions = "";
    String assignments = "";
    for (int i = 0; i < 400; i++) {
      mentions +=
          "{\"id\":\"m%d\",\"type\":\"person\",\"name\":\"Bo Day\",\"attrs\":{\"identifier\":\"4041773\"}}\n"
              .formatted(i);
      assignments += "m%d\t%s\n".formatted(i, ENTITY);
    }
    List<StagedChunk> chunks =
        List.of(
            upload("mentions", mentions),
            upload("assignments", assignments),
            staging.upload(StagedChunk.MODEL, new ByteArrayInputStream(bytes)));
    SnapshotClaim claim = new SnapshotClaim(9, 400, 1, 0, model.version());
    staging.submit(
        new RestoreSubmission(claim, 0, 1, 0, chunks, false, unsettled, fit, null, null));
    return model.version();
  }

  private Manifest firstEpoch() throws IOException {
    Manifest base = builder.rebuilder().jobFor(empty, true).orElseThrow().run();
    return builder.build(base, local.storage.log().cut(base.cut()), 0);
  }

  @Test
  void aSalvageOfTheLogWithdrawsTheClaimOfAnAbortedRestore() throws Exception {
    RestoreStaging gateway = new RestoreStaging(local.storage.blobs());
    builder.rebuilder().claimRestore(firstEpoch());
    assertThat(gateway.clear()).isFalse();

    Manifest salvaged = builder.salvager().salvage(empty, lossOfTheLog(), base -> base);

    assertThat(gateway.clear()).isTrue();
    assertThat(salvaged.provenance().restore()).isNull();
  }

  private DataLoss lossOfTheLog() throws IOException {
    long stream = local.storage.log().cut(empty.cut()).streams().firstKey();
    return new DataLoss(
        0, List.of(new DataLoss.LostLedger(stream, DataLoss.Kind.LOG, null, 1L, List.of())));
  }

  @Test
  void aSalvageOfTheLogRestoresTheExportToo() throws Exception {
    long stream = local.storage.log().cut(empty.cut()).streams().firstKey();
    DataLoss dataLoss =
        new DataLoss(
            0, List.of(new DataLoss.LostLedger(stream, DataLoss.Kind.LOG, null, 1L, List.of())));

    Manifest salvaged = builder.salvager().salvage(empty, dataLoss, base -> base);
    Cut cut = local.storage.log().cut(salvaged.cut());
    Manifest next = builder.build(salvaged, cut, 0);

    assertThat(next.resolution().mentions()).isEqualTo(2);
    assertThat(local.reader(next).mention("old").join().orElseThrow().entity()).isEqualTo(ENTITY);
    assertThat(next.epoch()).isEqualTo(10).isEqualTo(next.provenance().salvage().epoch());
    assertThat(next.provenance().salvage().mentions()).isZero();
  }
}
