package coref.inference.updates;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.InMemoryWorkers;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.schema.ShardLookup;
import org.junit.jupiter.api.Test;

final class MemberPageWriterTest {
  @Test
  void aPageWhoseIdIsTakenDoesNotOverwriteTheOther() {
    RoundContext context =
        new RoundContext(
            1,
            0,
            InferenceSettings.STANDARD,
            new InMemoryModelStore(),
            "",
            0,
            RoundContext.BlockingMode.INDEXING);
    long[] pages = new long[2];
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      workers.run(
          (shard, exchange, counters) -> {
            pages[0] = MemberPageWriter.write(new long[] {5, 6}, 0, context, shard);
            pages[1] = MemberPageWriter.write(new long[] {5, 7}, 0, context, shard);
          });
      ShardLookup lookup = new ShardLookup(workers.rows(0), context.tables());
      assertThat(lookup.page(pages[0])).containsExactly(5, 6);
      assertThat(lookup.page(pages[1])).containsExactly(5, 7);
    }
  }
}
