package coref.inference.stages.fitting;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Workers;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.WorkCounter;
import coref.inference.sampler.Sampler;
import coref.inference.sampler.SamplerSettings;
import coref.inference.stages.admission.DetectCommonValuesStage;
import coref.inference.stages.admission.MentionInput;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.SourceClassifier;
import coref.model.Summary;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.fitting.WordCounts;
import java.util.ArrayList;
import java.util.List;

/** Fits a model to the shards' mentions, with the sampler as its search. */
public final class ModelFitter {
  private ModelFitter() {}

  /** A first sample shows the sources. Only if there are several is each of them sampled anew. */
  private static TrainingSampleBySource surveyStored(Workers workers, Counters counts) {
    List<TrainingSample> pooled = collectSample(workers, SourceClassifier.ONE, counts).samples();
    SourceClassifier sources = pooled.get(0).sources();
    return sources.count() == 1
        ? new TrainingSampleBySource(sources, pooled)
        : collectSample(workers, sources, new Counters());
  }

  /** Of the stored mentions. */
  public static TrainingSampleBySource collectSample(Workers workers, Counters counts) {
    TrainingSampleBySource sample = surveyStored(workers, counts);
    List<TrainingSample> thin = sample.samples().stream().filter(TrainingSample::isSparse).toList();
    if (!thin.isEmpty()) {
      WordCounts words = CountWordsStage.runOn(workers);
      thin.forEach(own -> own.setWords(words));
    }
    return sample;
  }

  /** Of the stored mentions and these, which are taken to be of the same kinds of source. */
  public static TrainingSampleBySource collectSample(Workers workers, MentionInput unread) {
    TrainingSampleBySource sample = surveyStored(workers, new Counters());
    WordCounts words = SampleUnreadMentionsStage.addTo(sample, unread, workers);
    sample.samples().stream().filter(TrainingSample::isSparse).forEach(own -> own.setWords(words));
    return sample;
  }

  private static TrainingSampleBySource collectSample(
      Workers workers, SourceClassifier sources, Counters counts) {
    TrainingSampleBySource sample = new TrainingSampleBySource(sources, 1);
    Counters counters = workers.run(new CollectTrainingSampleStage(sources));
    counters.payloads().forEach(sample::merge);
    counters.sums().forEach(counts::add);
    return sample;
  }

  public static Model fit(TrainingSampleBySource sample) {
    return Model.fit(sample, ModelFitter::partition)
        .with(
            DetectCommonValuesStage.sharedIn(
                sample.samples().stream().flatMap(own -> own.uniformMentions().stream())));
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
