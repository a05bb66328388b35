package coref.inference.stages.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.InMemoryWorkers;
import coref.dataflow.plan.Pipeline;
import coref.inference.TestPopulation;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.Slice;
import coref.model.Model;
import coref.model.ValueOccurrence;
import coref.model.mentions.Mention;
import coref.model.tuning.Tuning;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
final class DerivedTableRebuildTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** An export has no sketches, and too few of the holders are in the fit's sample. */
  @Test
  void aRestoreThatFitsItsOwnModelFindsThePlaceholdersOfTheWholeCorpus() {
    List<Mention> mentions =
        IntStream.range(0, 120_000)
            .mapToObj(i -> company("m" + i, i < 120 ? Map.of("identifier", "KQZW7") : Map.of()))
            .toList();
    InferenceSettings settings = InferenceSettings.STANDARD.withSliceMentions(20_000);
    InMemoryModelStore models = new InMemoryModelStore();
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 2)) {
      new BodyImporter(workers, settings).mentions(TestPopulation.source(mentions));
      workers.run(
          (shard, exchange, counters) ->
              shard.scan(
                  InferenceTables.MENTIONS,
                  (handle, row) -> {
                    byte[] alone = new Assignment(handle, EntityIds.NONE).toRow();
                    shard.put(InferenceTables.of(0).assignments(), handle, alone);
                    return true;
                  }));

      ResolutionState restored =
          new DerivedTableRebuild(models, settings, new Passes(workers), Tuning.NONE)
              .run(ResolutionState.EMPTY, null);

      Model model = models.load(restored.model().address());
      long placeholder = ValueOccurrence.of(mentions.get(0), null).get(0).value();
      assertThat(model.commonValues().count(placeholder)).isPositive();
    }
  }

  private Mention company(String id, Map<String, String> attrs) {
    String name =
        random.ints(9, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
    return new Mention(id, null, Mention.Type.COMPANY, name, attrs, null);
  }

  private record Passes(InMemoryWorkers workers) implements DerivedTableRebuild.PassExecutor {
    @Override
    public <T> T run(boolean bounded, Function<Pipeline, T> stages) {
      Pipeline pipeline = new Pipeline(workers);
      T result = stages.apply(pipeline);
      pipeline.await();
      workers.endEpoch();
      return result;
    }

    @Override
    public void finishPass(Pipeline pipeline, ResolutionState resolution, Slice slice) {}

    @Override
    public DerivedTableRebuild.MentionCheck mentionCheck() {
      return mention -> {};
    }

    @Override
    public void reset() {}
  }
}
