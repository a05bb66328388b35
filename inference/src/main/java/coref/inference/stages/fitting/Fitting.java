package coref.inference.stages.fitting;

import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.moves.Effort;
import coref.inference.moves.OwnedEntities;
import coref.inference.sampler.Sampler;
import coref.inference.sampler.Tactics;
import coref.inference.stages.admission.Source;
import coref.inference.subentities.Part;
import coref.model.Model;
import coref.model.Sample;
import coref.model.SampleBySource;
import coref.model.Sources;
import coref.model.Summary;
import coref.model.fitting.WordCounts;
import java.util.ArrayList;
import java.util.List;

/** Fits a model to the shards' mentions, with the sampler as its search. */
public final class Fitting {
  private Fitting() {}

  /** A first sample shows the sources. Only if there are several is each of them sampled anew. */
  private static SampleBySource surveyStored(Workers workers, Tally counts) {
    List<Sample> pooled = survey(workers, Sources.ONE, counts).samples();
    Sources sources = pooled.get(0).sources();
    return sources.count() == 1
        ? new SampleBySource(sources, pooled)
        : survey(workers, sources, new Tally());
  }

  /** Of the stored mentions. */
  public static SampleBySource survey(Workers workers, Tally counts) {
    SampleBySource sample = surveyStored(workers, counts);
    List<Sample> thin = sample.samples().stream().filter(Sample::isThin).toList();
    if (!thin.isEmpty()) {
      WordCounts words = CountWords.runOn(workers);
      thin.forEach(own -> own.setWords(words));
    }
    return sample;
  }

  /** Of the stored mentions and these, which are taken to be of the same kinds of source. */
  public static SampleBySource survey(Workers workers, Source unread) {
    SampleBySource sample = surveyStored(workers, new Tally());
    WordCounts words = SurveyUnread.addTo(sample, unread, workers);
    sample.samples().stream().filter(Sample::isThin).forEach(own -> own.setWords(words));
    return sample;
  }

  private static SampleBySource survey(Workers workers, Sources sources, Tally counts) {
    SampleBySource sample = new SampleBySource(sources, 1);
    Tally tally = workers.run(new Survey(sources));
    tally.notes().forEach(sample::merge);
    tally.sums().forEach(counts::add);
    return sample;
  }

  public static Model fit(SampleBySource sample) {
    return Model.fit(sample, Fitting::partition)
        .with(
            CountBearers.sharedIn(sample.samples().stream().flatMap(own -> own.drawn().stream())));
  }

  public static Model fit(Sample sample) {
    return Model.fit(sample, Fitting::partition);
  }

  /** One worker owns every mention. */
  public static int[] partition(Model model, List<Summary> mentions) {
    List<Part> parts = new ArrayList<>(mentions.size());
    mentions.forEach(mention -> parts.add(Part.arrival(parts.size(), mention)));
    OwnedEntities entities = new OwnedEntities(model, Sampler.lineUp(parts));
    Sampler sampler = new Sampler(entities, Tactics.STANDARD, 0, new Effort());
    sampler.place();
    sampler.settle();
    int[] entityOf = new int[mentions.size()];
    int entity = 0;
    for (int[] members : entities.partition()) {
      for (int member : members) {
        entityOf[(int) entities.part(member).handle()] = entity;
      }
      entity++;
    }
    return entityOf;
  }
}
