package coref.server.gateway;

import coref.distributor.backup.OwnBackups;
import static org.assertj.core.api.Assertions.assertThat;

import coref.distributor.backup.BackupRepair;
import coref.store.DurableFiles;
import coref.store.Orders;
import coref.store.export.ExportFile;
import coref.store.local.LocalStorage;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A service with a backup loses the files of a shard. */
@Timeout(600)
@Tag("slow")
class BackupSalvageTest {
  @TempDir Path folder;
  private BackupFixture service;

  @BeforeEach
  void backUp() throws Exception {
    service = new BackupFixture(folder.resolve("data"), 2);
    service.resolve(0, 100);
    service.backUp(folder.resolve("backup"));
  }

  @AfterEach
  void stop() throws IOException {
    service.close();
  }

  private Manifest manifest(long epoch) throws IOException {
    return Manifest.fromBytes(
        Files.readAllBytes(service.folder.resolve("epochs/" + epoch + ".manifest")));
  }

  /** Of all retained epochs, as when a shard's three nodes are gone. Returns the newest epoch. */
  private long loseShard() throws Exception {
    long newest = service.client.latest().path("epoch").asLong();
    service.close();
    Path blobs = service.folder.resolve("blobs");
    for (long epoch = 0; epoch <= newest; epoch++) {
      for (Segment segment : manifest(epoch).segments().get(1)) {
        for (String name : DurableFiles.names(blobs, segment.blob() + "-.*")) {
          Files.delete(blobs.resolve(name));
        }
      }
    }
    DurableFiles.deleteTree(service.folder.resolve("segments"));
    service = new BackupFixture(service.folder, 2);
    return newest;
  }

  @Test
  void whatTheBackupHasComesBackUnasked() throws Exception {
    Set<String> before = service.export().lines(ExportFile.ASSIGNMENTS);

    long epoch = loseShard();

    GatewayFixture.await(() -> service.client.latest().path("epoch").asLong() > epoch);
    assertThat(service.export().lines(ExportFile.ASSIGNMENTS)).isEqualTo(before);
    GatewayFixture.await(() -> service.client.get("/v1/salvage").at("/lost/ledgers").isEmpty());
    assertThat(service.client.get("/v1/salvage").at("/lost/last_salvage").isNull()).isTrue();
  }

  @Test
  void aTrailThatIsLostGetsItsErasuresFromTheBackup() throws Exception {
    service.client.erase("m1");
    service.backUp(folder.resolve("backup"));
    service.close();
    try (LocalStorage storage = LocalStorage.open(service.folder, 2)) {
      Orders orders = Orders.read(from -> List.of(), Provenance.NEW);

      new OwnBackups(storage.pointer().requests(), storage.newest().provenance()).addOrdersTo(orders);

      assertThat(orders.erasures()).containsExactly("m1");
    }
  }

  @Test
  void aLaterMergeNeedsConsentAndCostsNothingThatTheBackupHas() throws Exception {
    Segment first = Segment.recordOf(manifest(1).segments().get(1)).get(0);
    for (int i = 0; i < 10; i++) {
      service.client.erase("m" + i);
    }
    for (int day = 1;
        manifest(service.client.latest().path("epoch").asLong())
            .blobs()
            .anyMatch(it -> it == first.blob());
        day++) {
      service.resolve(100 * day, 100);
    }
    loseShard();
    GatewayFixture.await(
        () -> service.client.get("/v1/status").at("/epochs/cause").asText().equals("LostLedgers"));

    Files.move(folder.resolve("backup"), folder.resolve("unmounted"));
    service.client.request("/v1/salvage");
    GatewayFixture.await(
        () ->
            service.client.get("/v1/status").at("/epochs/error").asText().contains("coref backup")
                || service.client.get("/v1/salvage").at("/lost/last_salvage").isObject());
    Files.move(folder.resolve("unmounted"), folder.resolve("backup"));

    GatewayFixture.await(
        () -> service.client.get("/v1/salvage").at("/lost/last_salvage").isObject());
    assertThat(
            service.export().lines(ExportFile.ASSIGNMENTS).stream()
                .map(line -> line.substring(0, line.indexOf('\t'))))
        .containsAll(IntStream.range(10, 100).mapToObj(i -> "m" + i).toList())
        .noneMatch(id -> id.matches("m[0-9]"));
  }
}
