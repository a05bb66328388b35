package coref.workers.warmup;

import coref.model.mentions.Mention;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Filings that each name a company and a few people. They need not be realistic, but have to take
 * the branches that real ones take: repeated entities, namesakes, typos and missing attributes.
 */
final class MadeUpMentions {
  private static final List<String> GIVEN_NAMES =
      words(
          "Anna Maria Susan Elizabeth Liz Fatima Olga Mei Priya José John Robert Bob William Bill"
              + " Michael David Mohammed Ivan Wei Jürgen Иван Ольга");
  private static final List<String> SYLLABLES =
      words("ash bar cor den el fin gar hol is jan kov lin mar nor ol pet ros sten tam vic wor");
  private static final List<String> TRADES = words("Trading Holdings Media Farms Properties Group");
  private static final List<String> LEGAL_FORMS = words("Ltd Limited LLC Inc. GmbH PLC S.A.");
  private static final List<String> STREETS = words("Road Rd Street St Avenue Way");
  private static final List<String> COUNTRIES = words("GB US DE France India");
  private static final List<String> OCCUPATIONS = words("director engineer lawyer nurse farmer");
  private static final List<String> CONTEXTS =
      List.of("was appointed director", "holds significant control", "renewed a permit");

  private final SplittableRandom random = new SplittableRandom(0);
  private int filings;

  private static List<String> words(String text) {
    return List.of(text.split(" ", -1));
  }

  /** The next filings, with at least so many mentions. */
  List<Mention> next(int count) {
    List<Mention> mentions = new ArrayList<>();
    while (mentions.size() < count) {
      String doc = "filing-" + ++filings;
      int company = skewed(random, 1 + filings / 2);
      mentions.add(company(doc, company));
      for (int officer = 0; officer < 3; officer++) {
        if (random.nextBoolean()) {
          int person = random.nextInt(5) == 0 ? skewed(random, filings) : 3 * company + officer;
          mentions.add(person(doc + "#" + officer, doc, person, company));
        }
      }
    }
    return mentions;
  }

  private Mention company(String doc, int company) {
    SplittableRandom traits = new SplittableRandom(-1L - company);
    String name = companyName(traits);
    Map<String, String> attrs = contactDetails(traits);
    sometimes(attrs, 50, "identifier", Long.toString(10_000_000_000L + company * 7919L));
    return mention(doc + "#company", doc, Mention.Type.COMPANY, name, attrs);
  }

  private static String companyName(SplittableRandom traits) {
    return word(traits) + " " + oneOf(traits, TRADES) + " " + oneOf(traits, LEGAL_FORMS);
  }

  private Mention person(String id, String doc, int person, int company) {
    SplittableRandom traits = new SplittableRandom(person);
    String given = oneOf(traits, GIVEN_NAMES);
    String middle = oneOf(traits, GIVEN_NAMES);
    String family = word(traits);
    Map<String, String> attrs = contactDetails(traits);
    sometimes(attrs, 60, "birth_date", date(traits, 1940).substring(0, 7 + 3 * random.nextInt(2)));
    sometimes(attrs, 10, "identifier", "AB" + (10_000_000 + person) + "C");
    sometimes(attrs, 15, "gender", traits.nextBoolean() ? "male" : "female");
    sometimes(attrs, 25, "occupation", oneOf(traits, OCCUPATIONS));
    sometimes(attrs, 20, "associates", oneOf(traits, GIVEN_NAMES) + " " + family + ";A. Smith");
    sometimes(attrs, 70, "org", companyName(new SplittableRandom(-1L - company)));
    String name =
        switch (random.nextInt(12)) {
          case 0 -> family + ", " + given;
          case 1 -> given.charAt(0) + ". " + family;
          case 2 -> given + " " + middle.charAt(0) + ". " + family;
          case 3, 4 -> given + " " + middle + " " + family;
          case 5 -> "Dr " + given + " " + family;
          default -> given + " " + family;
        };
    return mention(id, doc, Mention.Type.PERSON, name, attrs);
  }

  private Map<String, String> contactDetails(SplittableRandom traits) {
    // Now and then the entity has moved.
    SplittableRandom home = random.nextInt(6) == 0 ? random : traits.split();
    Map<String, String> attrs = new HashMap<>();
    String street = word(home) + " " + oneOf(random, STREETS);
    sometimes(attrs, 75, "address", (random.nextInt(8) == 0 ? "Flat 2, " : "") + "12 " + street);
    sometimes(attrs, 80, "city", word(new SplittableRandom(skewed(home, 200))));
    sometimes(attrs, 60, "postcode", Integer.toString(10_000 + home.nextInt(90_000)));
    sometimes(attrs, 30, "country", oneOf(home, COUNTRIES));
    sometimes(attrs, 15, "phone", "+44 161 " + (1_000_000 + home.nextInt(9_000_000)));
    sometimes(attrs, 15, "email", word(home) + home.nextInt(1000) + "@mail.example");
    attrs.put("filed", date(random, 1975));
    attrs.put("form", "F" + random.nextInt(20));
    return attrs;
  }

  private Mention mention(
      String id, String doc, Mention.Type type, String name, Map<String, String> attrs) {
    String written =
        switch (random.nextInt(16)) {
          case 0, 1 -> name.toUpperCase(Locale.ROOT);
          case 2 -> new StringBuilder(name).deleteCharAt(random.nextInt(name.length())).toString();
          default -> name;
        };
    String context = oneOf(random, CONTEXTS) + " concerning the " + word(random) + " project.";
    return new Mention(id, doc, type, written, attrs, random.nextInt(4) == 0 ? null : context);
  }

  private void sometimes(Map<String, String> attrs, int percent, String key, String value) {
    if (random.nextInt(100) < percent) {
      attrs.put(key, value);
    }
  }

  private static String date(SplittableRandom random, int firstYear) {
    return LocalDate.of(firstYear, 1, 1).plusDays(random.nextInt(50 * 365)).toString();
  }

  private static String word(SplittableRandom random) {
    StringBuilder word = new StringBuilder();
    for (int left = 2 + random.nextInt(2); left > 0; left--) {
      word.append(oneOf(random, SYLLABLES));
    }
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }

  private static String oneOf(SplittableRandom random, List<String> choices) {
    return choices.get(skewed(random, choices.size()));
  }

  /** A number below the bound. Small ones are likelier. */
  private static int skewed(SplittableRandom random, int bound) {
    return (int) (bound * random.nextDouble() * random.nextDouble());
  }
}
