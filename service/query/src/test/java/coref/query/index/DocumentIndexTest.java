package coref.query.index;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.query.postings.PostingList;
import coref.query.postings.PostingTables;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class DocumentIndexTest {
  @Test
  void aFilingThatNoShardCouldTakeIsCutShortAndItsMentionsCanStillLeave() {
    Mention mention = new Mention("m", "all.csv", Mention.Type.PERSON, "Ann Lee", Map.of(), null);
    long key = DocumentIndex.keyOf("all.csv");
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      change(workers, null, mention);
      PostingList list = new PostingList(workers.rows(0), PostingTables.DOCUMENTS, key);
      assertThat(list.size()).isBetween(1L, 200L);
      assertThat(list.isMarked()).isTrue();
      change(workers, mention, null);
      assertThat(workers.rows(0).get(IndexTables.DOCUMENT_HEADS, key)).isNull();
    }
  }

  /** Sends as one of very many shards would. */
  private static void change(InMemoryWorkers workers, Mention before, Mention after) {
    workers.run(
        Stage.of(
            new Channels().sends(DocumentIndex.DELTAS),
            (shard, exchange, counters) -> {
              DocumentIndex index = new DocumentIndex(exchange, new Sharding(Sharding.BUCKETS));
              LongStream.range(0, 1000).forEach(handle -> index.send(handle, before, after));
            }));
    workers.run(
        Stage.of(
            new Channels().reads(DocumentIndex.DELTAS),
            (shard, exchange, counters) -> DocumentIndex.receive(shard, exchange)));
  }
}
