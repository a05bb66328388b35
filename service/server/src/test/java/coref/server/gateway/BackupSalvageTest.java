package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.DurableFiles;
import coref.dataflow.Sharding;
import coref.distributor.backup.OwnBackups;
import coref.inference.schema.ShardLookup;
import coref.store.Orders;
import coref.store.export.ExportFile;
import coref.store.local.LocalStorage;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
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

  private Path manifestFile(long epoch) {
    return service.folder.resolve("epochs/" + epoch + ".manifest");
  }

  private Manifest manifest(long epoch) throws IOException {
    return Manifest.fromBytes(Files.readAllBytes(manifestFile(epoch)));
  }

  private static List<String> inLostShard(int first, int end) {
    return IntStream.range(first, end)
        .mapToObj(i -> "m" + i)
        .filter(id -> new Sharding(2).shardOf(ShardLookup.keyOf(id)) == 1)
        .toList();
  }

  /** Returns what it has given up. */
  private JsonNode salvage(long after) throws Exception {
    GatewayFixture.await(
        () -> service.client.get("/v1/status").at("/epochs/cause").asText().equals("LostLedgers"));
    service.client.request("/v1/salvage");
    GatewayFixture.await(
        () -> service.client.get("/v1/salvage").at("/lost/last_salvage/epoch").asLong() > after);
    return service.client.get("/v1/salvage").at("/lost/last_salvage");
  }

  /** Of all retained epochs, as when a shard's three nodes are gone. Returns the newest epoch. */
  private long loseShard() throws Exception {
    long newest = service.client.latest().path("epoch").asLong();
    service.close();
    while (Files.exists(manifestFile(newest + 1))) {
      newest++; // It was published meanwhile.
    }
    Path blobs = service.folder.resolve("blobs");
    for (long epoch = newest; Files.exists(manifestFile(epoch)); epoch--) {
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
  void aBackupFromBeforeAPurgeGivesMentionsAndIdsAndItsErasedBytesArePurgedAgain()
      throws Exception {
    Files.move(folder.resolve("backup"), folder.resolve("unmounted"));
    String erased = inLostShard(0, 100).get(0);
    service.client.erase(erased);
    service.settle();
    service.client.request("/v1/purge");
    GatewayFixture.await(
        () -> service.client.get("/v1/status").path("erasures_pending").asLong() == 0);
    service.settle();
    Set<String> before = service.export().lines(ExportFile.ASSIGNMENTS);
    long epoch = loseShard();
    Files.move(folder.resolve("unmounted"), folder.resolve("backup"));

    assertThat(salvage(epoch).path("mentions").asLong()).isZero();

    GatewayFixture.await(
        () ->
            manifest(service.client.latest().path("epoch").asLong()).erasures().rewrittenEpoch()
                > epoch + 1);
    GatewayFixture.await(
        () -> service.client.get("/v1/status").path("erasures_pending").asLong() == 0);
    assertThat(service.export().lines(ExportFile.ASSIGNMENTS)).isEqualTo(before);
    assertThat(service.client.isErased(erased)).isTrue();
  }

  @Test
  void whatTheNewestBackupHasLostComesFromAnOlderOneAndTheLogBetweenThem() throws Exception {
    List<Path> ofFirst = BackupFixture.filesIn(folder.resolve("backup/segments"));
    service.resolve(100, 20);
    service.client.erase(inLostShard(100, 120).get(0));
    service.settle();
    service.backUp(folder.resolve("backup"));
    Set<String> before = service.export().lines(ExportFile.MENTIONS);
    for (Path file : BackupFixture.filesIn(folder.resolve("backup/segments"))) {
      if (!ofFirst.contains(file)) {
        Files.delete(file);
      }
    }

    assertThat(salvage(loseShard()).path("mentions").asLong()).isZero();

    assertThat(service.export().lines(ExportFile.MENTIONS)).isEqualTo(before);
  }

  @Test
  void aLostLogComesBackUnasked() throws Exception {
    service.stopWithWaitingMentionBackedUp(folder.resolve("backup"), "waiting");
    Path log = service.folder.resolve("log");
    Files.delete(log.resolve(Collections.max(DurableFiles.names(log, "[0-9]+\\.log"))));

    service = new BackupFixture(service.folder, 2);

    GatewayFixture.await(() -> service.client.latest().path("mentions").asLong() == 101);
    assertThat(service.client.get("/v1/salvage").at("/lost/last_salvage").isNull()).isTrue();
  }

  @Test
  void aTrailThatIsLostGetsItsErasuresFromTheBackup() throws Exception {
    service.client.erase("m1");
    service.backUp(folder.resolve("backup"));
    service.close();
    try (LocalStorage storage = LocalStorage.open(service.folder, 2)) {
      Orders orders = Orders.read(from -> List.of(), Provenance.NEW);

      new OwnBackups(storage.pointer().requests(), storage.newest().provenance())
          .addOrdersTo(orders);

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
