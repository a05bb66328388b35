package coref.model.fitting;

import coref.model.Hashes;
import coref.model.Mention;
import coref.model.Model;
import coref.model.factors.FieldWeights;
import coref.model.factors.Marks;
import coref.model.factors.Noise;
import coref.model.factors.Weights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Estimates the weights of one type of mention, taking a partition of the sample for the truth. */
public final class Fit {
  /** The world is larger than a small corpus: this many more entities could have been in it. */
  static final int UNSEEN_ENTITIES = 100;

  private static final double MOST_ODDS = 5;
  private static final double SPLIT = 0.5;

  private final Mention.Type type;
  private final long corpusSize;
  private final List<Observation> observations;

  public Fit(Mention.Type type, long corpusSize, List<Observation> observations) {
    this.type = type;
    this.corpusSize = corpusSize;
    this.observations = observations;
  }

  public List<Observation> observations() {
    return observations;
  }

  /** Weights to start from: a name with n mentions is taken for the square root of n people. */
  public Weights guess() {
    Map<Long, Integer> counts = new HashMap<>();
    long[] names = new long[observations.size()];
    for (int i = 0; i < names.length; i++) {
      List<String> words = observations.get(i).features().name().words();
      names[i] = Marks.wholeName(words, type == Mention.Type.PERSON);
      counts.merge(names[i], 1, Integer::sum);
    }
    Map<Long, Integer> seen = new HashMap<>();
    long[] entities = new long[names.length];
    for (int i = 0; i < names.length; i++) {
      int people =
          type == Mention.Type.PERSON ? (int) StrictMath.pow(counts.get(names[i]), SPLIT) : 1;
      entities[i] = Hashes.of(names[i], seen.merge(names[i], 1, Integer::sum) % people);
    }
    return estimate(group(entities), List.of());
  }

  /** The weights under which a partition of {@link #observations} is likely. */
  public Weights estimate(int[] partition) {
    List<List<Observation>> entities = group(Arrays.stream(partition).asLongStream().toArray());
    return estimate(entities, entities);
  }

  /**
   * @param entities for counting how common values are
   * @param examples for learning how the mentions of an entity differ
   */
  private Weights estimate(List<List<Observation>> entities, List<List<Observation>> examples) {
    boolean person = type == Mention.Type.PERSON;
    Population population = Population.of(entities, corpusSize);
    Census census =
        new Census(
            examples.isEmpty() ? entities.stream().map(e -> e.subList(0, 1)).toList() : entities,
            person);
    long strangers = score(StrictMath.log(population.entities()));
    double odds =
        examples.isEmpty()
            ? 1
            : Math.max(0.05, Math.min(MOST_ODDS, (1 - population.alone()) / population.alone()));
    long prior = strangers - score(StrictMath.log(odds));

    Map<String, FieldWeights> fields = FieldFit.estimate(census, entities, examples);
    Weights rarities = new Weights(person, strangers, prior, List.of(), census.rarities(), fields);
    Namesakes.list(entities, population, rarities);
    List<Noise> noise = new NoiseFit(observations, rarities).estimate(examples);
    return new Weights(person, strangers, prior, noise, census.rarities(), fields);
  }

  static long score(double nats) {
    return Math.round(nats * Model.NAT);
  }

  private List<List<Observation>> group(long[] labels) {
    Map<Long, List<Observation>> entities = new LinkedHashMap<>();
    for (int i = 0; i < labels.length; i++) {
      entities.computeIfAbsent(labels[i], label -> new ArrayList<>()).add(observations.get(i));
    }
    return new ArrayList<>(entities.values());
  }
}
