package coref.inference.updates;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.Context;
import coref.inference.context.MemoryModels;
import coref.inference.context.Settings;
import coref.inference.dataflow.LocalWorkers;
import coref.inference.schema.Lookup;
import org.junit.jupiter.api.Test;

final class MemberPagesTest {
  @Test
  void aPageWhoseIdIsTakenDoesNotOverwriteTheOther() {
    Context context =
        new Context(1, 0, Settings.STANDARD, new MemoryModels(), "", 0, Context.Mode.LISTING);
    long[] pages = new long[2];
    try (LocalWorkers workers = new LocalWorkers(1, 1)) {
      workers.run(
          (shard, mail, tally) -> {
            pages[0] = MemberPages.write(new long[] {5, 6}, 0, context, shard);
            pages[1] = MemberPages.write(new long[] {5, 7}, 0, context, shard);
          });
      Lookup lookup = new Lookup(workers.rows(0), context.tables());
      assertThat(lookup.page(pages[0])).containsExactly(5, 6);
      assertThat(lookup.page(pages[1])).containsExactly(5, 7);
    }
  }
}
