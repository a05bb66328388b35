package coref.query.postings;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.InMemoryWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class PostingListTest {
  private static final int MEMBERS = 40;

  @Test
  void listsWhoseTailsShareTheirRowsKeepAllTheirMembers() {
    List<Long> keys = List.of(1L << 40, (1L << 40) + 1);
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      keys.forEach(key -> changeAll(workers, key, 1));
      for (long key : keys) {
        PostingList list = new PostingList(workers.rows(0), PostingTables.VALUES, key);
        assertThat(LongStream.range(0, MEMBERS).map(list::mentionsOf)).containsOnly(1L);
      }

      keys.forEach(key -> changeAll(workers, key, -1));
      for (long key : keys) {
        assertThat(new PostingList(workers.rows(0), PostingTables.VALUES, key).size()).isZero();
      }
    }
  }

  private static void changeAll(InMemoryWorkers workers, long key, long change) {
    workers.run(
        (shard, exchange, counters) -> {
          List<Posting> changes = new ArrayList<>();
          LongStream.range(0, MEMBERS).forEach(member -> changes.add(new Posting(member, change)));
          new PostingList(shard, PostingTables.VALUES, key).update(shard, changes);
        });
  }
}
