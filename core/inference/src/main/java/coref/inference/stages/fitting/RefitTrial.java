package coref.inference.stages.fitting;

import coref.model.Model;
import coref.model.Summary;
import coref.model.TrainingSampleBySource;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import coref.model.tuning.Tuning;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A new model, and whether it is worth rescoring the corpus for.
 *
 * <p>The sample's surname blocks are resolved under the old model and under the new, and the new
 * one scores both outcomes. The difference is the old model's <i>regret</i>. Counting disagreements
 * would not do: any two fits differ on the cases that are too close to call, and those add no
 * regret.
 *
 * @param regret in nats for each mention, of the type and source that have the most
 */
public record RefitTrial(Model model, double regret) {
  /** Just above that of a model of half the corpus (journal/loading-a-base.md). */
  private static final double MAX_REGRET = 0.03;

  public static RefitTrial of(Model old, TrainingSampleBySource sample) {
    Model model = ModelFitter.fit(sample).with(old.commonValues());
    return new RefitTrial(
        model,
        sample.samples().stream()
            .flatMap(own -> Arrays.stream(Mention.Type.values()).map(own::surnameBlocks))
            .mapToDouble(mentions -> regret(old.with(Tuning.NONE), model, mentions))
            .max()
            .orElseThrow());
  }

  public boolean isWorthRescoring() {
    return regret > MAX_REGRET;
  }

  private static double regret(Model old, Model model, List<Mention> mentions) {
    if (mentions.isEmpty()) {
      return 0;
    }
    long lost = score(model, model, mentions) - score(old, model, mentions);
    return (double) lost / FixedPoint.NAT / mentions.size();
  }

  private static long score(Model resolver, Model judge, List<Mention> mentions) {
    int[] entityOf =
        ModelFitter.partition(resolver, mentions.stream().map(resolver::summarize).toList());
    Map<Integer, Summary> entities = new HashMap<>();
    for (int i = 0; i < entityOf.length; i++) {
      entities
          .computeIfAbsent(entityOf[i], entity -> judge.empty())
          .add(judge.summarize(mentions.get(i)));
    }
    return entities.values().stream().mapToLong(Summary::score).sum();
  }
}
