package coref.replication.storage;

import static coref.replication.storage.StorageTestCluster.await;
import static coref.replication.storage.StorageTestCluster.retry;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import coref.config.NodeConfig;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.patches.BlobFiles;
import coref.replication.replicas.BlobFile;
import coref.store.BlobStore;
import coref.store.Storage.UnreadableData;
import coref.store.log.Cut;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.ZKUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Blobs on three real nodes, whose files go wrong. */
@Tag("slow")
class BlobFaultsTest {
  @TempDir static Path dir;

  private static StorageTestCluster fixture;
  private static ClusterStorage storage;
  private static List<NodeConfig> holders;

  private long salvaged;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StorageTestCluster(dir, 600);
    fixture.up(3);
    storage = fixture.leadingReplicas();
    holders = fixture.cluster.nodes();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    fixture.close();
  }

  @Test
  void aBlobIsAFileOnItsNodesThatIsRepairedWhenSuspectedAndGoesWithIt() throws Exception {
    byte[] noise = new byte[600_000];
    new Random(1).nextBytes(noise);
    Path original = Files.write(dir.resolve("noise"), noise);
    BlobStore blobs = fixture.storage(1).blobs();
    long blob = StorageTestCluster.retry(() -> blobs.put(original, BlobStore.AUDIT));
    Path file = blobs.folderOnThisNode().orElseThrow().resolve(Long.toString(blob));
    assertThat(file).hasSameBinaryContentAs(original);

    Files.write(file, new byte[300_000]);
    blobs.fetch(blob, dir.resolve("fetched"));
    assertThat(dir.resolve("fetched")).hasSameBinaryContentAs(original);
    blobs.reportCorrupt(blob, it -> false);
    StorageTestCluster.await("the repair", () -> Files.mismatch(file, original) < 0);

    blobs.delete(blob);
    StorageTestCluster.await("the file to go", () -> !Files.exists(file));
  }

  @Test
  void theUploadsOfARestoreAreSpreadOverTheFolders() throws Exception {
    BlobStore blobs = fixture.storage(1).blobs();
    List<Long> ids = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      ids.add(StorageTestCluster.retry(() -> blobs.write(new byte[1], BlobStore.STAGED)));
    }
    CuratorFramework curator = fixture.curator(1);
    curator.blockUntilConnected();
    LedgerZnodes.sync(curator.getZookeeperClient().getZooKeeper());
    List<String> znodes =
        ZKUtil.listSubTreeBFS(curator.getZookeeperClient().getZooKeeper(), "/coref/replicas/blobs");
    blobs.deleteAll(ids);

    assertThat(
            znodes.stream()
                .map(Path::of)
                .filter(it -> ids.stream().anyMatch(id -> it.endsWith("" + id)))
                .map(Path::getParent)
                .distinct())
        .hasSizeGreaterThan(1);
  }

  @Test
  void aBlobIsUnreadableOnlyWhileNoNodeHasItIntact() throws Exception {
    Path original = Files.write(dir.resolve("text"), "all three copies".getBytes(US_ASCII));
    long read = StorageTestCluster.retry(() -> storage.blobs().put(original, BlobStore.AUDIT));
    long unread = StorageTestCluster.retry(() -> storage.blobs().put(original, BlobStore.AUDIT));
    long whole = StorageTestCluster.retry(() -> storage.blobs().put(original, BlobStore.AUDIT));
    List<Path> folders = fixture.cluster.nodes().stream().map(BlobFiles::folder).toList();
    for (long blob : List.of(read, unread)) {
      Files.delete(folders.get(0).resolve(Long.toString(blob)));
      Files.writeString(folders.get(1).resolve(Long.toString(blob)), "all three broken");
      Files.writeString(folders.get(2).resolve(Long.toString(blob)), "cut short");
    }
    Callable<List<UnreadableData>> find =
        () -> storage.findUnreadable(Set.of(read, unread, whole), Cut.EMPTY, Cut.EMPTY);

    assertThatThrownBy(() -> storage.blobs().fetch(read, dir.resolve("fetched")))
        .isInstanceOf(IOException.class);
    StorageTestCluster.await("the report", storage::suspectsDamage);
    // That may be about another test's blob, which this list leaves out.
    List<UnreadableData> firstList = new ArrayList<>();
    StorageTestCluster.await("the first list", () -> firstList.addAll(find.call()));
    assertThat(firstList)
        .containsExactlyInAnyOrder(
            new UnreadableData(read, false, List.of()),
            new UnreadableData(unread, false, List.of()));

    Files.copy(original, folders.get(0).resolve(Long.toString(read)));
    StorageTestCluster.await(
        "one to be left",
        () -> find.call().equals(List.of(new UnreadableData(unread, false, List.of()))));
    storage.blobs().deleteAll(List.of(read, unread, whole));
  }

  @Test
  void aNodeWhoseDiskFailsAReadMayStillHaveItsCopy() throws Exception {
    Path original = Files.write(dir.resolve("text"), "one copy is left".getBytes(US_ASCII));
    long blob = StorageTestCluster.retry(() -> storage.blobs().put(original, BlobStore.AUDIT));
    for (NodeConfig node : fixture.cluster.nodes()) {
      Files.delete(BlobFiles.folder(node).resolve(Long.toString(blob)));
    }
    // Reading a directory is an I/O error, even for root.
    Files.createDirectory(BlobFiles.folder(fixture.node(2)).resolve(Long.toString(blob)));

    assertThatThrownBy(() -> storage.blobs().fetch(blob, dir.resolve("fetched")))
        .isInstanceOf(IOException.class);
    List<String> failing = List.of(fixture.node(2).address().toString());
    Callable<List<UnreadableData>> find =
        () -> storage.findUnreadable(Set.of(blob), Cut.EMPTY, Cut.EMPTY);
    StorageTestCluster.await("the report", () -> !find.call().isEmpty());
    assertThat(StorageTestCluster.retry(find))
        .containsExactly(new UnreadableData(blob, false, failing));
    storage.blobs().delete(blob);
  }

  @Test
  void damagedCopiesReachOnlyASalvageThatAsksForThemAndOnlyIfNoneIsSound() throws Exception {
    store(new byte[] {1, 2, 3});
    Files.write(fileOn(holders.get(0)), new byte[] {0, 2, 3});
    Files.write(fileOn(holders.get(1)), new byte[] {1, 0, 3});
    assertThat(retry(this::survivors)).containsExactly("sound [1, 2, 3]");

    // While they run, one may mend its copy from another's.
    await(
        "three damaged copies, which no reader gets",
        () -> {
          Files.write(fileOn(holders.get(0)), new byte[] {0, 2, 3});
          Files.write(fileOn(holders.get(1)), new byte[] {1, 0, 3});
          Files.write(fileOn(holders.get(2)), new byte[] {1, 2});
          return Set.copyOf(survivors()).equals(Set.of("[0, 2, 3]", "[1, 0, 3]", "[1, 2]"))
              && catchThrowable(() -> storage.blobs().read(salvaged)) instanceof IOException;
        });
  }

  @Test
  void aSalvageSeesThatADamagedCopyIsTooLongButASoundOneServes() throws Exception {
    store(new byte[] {1, 2, 3});
    await(
        "the sound copy",
        () -> writeCopies(new byte[] {1, 2, 3, 4, 5}).equals(Set.of("sound [1, 2, 3]")));
    await(
        "the damaged copies",
        () -> writeCopies(new byte[] {1, 0, 3, 4, 5}).equals(Set.of("[1, 0, 3, 4, 5]")));
  }

  @Test
  void aSalvageSeesWhereADamagedCopyEndsAlthoughThatPartIsSoundElsewhere() throws Exception {
    byte[] bytes = new byte[BlobFiles.ENTRY_BYTES + 3];
    Arrays.fill(bytes, BlobFiles.ENTRY_BYTES, bytes.length, (byte) 7);
    store(bytes);
    BlobFile file = BlobFile.of(salvaged, fileOn(holders.get(0)));
    Segment segment =
        new Segment(TableFamily.RECORD, salvaged, file.bytes(), file.checksum(), 0, 1);
    bytes[0] = 1;
    await(
        "the end of the short copy",
        () -> {
          Files.write(fileOn(holders.get(0)), bytes);
          Files.write(fileOn(holders.get(1)), bytes);
          Files.write(fileOn(holders.get(2)), Arrays.copyOf(bytes, bytes.length - 1));
          List<String> parts = new ArrayList<>();
          storage.blobs().readSurvivors(segment, node -> true, into(parts));
          return parts.containsAll(List.of("[7, 7, 7]", "[7, 7]"));
        });
  }

  private Set<String> writeCopies(byte[] bytes) throws IOException {
    for (var holder : holders) {
      Files.write(fileOn(holder), bytes);
    }
    return Set.copyOf(survivors());
  }

  private List<String> survivors() throws IOException {
    List<String> parts = new ArrayList<>();
    storage.blobs().readSurvivors(salvaged, node -> true, into(parts));
    return parts;
  }

  private static BlobStore.PartConsumer into(List<String> parts) {
    return new BlobStore.PartConsumer() {
      @Override
      public void accept(long offset, byte[] bytes) {
        parts.add("sound " + Arrays.toString(bytes));
      }

      @Override
      public void acceptDamaged(String copy, long offset, byte[] bytes) {
        parts.add(Arrays.toString(Arrays.copyOf(bytes, Math.min(bytes.length, 9))));
      }
    };
  }

  private void store(byte[] bytes) throws Exception {
    salvaged = retry(() -> storage.blobs().write(bytes, 1));
  }

  private Path fileOn(NodeConfig node) {
    return BlobFiles.folder(node).resolve(Long.toString(salvaged));
  }
}
