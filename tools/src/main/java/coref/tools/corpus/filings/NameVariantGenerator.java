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

  static String write(TrueEntity entity, int date, FilingSource source, SeededRandom dice) {
    if (entity instanceof Person person && person.circle().kind() == Kind.HOT_NAME) {
      return ordered(person.name(date).given().usual(), person.name(date).family().usual(), dice);
    }
    String name =
        entity instanceof Person person
            ? person(person, person.name(date), source, dice)
            : company(((Company) entity).name(date), source, dice);
    name =
        TypoGenerator.typo(
            dice.chance(0.3) ? AsciiFolding.withoutAccents(name) : name, dice, TYPOS);
    return dice.chance(source == FilingSource.PRESS ? 0 : 0.15)
        ? name.toUpperCase(Locale.ROOT)
        : name;
  }

  private static String person(
      Person person, PersonName name, FilingSource source, SeededRandom dice) {
    if (!name.family().script().isEmpty() && dice.chance(0.22)) {
      return inOwnScript(name, dice);
    }
    double informality = name.given().script().isEmpty() ? person.informality() : 0.3;
    String given = name.given().spell(dice, source == FilingSource.PRESS ? 0.5 : informality);
    String family = name.family().spell(dice, name.family().script().isEmpty() ? 0.08 : 0.2);
    if (name.familyFirst()) {
      return dice.chance(0.5) ? family + " " + given : ordered(given, family, dice);
    }
    if (family.lastIndexOf(' ') > 4 && dice.chance(0.25)) {
      family = family.substring(0, family.lastIndexOf(' '));
    }
    String forenames = forenames(given, name.middle(), source, dice);
    if (name.junior() && dice.chance(0.35)) {
      return forenames + " " + family + (dice.chance(0.5) ? " Jr" : ", Jr.");
    }
    if (dice.chance(0.07)) {
      return (dice.chance(0.1) ? "Dr " : person.isWoman() ? "Ms " : "Mr ")
          + forenames
          + " "
          + family;
    }
    return ordered(forenames, family, dice);
  }

  private static String forenames(
      String given, WordSpellings middle, FilingSource source, SeededRandom dice) {
    boolean formal = source != FilingSource.PRESS && source != FilingSource.TENDER;
    boolean withMiddle = !middle.isEmpty() && dice.chance(formal ? 0.65 : 0.2);
    if (dice.chance(formal ? 0.07 : 0.16)) {
      return given.charAt(0) + (withMiddle ? ". " + middle.usual().charAt(0) + "." : ".");
    }
    if (!withMiddle) {
      return given;
    }
    return given
        + " "
        + (dice.chance(0.35) ? middle.usual().charAt(0) + "." : middle.spell(dice, 0.05));
  }

  private static String ordered(String forenames, String family, SeededRandom dice) {
    if (!dice.chance(0.22)) {
      return forenames + " " + family;
    }
    return dice.chance(0.8)
        ? family + ", " + forenames
        : family.toUpperCase(Locale.ROOT) + " " + forenames;
  }

  private static String inOwnScript(PersonName name, SeededRandom dice) {
    if (name.familyFirst()) {
      return name.family().script() + name.given().script();
    }
    String middle = name.middle().isEmpty() || dice.chance(0.3) ? "" : " " + name.middle().script();
    return name.given().script() + middle + " " + name.family().script();
  }

  private static String company(CompanyName name, FilingSource source, SeededRandom dice) {
    boolean casual = source == FilingSource.PRESS;
    String brand = name.brand().usual();
    StringBuilder written = new StringBuilder(dice.chance(0.3) ? brand.replace("&", "and") : brand);
    if (!name.trade().isEmpty() && !dice.chance(casual ? 0.25 : 0.03)) {
      written.append(' ').append(name.trade().spell(dice, 0.2));
    }
    if (!name.sister().isEmpty() && !dice.chance(casual ? 0.15 : 0.02)) {
      written.append(' ').append(name.sister().spell(dice, 0.2));
    }
    if (!dice.chance(casual ? 0.7 : 0.12)) {
      written.append(' ').append(name.legalForm().spell(dice, 0.4));
    }
    return written.toString();
  }
}
