package coref.server.shards;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.TableSet;
import coref.store.local.LocalStorage;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.SegmentStacks;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardServerTest {
  @TempDir Path dir;
  private LocalStorage storage;
  private SegmentCache folder;
  private ShardServer server;

  @BeforeEach
  void open() throws IOException {
    storage = LocalStorage.open(dir.resolve("data"), 2);
    folder = new SegmentCache(dir.resolve("segments"), storage.blobs());
    server = new ShardServer(folder, storage.pointer());
  }

  @AfterEach
  void close() {
    server.close();
    folder.close();
    storage.close();
  }

  @Test
  void aServerThatWasToldItsStackFetchesNothingAndOneThatWasNotFetchesOnlyThat() throws Exception {
    Manifest whole = snapshot(List.of(segment()), List.of(segment()));
    List<Integer> fetched = new CopyOnWriteArrayList<>();
    Manifest outline =
        Manifest.fromOutline(
            whole.toOutline(),
            new SegmentStacks.SegmentFetcher() {
              @Override
              public SegmentStacks fetch() {
                throw new AssertionError("a server has fetched all stacks");
              }

              @Override
              public List<Segment> fetch(int shard, long digest) {
                fetched.add(shard);
                return whole.segments().get(shard);
              }
            });

    assertThat(load(ShardLoadRequest.whole(whole.stacks(), 0))).isTrue();
    server.load(outline, List.of(0, 1)).get();
    server.load(outline, List.of(0, 1)).get();

    assertThat(fetched).containsExactly(1);
  }

  @Test
  void changesAreFollowedOnlyByAServerThatHasTheStackBeforeThem() throws Exception {
    Segment kept = segment();
    SegmentStacks before = snapshot(List.of(kept), List.of()).stacks();
    SegmentStacks after = snapshot(List.of(kept, segment()), List.of()).stacks();

    assertThat(load(ShardLoadRequest.between(before, after, 0))).isFalse();
    assertThat(load(ShardLoadRequest.whole(before, 0))).isTrue();
    assertThat(load(ShardLoadRequest.between(before, after, 0))).isTrue();
  }

  private boolean load(ShardLoadRequest request) throws Exception {
    return server.loadAll(ShardLoadRequest.listOf(ShardLoadRequest.toBytes(List.of(request))))
            .get()[0]
        == 1;
  }

  private static Manifest snapshot(List<Segment> first, List<Segment> second) {
    return Manifest.empty(2, 0).withSegments(List.of(first, second));
  }

  private Segment segment() throws IOException {
    return folder
        .write(
            1,
            0,
            TableFamily.RECORD,
            0,
            Long.MAX_VALUE,
            writer -> writer.clear(TableSet.NONE.with(0)))
        .orElseThrow();
  }
}
