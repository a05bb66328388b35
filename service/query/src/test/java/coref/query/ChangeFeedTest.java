package coref.query;

import static coref.query.ScriptedCorpus.entity;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.query.index.ChangeDirectory;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.index.PassPosition;
import coref.query.results.ResultPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed of a service with many shards. */
class ChangeFeedTest {
  private static final List<Kind> ALL = List.of(Kind.values());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneChangeTakesOnePageAndTwoShards(boolean severalPasses) {
    try (ScriptedCorpus corpus = new ScriptedCorpus(1_000)) {
      corpus.put(person("a"), entity(1));
      if (severalPasses) {
        corpus.end(PassPosition.EARLIER);
      }
      SnapshotReader reader = corpus.end(severalPasses ? PassPosition.LAST : PassPosition.ONLY);

      ResultPage<EntityChange> page = reader.changes(ChangeFeed.of(0, 0, 1, ALL), 100).join();

      assertThat(page.items())
          .containsExactly(new EntityChange(1, Kind.CREATED, entity(1), 1, List.of()));
      assertThat(page.next()).isNull();
      assertThat(corpus.requests).isEqualTo(2);
    }
  }

  @Test
  void theChangesAreTheSameWhicheverEpochsHaveADirectory() {
    Random random = new Random(1);
    try (ScriptedCorpus corpus = new ScriptedCorpus(300)) {
      SnapshotReader reader = null;
      for (int moves : List.of(200, 0, 3, 400, 30)) {
        for (int i = 0; i < moves; i++) {
          corpus.put(person("m" + random.nextInt(400)), entity(random.nextInt(300)));
        }
        reader = corpus.publish();
      }
      List<EntityChange> expected = all(reader, ALL, 1_000);
      List<EntityChange> splits = expected.stream().filter(it -> it.kind() == Kind.SPLIT).toList();
      assertThat(splits).isNotEmpty();

      for (long epoch : List.of(3, 1, 5, 2, 4)) {
        long key = ChangeDirectory.keyOf(corpus.workers.sharding(), epoch);
        corpus.workers.run(
            (shard, exchange, counters) -> {
              if (shard.sharding().shardOf(key) == shard.index()) {
                shard.delete(IndexTables.HISTORY, key);
              }
            });
        assertThat(all(reader, ALL, 7)).isEqualTo(expected);
        assertThat(all(reader, List.of(Kind.SPLIT), 100)).isEqualTo(splits);
      }
    }
  }

  private static List<EntityChange> all(SnapshotReader reader, List<Kind> kinds, int limit) {
    ResultPage<EntityChange> page = reader.changes(ChangeFeed.of(0, 0, 5, kinds), limit).join();
    List<EntityChange> all = new ArrayList<>(page.items());
    while (page.next() != null) {
      page = reader.changes(ChangeFeed.after(page.next()), limit).join();
      all.addAll(page.items());
    }
    return all;
  }

  private static Mention person(String id) {
    return SnapshotReaderTest.person(id, "Maria Okafor");
  }
}
