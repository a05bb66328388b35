package coref.store.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchRuntimeException;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.store.local.LocalStorage;
import coref.store.lsm.SegmentCache;
import coref.store.segment.CorruptSegmentException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardTaskTest {
  @TempDir Path folder;

  private record ParseStage(String text) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      counters.add("year", Integer.parseInt(text));
    }
  }

  @Test
  void aFailureSaysWhatAndWhereAndQuotesNoMention() throws IOException {
    try (LocalStorage storage = LocalStorage.open(folder, 1);
        SegmentCache segments = new SegmentCache(folder.resolve("segments"), storage.blobs())) {
      ShardTask task =
          new ShardTask(
              new ParseStage("Ada King"), storage.pointer().latest().sharding(), 0, List.of());
      assertThatThrownBy(
              () -> task.run(new TaskEnvironment(storage, segments), List.of(), List.of()))
          .hasMessageContaining("NumberFormatException")
          .hasStackTraceContaining("ParseStage.run")
          .hasMessageNotContaining("Ada")
          .hasNoCause();
    }
  }

  @Test
  void aCorruptSegmentIsStillKnownForOne() {
    RuntimeException library = catchRuntimeException(() -> Integer.parseInt("x"));
    RuntimeException corrupt = new CorruptSegmentException("block 3 fails its check");
    assertThat(RedactedException.ifNeeded(new CompletionException(corrupt.initCause(library))))
        .hasCauseInstanceOf(CorruptSegmentException.class);
  }
}
