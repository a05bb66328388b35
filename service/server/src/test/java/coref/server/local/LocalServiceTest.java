package coref.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.client.CorefClient;
import coref.server.gateway.http.ListenAddress;
import coref.store.local.LocalStorage;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochNumbers;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class LocalServiceTest {
  private static final String TOKEN = "0123456789abcdef0123456789abcdef";
  private static final long GIB = 1L << 30;

  @TempDir Path folder;
  private LocalService service;
  private CorefClient client;

  private void start() throws IOException {
    service =
        new LocalService(folder, ListenAddress.loopback(), TOKEN, LocalService.Settings.DEFAULT);
    client = new CorefClient(List.of(service.url()), TOKEN, Duration.ofSeconds(30));
  }

  @AfterEach
  void stop() throws IOException {
    service.close();
  }

  private static byte[] mention(int number) {
    return "{\"id\":\"m%d\",\"type\":\"person\",\"name\":\"Ann Lee%d\"}\n"
        .formatted(number, number)
        .getBytes(UTF_8);
  }

  private void resolve(int number) throws Exception {
    client.ingest(mention(number));
    while (client.latest().path("mentions").asInt() <= number) {
      Thread.sleep(5);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void openFilesDoNotGrowWithTheEpochs() throws Exception {
    start();
    for (int epoch = 0; epoch < 60; epoch++) {
      resolve(epoch);
    }
    long open = 0;
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      open += descriptor.getCanonicalPath().startsWith(folder.toRealPath().toString()) ? 1 : 0;
    }
    assertThat(open).isBetween(1L, 300L);
  }

  @Test
  void ingestLeavesTheRoomThatARebuildNeeds() throws Exception {
    start();
    resolve(0);
    service.close();
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      publishHugeDirectory(storage, FormatVersions.CURRENT);
      assertThat(capacity(storage, 3 * GIB)).isPositive();
      assertThat(capacity(storage, 2 * GIB)).isZero();
    }
  }

  @Test
  void anUpgradeWithoutRoomIsRefusedUnlessItHasBegun() throws Exception {
    start();
    resolve(0);
    service.close();
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      publishHugeDirectory(storage, new FormatVersions(5, 5, 31, 0));
      LocalService.requireRoomForUpgrade(storage, GIB);
      assertThatThrownBy(() -> LocalService.requireRoomForUpgrade(storage, GIB / 2))
          .hasMessageContaining("needs 103 MiB more");

      storage.blobs().write(new byte[1], storage.pointer().latest().epoch() + 1);
      LocalService.requireRoomForUpgrade(storage, GIB / 2);
    }
  }

  /** Only the manifest says that it takes 2 GiB. */
  private static void publishHugeDirectory(LocalStorage storage, FormatVersions format)
      throws Exception {
    Manifest last = storage.pointer().latest();
    List<List<Segment>> stacks =
        new ArrayList<>(Collections.nCopies(last.segments().size(), List.of()));
    stacks.set(0, List.of(new Segment(TableFamily.DIRECTORY, 1, 2 * GIB, 0, 0, 1)));
    Manifest next =
        new Manifest(last.epoch() + 1, 0, last.cut(), last.resolution(), stacks, last.report());
    storage.pointer().publish(next.with(new Provenance(format, null)));
  }

  private long capacity(LocalStorage storage, long freeBytes) throws IOException {
    try (SegmentCache segments =
        new SegmentCache(folder.resolve("segments"), storage.blobs(), () -> freeBytes)) {
      return new LocalDeployment(folder, storage, segments, null, null).mentionCapacity();
    }
  }

  @Test
  void nearTheLastEpochNothingMoreIsTakenAndAllIsKept() throws Exception {
    start();
    resolve(0);
    restartAt(EpochNumbers.LAST);
    CorefClient impatient = new CorefClient(List.of(service.url()), TOKEN, Duration.ZERO);
    assertThatThrownBy(() -> impatient.ingest(mention(1))).hasMessageContaining("epoch numbers");
    while (!client.get("/v1/status/epochs").at("/epochs/cause").asText().equals("NoEpochsLeft")) {
      Thread.sleep(5);
    }
    assertThat(client.get("/v1/mentions/m0").path("epoch").asLong()).isEqualTo(EpochNumbers.LAST);
  }

  private void restartAt(long epoch) throws IOException {
    service.close();
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      Manifest last = storage.pointer().latest();
      Manifest renumbered =
          new Manifest(
              epoch,
              last.publishedAt(),
              last.cut(),
              last.resolution(),
              last.refitRequests(),
              last.stacks(),
              last.report(),
              last.provenance());
      Files.write(folder.resolve("epochs").resolve(epoch + ".manifest"), renumbered.toBytes());
    }
    start();
  }
}
