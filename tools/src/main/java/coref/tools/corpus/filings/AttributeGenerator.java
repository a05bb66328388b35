package coref.tools.corpus.filings;

import coref.tools.corpus.filings.Filing.RevealedEvidence;
import coref.tools.corpus.world.AsciiFolding;
import coref.tools.corpus.world.BasePeriod;
import coref.tools.corpus.world.Community.Kind;
import coref.tools.corpus.world.Company;
import coref.tools.corpus.world.Person;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.StreetAddress;
import coref.tools.corpus.world.TrueEntity;
import java.time.LocalDate;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What one mention says of its entity: a part of the truth, some of it shared, some of it wrong.
 */
final class AttributeGenerator {
  private static final List<String> PLACEHOLDERS = List.of("N/A", "unknown", "000000000", "-");

  private final Map<GeneratedAttribute, String> facts = new EnumMap<>(GeneratedAttribute.class);
  private final Filing filing;
  private final FilingSource source;
  private final SeededRandom dice;

  private AttributeGenerator(Filing filing, SeededRandom dice) {
    this.filing = filing;
    this.dice = dice;
    source = filing.source();
  }

  /** {@code org} is the filing's subject, as it is written there. */
  static Map<GeneratedAttribute, String> of(
      TrueEntity entity, Filing filing, String org, SeededRandom dice) {
    AttributeGenerator facts = new AttributeGenerator(filing, dice);
    if (filing.clue() != RevealedEvidence.NONE) {
      facts.clue(entity);
    } else if (entity instanceof Person person) {
      facts.person(person, org);
    } else {
      facts.company((Company) entity);
    }
    return facts.facts;
  }

  private void clue(TrueEntity entity) {
    address(entity.address(filing.date()), true);
    if (filing.clue() != RevealedEvidence.EMAIL) {
      facts.put(GeneratedAttribute.PHONE, entity.phone().written(dice));
    }
    if (filing.clue() != RevealedEvidence.PHONE) {
      facts.put(GeneratedAttribute.EMAIL, entity.email());
    }
    if (filing.clue() == RevealedEvidence.ALL) {
      facts.put(GeneratedAttribute.IDENTIFIER, entity.identifier());
      if (entity instanceof Person person) {
        facts.put(GeneratedAttribute.BIRTH_DATE, person.birthDate().toString());
      } else {
        facts.put(GeneratedAttribute.INCORPORATED, ((Company) entity).incorporated().toString());
      }
      formerName(entity);
    }
  }

  private void person(Person person, String org) {
    if (dice.chance(source.birthDate)) {
      facts.put(
          GeneratedAttribute.BIRTH_DATE, birthDate(TypoGenerator.date(person.birthDate(), dice)));
    }
    boolean atWork =
        source == FilingSource.TENDER || (source == FilingSource.REGISTER && dice.chance(0.3));
    int date = filing.date();
    address(
        atWork ? filing.subject().address(date) : person.address(date),
        dice.chance(source.address));
    if (dice.chance(source.identifier)) {
      identifier(person);
    }
    if (dice.chance(source.contact)) {
      contact(person, atWork);
    }
    if (dice.chance(source.namesCompany)) {
      facts.put(GeneratedAttribute.ORG, org);
    }
    if (dice.chance(source.occupation)) {
      facts.put(GeneratedAttribute.OCCUPATION, person.occupation(dice).spell(dice, 0.3));
    }
    if (source == FilingSource.REGISTER && dice.chance(0.4)) {
      facts.put(GeneratedAttribute.NATIONALITY, person.origin().nationality().spell(dice, 0.1));
    }
    if (source == FilingSource.LICENCE || source == FilingSource.COURT) {
      if (dice.chance(0.7)) {
        facts.put(
            GeneratedAttribute.GENDER, person.isWoman() != dice.chance(0.005) ? "female" : "male");
      }
      if (dice.chance(0.4)) {
        facts.put(GeneratedAttribute.BIRTH_PLACE, person.birthPlace().name().spell(dice, 0.2));
      }
    }
    if (source == FilingSource.REGISTER && dice.chance(0.25)) {
      formerName(person);
    }
  }

  private String birthDate(LocalDate date) {
    String iso = date.toString();
    if (!dice.chance(source.wholeBirthDate)) {
      return iso.substring(0, source == FilingSource.REGISTER ? 7 : 4);
    }
    return source == FilingSource.COURT && dice.chance(0.4)
        ? iso.substring(8) + "/" + iso.substring(5, 7) + "/" + iso.substring(0, 4)
        : iso;
  }

  private void contact(Person person, boolean atWork) {
    Company firm = person.circle().company(0);
    if (dice.chance(0.7)) {
      boolean own = dice.chance(0.6);
      facts.put(
          GeneratedAttribute.PHONE,
          (own ? person.phone() : atWork ? firm.switchboard() : person.landline(filing.date()))
              .written(dice));
    }
    if (dice.chance(0.7)) {
      String email = person.email();
      if (atWork && dice.chance(0.6)) {
        String given = AsciiFolding.slug(person.name(filing.date()).given().usual());
        email = dice.chance(0.3) ? firm.email() : given + "@" + firm.domain();
      }
      facts.put(GeneratedAttribute.EMAIL, TypoGenerator.typo(email, dice, 0.02));
    }
  }

  private void company(Company company) {
    int date = filing.date();
    boolean official = source == FilingSource.REGISTER || source == FilingSource.COURT;
    StreetAddress address;
    if (company.circle().kind() == Kind.GIANT && !official) {
      address = company.branch(dice);
    } else {
      address = official ? company.address(date) : company.tradingAddress(date);
    }
    address(address, dice.chance(source.address));
    if (dice.chance(source == FilingSource.PRESS ? 0.02 : official ? 0.7 : 0.4)) {
      identifier(company);
    }
    if (dice.chance(source.contact)) {
      // An agent that files for its client often leaves its own number.
      Company answering = dice.chance(0.2) ? company.circle().agent().orElse(company) : company;
      facts.put(
          GeneratedAttribute.PHONE,
          (dice.chance(0.5) ? answering.phone() : answering.switchboard()).written(dice));
      if (dice.chance(0.6)) {
        facts.put(GeneratedAttribute.EMAIL, answering.email());
      }
    }
    if (source == FilingSource.REGISTER && dice.chance(0.3)) {
      facts.put(GeneratedAttribute.INCORPORATED, company.incorporated().toString());
    }
    if (official && dice.chance(0.25)) {
      formerName(company);
    }
  }

  private void address(StreetAddress address, boolean inFull) {
    if (!inFull) {
      if (dice.chance(0.55)) {
        facts.put(GeneratedAttribute.CITY, address.town().name().spell(dice, 0.2));
      }
      return;
    }
    String line = TypoGenerator.typo(address.line(dice), dice, 0.04);
    String city = TypoGenerator.typo(address.town().name().spell(dice, 0.2), dice, 0.01);
    if (dice.chance(0.1)) {
      facts.put(GeneratedAttribute.ADDRESS, line + ", " + city + " " + address.postcode());
      return;
    }
    facts.put(GeneratedAttribute.ADDRESS, dice.chance(0.1) ? line.toUpperCase(Locale.ROOT) : line);
    facts.put(GeneratedAttribute.CITY, city);
    if (dice.chance(0.8)) {
      String postcode = TypoGenerator.typo(address.postcode(), dice, 0.015);
      facts.put(
          GeneratedAttribute.POSTCODE, dice.chance(0.15) ? postcode.replace(" ", "") : postcode);
    }
    if (dice.chance(0.15)) {
      facts.put(GeneratedAttribute.REGION, address.town().region().spell(dice, 0.4));
    }
    if (dice.chance(0.4)) {
      facts.put(GeneratedAttribute.COUNTRY, address.town().country().name().spell(dice, 0.25));
    }
  }

  private void identifier(TrueEntity entity) {
    String number = TypoGenerator.typo(entity.identifier(), dice, 0.015);
    if (dice.chance(0.1)) {
      number = number.substring(0, 4) + (dice.chance(0.5) ? " " : "-") + number.substring(4);
    }
    facts.put(GeneratedAttribute.IDENTIFIER, dice.chance(0.01) ? dice.any(PLACEHOLDERS) : number);
  }

  private void formerName(TrueEntity entity) {
    int before = BasePeriod.FIRST_DAY - 1;
    boolean changed =
        entity instanceof Person person
            ? !person.name(before).equals(person.name(filing.date()))
            : !((Company) entity).name(before).equals(((Company) entity).name(filing.date()));
    if (changed) {
      facts.put(
          GeneratedAttribute.FORMER_NAME,
          NameVariantGenerator.write(entity, before, FilingSource.REGISTER, dice));
    }
  }
}
