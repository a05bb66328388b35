package coref.inference.stages.admission;

import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Stage;
import coref.inference.TestPopulation;
import coref.inference.context.InMemoryModelStore;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One shared identifier, in a corpus whose other mentions are only counted. */
final class DetectCommonValuesStageTest {
  private static final Stage IGNORE_BODIES =
      Stage.of(new Channels().discards(SentBody.CHANNEL), (shard, exchange, counters) -> {});

  private static final long DAY = 100_000_000;

  private final InMemoryWorkers workers = new InMemoryWorkers(2, 1);
  private final SplittableRandom random = new SplittableRandom(1);

  /** Null unless a test is about batches. */
  private DetectCommonValuesStage.ModelToCheck model;

  private long corpus;
  private int sent;

  @AfterEach
  void close() {
    workers.close();
  }

  @Test
  void anIdentifierThatGrowsWithTheCorpusWaitsForTheNextBatch() {
    InMemoryModelStore models = new InMemoryModelStore();
    model = new DetectCommonValuesStage.ModelToCheck(models, models.save(TestPopulation.MODEL));
    assertThat(isReported(20, 30 * DAY)).isFalse();
    int reports = 0;
    for (int epoch = 0; epoch < 40; epoch++) {
      reports += isReported(30, DAY / 10) ? 1 : 0;
    }
    assertThat(reports).as("in 13% of growth, while the model lacks it").isBetween(4, 6);
    assertThat(DetectCommonValuesStage.underrated(workers).size()).isOne();
  }

  @Test
  void aFloodIsReportedAtOnceInACorpusOfAnySize() {
    assertThat(isReported(20, 30 * DAY)).isFalse();
    assertThat(isReported(5000, DAY)).isTrue();
  }

  @Test
  void aTrickleIsReportedAcrossSmallEpochs() {
    assertThat(isReported(200, 30 * DAY)).isFalse();
    assertThat(isReported(20, 1000)).isFalse();
    boolean reported = false;
    for (int epoch = 0; epoch < 30; epoch++) {
      reported |= isReported(20, 1000);
    }
    assertThat(reported).isTrue();
  }

  /** Runs an epoch of so many mentions, some of which are strangers with the identifier. */
  private boolean isReported(int holders, long mentions) {
    List<Mention> strangers = new ArrayList<>();
    for (int i = 0; i < holders; i++) {
      StringBuilder name = new StringBuilder("Maria ");
      random.ints(9, 'a', 'z' + 1).forEach(name::appendCodePoint);
      Map<String, String> attrs = Map.of("identifier", "QX7741203");
      strangers.add(
          new Mention("m" + sent++, null, Mention.Type.PERSON, name.toString(), attrs, null));
    }
    workers.run(
        new ReadMentionsStage(
            source(strangers),
            Long.MAX_VALUE,
            new DetectCommonValuesStage.ModelToCheck(null, null)));
    Counters counters =
        workers.run(
            IGNORE_BODIES.then(new DetectCommonValuesStage(model, corpus, corpus + mentions, 1)));
    corpus += mentions;
    return !DetectCommonValuesStage.reported(counters).isEmpty();
  }
}
