package coref.inference.stages.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Stage;
import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.blocking.BlockingKeyUpdates.Operation;
import coref.inference.blocking.Candidate;
import coref.inference.blocking.CandidatePairs;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.context.RoundContext.BlockingMode;
import coref.model.factors.EntitySignature;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BlockingStageTest {
  private static final RoundContext CONTEXT =
      new RoundContext(
          1, 0, InferenceSettings.STANDARD, new InMemoryModelStore(), "", 0, BlockingMode.INDEXING);

  @Test
  void aLoneMentionIsTheOneThatTravels() {
    assertThat(candidates(1, 1, 2)).isEqualTo(Map.of(0L, List.of(1L)));
    assertThat(candidates(1, 2, 1)).isEqualTo(Map.of(1L, List.of(0L)));
  }

  @Test
  void oneCommonKeyPairsEntitiesOfSeveralMentionsToo() {
    assertThat(candidates(1, 2, 2, 2, 2, 2, 1).get(5L)).hasSize(5);
    assertThat(candidates(1, 2, 2, 2, 2, 2, 2).get(5L)).hasSize(5);
  }

  @Test
  void thePiecesOfOneEntityStillFindEachOther() {
    long[] small = LongStream.generate(() -> 5).limit(20).toArray();
    assertThat(candidates(3, small).get(19L)).contains(0L);

    long[] large = LongStream.generate(() -> 64).limit(600).toArray();
    assertThat(candidates(1, large).get(599L)).contains(0L);
  }

  /** Of the entities 0, 1 and so on, which have these sizes, and all probe the same few keys. */
  private static Map<Long, List<Long>> candidates(int keys, long... sizes) {
    long[] shared = LongStream.range(0, keys).toArray();
    Map<Long, List<Long>> candidates = new HashMap<>();
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      workers.run(
          Stage.of(
              BlockingKeyUpdates.channels(CONTEXT),
              (shard, exchange, counters) -> {
                for (int id = 0; id < sizes.length; id++) {
                  for (long key : shared) {
                    new BlockingKeyUpdates(CONTEXT, exchange, id, id, EntitySignature.UNKNOWN)
                        .sendOne(Operation.ADD, key, BlockingKeyUpdates.rank(sizes[id]), true);
                  }
                }
              }));
      workers.run(new BlockingStage(CONTEXT, true));
      workers.run(
          Stage.of(
              new Channels().reads(CandidatePairs.CHANNEL),
              (shard, exchange, counters) ->
                  exchange.forEachKey(
                      CandidatePairs.CHANNEL,
                      (id, pairs) ->
                          candidates.put(
                              id,
                              Candidate.best(pairs).stream().map(Candidate::entity).toList()))));
    }
    return candidates;
  }
}
