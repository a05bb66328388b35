package coref.model.fitting;

import coref.model.Hashes;
import coref.model.Model;
import coref.model.factors.FieldWeights;
import coref.model.factors.Marks;
import coref.model.factors.Noise;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.Field;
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

  private final boolean person;
  private final long corpusSize;
  private final List<Observation> observations;

  public Fit(boolean person, long corpusSize, List<Observation> observations) {
    this.person = person;
    this.corpusSize = corpusSize;
    this.observations = observations;
  }

  public List<Observation> observations() {
    return observations;
  }

  /**
   * Weights to start from. They take a company's name for one company, and a person's name with n
   * mentions for up to the square root of n people.
   */
  public Weights guess() {
    Map<Long, Integer> counts = new HashMap<>();
    long[] labels = new long[observations.size()];
    for (int i = 0; i < labels.length; i++) {
      labels[i] = Marks.wholeName(observations.get(i).features().name().words(), person);
      counts.merge(labels[i], 1, Integer::sum);
    }
    for (int i = 0; person && i < labels.length; i++) {
      int people = (int) Math.sqrt(counts.get(labels[i]));
      labels[i] = Hashes.of(labels[i], Math.floorMod(hint(observations.get(i).features()), people));
    }
    List<List<Observation>> entities = group(labels);
    // Guessed entities are mixtures, and would seem to have every value. One mention stands for
    // each.
    Census census =
        new Census(entities.stream().map(entity -> entity.subList(0, 1)).toList(), person);
    return estimate(census, entities, List.of());
  }

  /** The weights under which a partition of {@link #observations} is likely. */
  public Weights estimate(int[] partition) {
    List<List<Observation>> entities = group(Arrays.stream(partition).asLongStream().toArray());
    return estimate(new Census(entities, person), entities, entities);
  }

  /**
   * @param entities for counting entities and namesakes
   * @param examples for learning how the mentions of an entity differ; none for a guess
   */
  private Weights estimate(
      Census census, List<List<Observation>> entities, List<List<Observation>> examples) {
    Population population = Population.of(entities, corpusSize);
    long strangers = score(StrictMath.log(population.entities()));
    long against = strangers - (examples.isEmpty() ? 0 : score(StrictMath.log(population.odds())));
    Map<String, FieldWeights> fields = FieldFit.estimate(census, entities, examples);

    // The rest is measured with the weights so far.
    Weights soFar = new Weights(person, strangers, against, List.of(), census.rarities(), fields);
    Namesakes.list(entities, population, soFar);
    List<Noise> noise = NoiseFit.estimate(observations, examples, soFar);
    return new Weights(person, strangers, against, noise, census.rarities(), fields);
  }

  /** From 1, if no mention has a birth date or an identifier, to 0, if a quarter have. */
  static double lack(double coded) {
    return Math.max(0, 1 - 4 * coded);
  }

  /** What each of an entity's mentions counts for in a rate, so that no giant decides alone. */
  static double vote(long mentions) {
    return Math.min(1, 10.0 / mentions);
  }

  static long score(double nats) {
    return Math.round(nats * Model.NAT);
  }

  /** Equal for mentions that are likely of one person, given that their names are. */
  private static long hint(Features features) {
    String code = features.birthDate() != null ? features.birthDate() : features.identifier();
    if (code != null) {
      return Hashes.of(code);
    }
    long hash = 0;
    for (Field field : features.fields()) {
      hash = Hashes.of(hash, Arrays.hashCode(field.tokens()));
    }
    return hash;
  }

  private List<List<Observation>> group(long[] labels) {
    Map<Long, List<Observation>> entities = new LinkedHashMap<>();
    for (int i = 0; i < labels.length; i++) {
      entities.computeIfAbsent(labels[i], label -> new ArrayList<>()).add(observations.get(i));
    }
    return new ArrayList<>(entities.values());
  }
}
