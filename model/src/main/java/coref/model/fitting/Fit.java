package coref.model.fitting;

import coref.model.codec.Hashes;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.Marks;
import coref.model.comparison.Vocabulary;
import coref.model.factors.FieldWeights;
import coref.model.factors.Noise;
import coref.model.factors.Weights;
import coref.model.features.Features;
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
  private final NameWords nameWords;
  private final TextFit texts;
  private final List<List<String[]>> variants;

  public Fit(
      boolean person, long corpusSize, List<Observation> observations, NameVariants variants) {
    this.variants = person ? variants.byPerson() : List.of();
    this.person = person;
    this.corpusSize = corpusSize;
    this.observations = observations;
    nameWords = new NameWords(observations, corpusSize);
    texts = new TextFit(observations);
  }

  public List<Observation> observations() {
    return observations;
  }

  /** Weights to start from, by a guess at how many entities {@linkplain Bearers bear} each name. */
  public Weights guess() {
    Map<Long, Bearers> names = new HashMap<>();
    long[] labels = new long[observations.size()];
    for (int i = 0; i < labels.length; i++) {
      Features features = observations.get(i).features();
      labels[i] = Marks.wholeName(features.name().words(), person);
      names.computeIfAbsent(labels[i], name -> new Bearers()).add(features);
    }
    for (int i = 0; i < labels.length; i++) {
      Features features = observations.get(i).features();
      int bearer =
          names
              .get(labels[i])
              .which(features, person ? nameWords.doubt(features.name().words()) : 0);
      labels[i] = Hashes.of(labels[i], bearer);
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
    // A guess may only make the first search more careful: where few names repeat, few entities do.
    double odds = examples.isEmpty() ? Math.min(1, population.odds()) : population.odds();
    long against = strangers - score(StrictMath.log(odds));
    Map<String, FieldWeights> fields = FieldFit.estimate(census, entities, examples, population);

    // The rest is measured with the weights so far.
    Weights soFar = new Weights(person, strangers, against, List.of(), census.rarities(), fields);
    census.rarities().put(Marks.MENTIONS, StrictMath.log1p((double) corpusSize));
    texts.list(census.rarities());
    DateFit.list(observations, census.rarities());
    Series.list(observations, population, census.rarities());
    Namesakes.list(nameWords, entities, population, soFar);
    DocumentFit.list(observations, population, soFar);
    Vocabulary vocabulary = VocabularyFit.estimate(entities, variants, soFar);
    List<Noise> noise = NoiseFit.estimate(observations, examples, vocabulary, soFar);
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
    return Math.round(nats * FixedPoint.NAT);
  }

  private List<List<Observation>> group(long[] labels) {
    Map<Long, List<Observation>> entities = new LinkedHashMap<>();
    for (int i = 0; i < labels.length; i++) {
      entities.computeIfAbsent(labels[i], label -> new ArrayList<>()).add(observations.get(i));
    }
    return new ArrayList<>(entities.values());
  }
}
