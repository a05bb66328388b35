package coref.inference.stages.fitting;

import coref.dataflow.Counters;
import coref.dataflow.Workers;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.WorkCounter;
import coref.inference.sampler.Sampler;
import coref.inference.sampler.SamplerSettings;
import coref.inference.stages.commonvalues.DetectCommonValuesStage;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.SourceClassifier;
import coref.model.Summary;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.sampling.WordCounts;
import java.util.ArrayList;
import java.util.List;

/** Fits a model to the shards' mentions, with the sampler as its search. */
public final class ModelFitter {
  /** While it is collected, a sample is held as the shards' notes, as rows, and as their index. */
  private static final int COLLECTING_EXPANSION = 3;

  private ModelFitter() {}

  /** A first sample shows the sources. Only if there are several is each of them sampled anew. */
  private static TrainingSampleBySource surveyStored(
      Workers workers, Counters counts, long fitBytes, boolean countsWords, WordCounts words) {
    int divisor = divisorFor(TrainingSample.MAX_BYTES, fitBytes);
    TrainingSampleBySource pooled = new TrainingSampleBySource(SourceClassifier.ONE, divisor);
    new CollectTrainingSampleStage(SourceClassifier.ONE, divisor, countsWords)
        .runOn(workers, pooled, words)
        .sums()
        .forEach(counts::add);
    long wholeBytes = pooled.samples().get(0).bytes() * divisor;
    pooled.shrinkToFit(fitBytes);
    SourceClassifier sources = pooled.samples().get(0).sources();
    if (sources.count() == 1) {
      return new TrainingSampleBySource(sources, pooled.samples());
    }
    // A mention can be in two parts of a sample.
    long bytes =
        Math.min(sources.count() * wholeBytes, 2 * counts.get(CollectTrainingSampleStage.BYTES));
    divisor = divisorFor(bytes, fitBytes);
    TrainingSampleBySource sample = new TrainingSampleBySource(sources, divisor);
    new CollectTrainingSampleStage(sources, divisor, /* countsWords= */ false)
        .runOn(workers, sample, words);
    sample.shrinkToFit(fitBytes);
    return sample;
  }

  static int divisorFor(long sampleBytes, long fitBytes) {
    return 1 + (int) (COLLECTING_EXPANSION * sampleBytes / fitBytes);
  }

  /** Of about so many stored mentions, and small enough to be fitted in so much memory. */
  public static TrainingSampleBySource collectSample(
      Workers workers, long mentions, Counters counts, long fitBytes) {
    WordCounts words = new WordCounts();
    TrainingSampleBySource sample =
        surveyStored(workers, counts, fitBytes, TrainingSample.isSparseAmong(mentions), words);
    sparseIn(sample).forEach(own -> own.setWords(words));
    return sample;
  }

  /** The samples that need the counts of the words. */
  static List<TrainingSample> sparseIn(TrainingSampleBySource sample) {
    return sample.samples().stream().filter(TrainingSample::isSparse).toList();
  }

  public static Model fit(TrainingSampleBySource sample) {
    Model model = Model.fit(sample, ModelFitter::partition);
    return model.with(
        DetectCommonValuesStage.sharedIn(
            sample.samples().stream().flatMap(own -> own.uniformMentions().stream()),
            model.reader()));
  }

  public static Model fit(TrainingSample sample) {
    return Model.fit(sample, ModelFitter::partition);
  }

  /** One worker owns every mention. */
  public static int[] partition(Model model, List<Summary> mentions) {
    List<MoveUnit> units = new ArrayList<>(mentions.size());
    mentions.forEach(mention -> units.add(MoveUnit.newMention(units.size(), mention)));
    OwnedEntities entities = new OwnedEntities(model, Sampler.initializationOrder(units));
    Sampler sampler = new Sampler(entities, SamplerSettings.STANDARD, 0, new WorkCounter());
    sampler.initialize();
    sampler.finishGreedily();
    int[] entityOf = new int[mentions.size()];
    int entity = 0;
    for (int[] members : entities.partition()) {
      for (int member : members) {
        entityOf[(int) entities.unit(member).handle()] = entity;
      }
      entity++;
    }
    return entityOf;
  }
}
