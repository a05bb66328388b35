package coref.inference;

import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Model;
import coref.model.Summary;
import coref.model.TrainingSample;
import coref.model.mentions.Mention;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A small, noisy population for tests: namesakes, moves, typos and missing attributes. */
public final class TestPopulation {
  private static final String[] GIVEN = {
    "Maria", "John", "Wei", "Amara", "Olga", "Peter", "Aiko", "Lucas", "Fatima", "Henry", "Ines",
    "Noah"
  };
  private static final String[] SYLLABLES = {
    "ka", "for", "mil", "ton", "ber", "gan", "ros", "vic", "lan", "dor", "sen", "mur", "pol", "wick"
  };

  /** Fitted once, to a population like those that the tests draw. */
  public static final Model MODEL = fit(new TestPopulation(1).mentions("m", 3000, 700));

  private final SplittableRandom random;

  public TestPopulation(long seed) {
    random = new SplittableRandom(seed);
  }

  /** A new seed, printed so that a failure can be repeated with -Dseed=. */
  public static long seed() {
    long seed = Long.getLong("seed", new SplittableRandom().nextLong());
    System.out.println("-Dseed=" + seed);
    return seed;
  }

  /** Mentions of so many people, a few of whom have very many. */
  public List<Mention> mentions(String prefix, int count, int people) {
    return IntStream.range(0, count)
        .mapToObj(i -> mention(prefix + i, (int) (people * Math.pow(random.nextDouble(), 3)), 0))
        .toList();
  }

  public Mention mention(String id, int person, long revision) {
    SplittableRandom traits = new SplittableRandom(person);
    String given = GIVEN[traits.nextInt(GIVEN.length)];
    String family = word(traits, 2);
    String born =
        "19%d-0%d-%d"
            .formatted(traits.nextInt(40, 99), traits.nextInt(1, 9), traits.nextInt(10, 28));
    String identifier = Long.toString(traits.nextLong(10_000_000, 99_999_999));
    SplittableRandom home = random.nextInt(4) == 0 ? traits.split() : traits;
    Map<String, String> attrs = new TreeMap<>();
    attrs.put("birth_date", born);
    attrs.put("identifier", identifier);
    attrs.put("address", home.nextInt(1, 200) + " " + word(home, 3) + " Road");
    attrs.put("city", word(home, 2));
    attrs.keySet().removeIf(key -> random.nextInt(5) < 2);
    String name =
        switch (random.nextInt(10)) {
          case 0 -> given.charAt(0) + ". " + family;
          case 1 -> given + " " + family.substring(0, family.length() - 1) + "x";
          default -> given + " " + family;
        };
    return new Mention(id, null, Mention.Type.PERSON, name, attrs, null, revision, Map.of());
  }

  private static String word(SplittableRandom random, int syllables) {
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < syllables; i++) {
      word.append(SYLLABLES[random.nextInt(SYLLABLES.length)]);
    }
    return word.toString();
  }

  public static MentionInput source(List<Mention> mentions) {
    return (part, parts, consumer) -> {
      for (int i = part; i < mentions.size(); i += parts) {
        consumer.accept(mentions.get(i));
      }
    };
  }

  /** One entity's score, from its raw mentions. */
  public static long score(Model model, Collection<Mention> entity) {
    Summary sum = model.empty();
    entity.forEach(mention -> sum.add(model.summarize(mention)));
    return sum.score();
  }

  private static Model fit(List<Mention> mentions) {
    TrainingSample sample = new TrainingSample(1);
    mentions.forEach(sample::offer);
    return ModelFitter.fit(sample);
  }
}
