package coref.tools.corpus.filings;

import coref.tools.corpus.world.AsciiFolding;
import coref.tools.corpus.world.Community.Kind;
import coref.tools.corpus.world.Company;
import coref.tools.corpus.world.CompanyName;
import coref.tools.corpus.world.Person;
import coref.tools.corpus.world.PersonName;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.TrueEntity;
import coref.tools.corpus.world.WordSpellings;
import java.util.Locale;

/** The many ways in which one name gets written. */
final class NameVariantGenerator {
  private static final double TYPOS = 0.05;

  private NameVariantGenerator() {}

  static String write(TrueEntity entity, int date, FilingSource source, SeededRandom random) {
    if (entity instanceof Person person && person.community().kind() == Kind.HOT_NAME) {
      return ordered(person.name(date).given().usual(), person.name(date).family().usual(), random);
    }
    String name =
        entity instanceof Person person
            ? person(person, person.name(date), source, random)
            : company(((Company) entity).name(date), source, random);
    name =
        TypoGenerator.typo(
            random.chance(0.3) ? AsciiFolding.withoutAccents(name) : name, random, TYPOS);
    return random.chance(source == FilingSource.PRESS ? 0 : 0.15)
        ? name.toUpperCase(Locale.ROOT)
        : name;
  }

  private static String person(
      Person person, PersonName name, FilingSource source, SeededRandom random) {
    if (!name.family().script().isEmpty() && random.chance(0.22)) {
      return inOwnScript(name, random);
    }
    double informality = name.given().script().isEmpty() ? person.informality() : 0.3;
    String given = name.given().spell(random, source == FilingSource.PRESS ? 0.5 : informality);
    String family = name.family().spell(random, name.family().script().isEmpty() ? 0.08 : 0.2);
    if (name.familyFirst()) {
      return random.chance(0.5) ? family + " " + given : ordered(given, family, random);
    }
    if (family.lastIndexOf(' ') > 4 && random.chance(0.25)) {
      family = family.substring(0, family.lastIndexOf(' '));
    }
    String forenames = forenames(given, name.middle(), source, random);
    if (name.junior() && random.chance(0.35)) {
      return forenames + " " + family + (random.chance(0.5) ? " Jr" : ", Jr.");
    }
    if (random.chance(0.07)) {
      return (random.chance(0.1) ? "Dr " : person.isWoman() ? "Ms " : "Mr ")
          + forenames
          + " "
          + family;
    }
    return ordered(forenames, family, random);
  }

  private static String forenames(
      String given, WordSpellings middle, FilingSource source, SeededRandom random) {
    boolean formal = source != FilingSource.PRESS && source != FilingSource.TENDER;
    boolean withMiddle = !middle.isEmpty() && random.chance(formal ? 0.65 : 0.2);
    if (random.chance(formal ? 0.07 : 0.16)) {
      return given.charAt(0) + (withMiddle ? ". " + middle.usual().charAt(0) + "." : ".");
    }
    if (!withMiddle) {
      return given;
    }
    return given
        + " "
        + (random.chance(0.35) ? middle.usual().charAt(0) + "." : middle.spell(random, 0.05));
  }

  private static String ordered(String forenames, String family, SeededRandom random) {
    if (!random.chance(0.22)) {
      return forenames + " " + family;
    }
    return random.chance(0.8)
        ? family + ", " + forenames
        : family.toUpperCase(Locale.ROOT) + " " + forenames;
  }

  private static String inOwnScript(PersonName name, SeededRandom random) {
    if (name.familyFirst()) {
      return name.family().script() + name.given().script();
    }
    String middle =
        name.middle().isEmpty() || random.chance(0.3) ? "" : " " + name.middle().script();
    return name.given().script() + middle + " " + name.family().script();
  }

  private static String company(CompanyName name, FilingSource source, SeededRandom random) {
    boolean casual = source == FilingSource.PRESS;
    String brand = name.brand().usual();
    StringBuilder written =
        new StringBuilder(random.chance(0.3) ? brand.replace("&", "and") : brand);
    if (!name.trade().isEmpty() && !random.chance(casual ? 0.25 : 0.03)) {
      written.append(' ').append(name.trade().spell(random, 0.2));
    }
    if (!name.sister().isEmpty() && !random.chance(casual ? 0.15 : 0.02)) {
      written.append(' ').append(name.sister().spell(random, 0.2));
    }
    if (!random.chance(casual ? 0.7 : 0.12)) {
      written.append(' ').append(name.legalForm().spell(random, 0.4));
    }
    return written.toString();
  }
}
