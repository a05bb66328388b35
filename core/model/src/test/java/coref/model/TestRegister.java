package coref.model;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Random households and their firms, with typos and gaps, and a plain search to fit with. */
public final class TestRegister {
  private static final List<String> GIVEN =
      List.of(
          "John", "Mary", "David", "Susan", "Peter", "Helen", "Robert", "Laura", "Paul", "Grace");

  final Random random;
  private int serial;

  TestRegister(long seed) {
    random = new Random(seed);
  }

  /** A new seed for each run, unless -Dseed gives one. */
  public static long seed() {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("Repeat with -Dseed=" + seed);
    return seed;
  }

  /** Each household has two people and two firms, and each of those has four mentions. */
  List<Mention> households(int count) {
    List<Mention> mentions = new ArrayList<>();
    for (int h = 0; h < count; h++) {
      String family = word();
      Map<String, String> home =
          Map.of(
              "address", (1 + random.nextInt(99)) + " " + word() + " Road",
              "postcode", "P" + (100_000 + random.nextInt(900_000)),
              "city", "City" + random.nextInt(12));
      int given = random.nextInt(GIVEN.size());
      for (int member = 0; member < 4; member++) {
        Map<String, String> attrs = new HashMap<>(home);
        attrs.put("identifier", number());
        if (member < 2) {
          attrs.put("birth_date", date());
        }
        String name =
            member < 2
                ? GIVEN.get((given + member) % GIVEN.size()) + " " + family
                : family + (member == 2 ? " Trading Ltd" : " Holdings Ltd");
        for (int m = 0; m < 4; m++) {
          mentions.add(noisy(member < 2 ? Mention.Type.PERSON : Mention.Type.COMPANY, name, attrs));
        }
      }
    }
    return mentions;
  }

  /** A mention with some attributes missing, and sometimes a typo or an initial. */
  Mention noisy(Mention.Type type, String name, Map<String, String> attrs) {
    Map<String, String> given = new HashMap<>();
    new TreeMap<>(attrs)
        .forEach(
            (key, value) -> {
              if (random.nextInt(3) > 0) {
                given.put(key, random.nextInt(30) == 0 ? typo(value) : value);
              }
            });
    int chance = random.nextInt(12);
    String written =
        chance == 0
            ? typo(name)
            : chance == 1 ? name.charAt(0) + name.substring(name.indexOf(' ')) : name;
    return new Mention("m" + serial++, null, type, written, given, "signed for " + word());
  }

  String word() {
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < 4; i++) {
      word.append("bdfgklmnprst".charAt(random.nextInt(12)))
          .append("aeiou".charAt(random.nextInt(5)));
    }
    return word.toString();
  }

  String number() {
    return String.valueOf(100_000_000 + random.nextInt(900_000_000));
  }

  String date() {
    return "%d-%02d-%02d"
        .formatted(1940 + random.nextInt(60), 1 + random.nextInt(12), 1 + random.nextInt(28));
  }

  private String typo(String text) {
    char[] letters = text.toCharArray();
    int at = random.nextInt(letters.length);
    if (Character.isLetterOrDigit(letters[at])) {
      letters[at] =
          (char)
              (Character.isDigit(letters[at])
                  ? '0' + random.nextInt(10)
                  : 'a' + random.nextInt(26));
    }
    return new String(letters);
  }

  /** Keys and values alternate. */
  static Mention person(String name, String... attrs) {
    return mention(Mention.Type.PERSON, name, attrs);
  }

  static Mention company(String name, String... attrs) {
    return mention(Mention.Type.COMPANY, name, attrs);
  }

  private static Mention mention(Mention.Type type, String name, String... attrs) {
    Map<String, String> map = new HashMap<>();
    for (int i = 0; i < attrs.length; i += 2) {
      map.put(attrs[i], attrs[i + 1]);
    }
    return new Mention(name + List.of(attrs), null, type, name, map, null);
  }

  static TrainingSample sample(List<Mention> mentions) {
    TrainingSample sample = new TrainingSample(1);
    mentions.forEach(sample::offer);
    return sample;
  }

  static Model fit(List<Mention> mentions) {
    return Model.fit(sample(mentions), TestRegister::partition);
  }

  static Summary sum(Model model, List<Mention> mentions) {
    Summary sum = model.empty();
    mentions.forEach(mention -> sum.add(model.summarize(mention)));
    return sum;
  }

  static byte[] bytes(Summary summary) {
    ByteWriter out = new ByteWriter();
    summary.writeTo(out);
    return out.toBytes();
  }

  /** Moves mentions in and out of one entity, and checks its score and bytes after each move. */
  static void assertExactUnderRandomMoves(Model model, List<Mention> mentions) {
    Random random = new Random(seed());
    List<Mention> outside = new ArrayList<>(mentions);
    List<Mention> inside = new ArrayList<>();
    Summary entity = model.empty();
    for (int step = 0; step < 300; step++) {
      boolean adding = inside.isEmpty() || (!outside.isEmpty() && random.nextBoolean());
      List<Mention> from = adding ? outside : inside;
      Collections.shuffle(from, random);
      List<Mention> moving = from.subList(0, Math.min(from.size(), 1 + step % 5));
      Summary part = sum(model, moving);
      (adding ? inside : outside).addAll(moving);
      moving.clear();
      long expected = entity.score();
      if (adding) {
        expected += part.score() + entity.gain(part);
        entity.add(part);
      } else {
        expected -= part.score() + entity.gainOfSubset(part);
        entity.remove(part);
      }
      Summary anew = sum(model, inside);
      Summary read = model.read(new ByteReader(bytes(entity)));
      assertThat(List.of(entity.score(), anew.score(), read.score())).containsOnly(expected);
      assertThat(bytes(entity)).isEqualTo(bytes(anew));
      if (adding) {
        ByteWriter within = new ByteWriter();
        entity.writeSubset(part, within);
        assertThat(bytes(read.readSubset(new ByteReader(within.toBytes())))).isEqualTo(bytes(part));
      }
      entity = step % 3 == 0 ? read : entity;
    }
  }

  /** Each mention in turn joins the best entity that has one of its keys, if any gains. */
  static int[] partition(Model model, List<Summary> mentions) {
    List<Summary> entities = new ArrayList<>();
    Map<Long, Set<Integer>> holders = new HashMap<>();
    int[] entityOf = new int[mentions.size()];
    for (int m = 0; m < entityOf.length; m++) {
      Summary mention = mentions.get(m);
      entityOf[m] = entities.size();
      long best = 0;
      for (long key : mention.keys()) {
        for (int entity : holders.getOrDefault(key, Set.of())) {
          long gain = entities.get(entity).gain(mention);
          if (gain > best) {
            best = gain;
            entityOf[m] = entity;
          }
        }
      }
      if (best == 0) {
        entities.add(model.empty());
      }
      entities.get(entityOf[m]).add(mention);
      for (long key : mention.keys()) {
        Set<Integer> block = holders.computeIfAbsent(key, k -> new LinkedHashSet<>());
        if (block.size() < 8) {
          block.add(entityOf[m]);
        }
      }
    }
    return entityOf;
  }
}
