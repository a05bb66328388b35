package coref.distributor.backup;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.backup.UploadTask;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** 1,000 nodes with 40 files each, whose target is so slow that each call stores one file. */
final class UploadDispatcherTest implements BackupSource.Uploaders {
  private record Call(UploadTask task, CompletableFuture<UploadTask.Progress> reply) {}

  private final Queue<Call> running = new ArrayDeque<>();

  @Override
  public List<String> nodesFor(long key) {
    return List.of("node" + key / 40);
  }

  @Override
  public CompletableFuture<UploadTask.Progress> upload(String node, UploadTask task) {
    Call call = new Call(task, new CompletableFuture<>());
    running.add(call);
    return call.reply;
  }

  @Test
  void eachFileIsStoredOnceAndCountsAsProgressWithFewTasksAtATime() throws IOException {
    List<Segment> files =
        LongStream.range(0, 40_000)
            .mapToObj(id -> new Segment(TableFamily.RECORD, id, 1, 0, 0, id, id, List.of()))
            .toList();
    UploadDispatcher dispatcher = new UploadDispatcher(this, "/backup", "owner");
    CompletableFuture<Void> done = dispatcher.uploadSegments(files, false);

    List<Long> stored = new ArrayList<>();
    assertThat(running).hasSize(128);
    while (!done.isDone()) {
      assertThat(running.size()).isLessThanOrEqualTo(128);
      Call call = running.remove();
      stored.add(call.task.segments().get(0).blob());
      call.reply.complete(new UploadTask.Progress(1, 1));
      assertThat(dispatcher.finishedSegmentBytes()).isEqualTo(stored.size());
    }

    assertThat(done).isCompleted();
    assertThat(stored.stream().sorted().toList())
        .isEqualTo(files.stream().map(Segment::blob).toList());
  }
}
