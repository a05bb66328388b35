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
  private final SeededRandom random;

  private AttributeGenerator(Filing filing, SeededRandom random) {
    this.filing = filing;
    this.random = random;
    source = filing.source();
  }

  /** {@code org} is the filing's subject, as it is written there. */
  static Map<GeneratedAttribute, String> of(
      TrueEntity entity, Filing filing, String org, SeededRandom random) {
    AttributeGenerator facts = new AttributeGenerator(filing, random);
    if (filing.revealedEvidence() != RevealedEvidence.NONE) {
      facts.revealedEvidence(entity);
    } else if (entity instanceof Person person) {
      facts.person(person, org);
    } else {
      facts.company((Company) entity);
    }
    return facts.facts;
  }

  private void revealedEvidence(TrueEntity entity) {
    address(entity.address(filing.date()), true);
    if (filing.revealedEvidence() != RevealedEvidence.EMAIL) {
      facts.put(GeneratedAttribute.PHONE, entity.phone().written(random));
    }
    if (filing.revealedEvidence() != RevealedEvidence.PHONE) {
      facts.put(GeneratedAttribute.EMAIL, entity.email());
    }
    if (filing.revealedEvidence() == RevealedEvidence.ALL) {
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
    if (random.chance(source.birthDate)) {
      facts.put(
          GeneratedAttribute.BIRTH_DATE, birthDate(TypoGenerator.date(person.birthDate(), random)));
    }
    boolean atWork =
        source == FilingSource.TENDER || (source == FilingSource.REGISTER && random.chance(0.3));
    int date = filing.date();
    address(
        atWork ? filing.subject().address(date) : person.address(date),
        random.chance(source.address));
    if (random.chance(source.identifier)) {
      identifier(person);
    }
    if (random.chance(source.contact)) {
      contact(person, atWork);
    }
    if (random.chance(source.namesCompany)) {
      facts.put(GeneratedAttribute.ORG, org);
    }
    if (random.chance(source.occupation)) {
      facts.put(GeneratedAttribute.OCCUPATION, person.occupation(random).spell(random, 0.3));
    }
    if (source == FilingSource.REGISTER && random.chance(0.4)) {
      facts.put(GeneratedAttribute.NATIONALITY, person.origin().nationality().spell(random, 0.1));
    }
    if (source == FilingSource.LICENCE || source == FilingSource.COURT) {
      if (random.chance(0.7)) {
        facts.put(
            GeneratedAttribute.GENDER,
            person.isWoman() != random.chance(0.005) ? "female" : "male");
      }
      if (random.chance(0.4)) {
        facts.put(GeneratedAttribute.BIRTH_PLACE, person.birthPlace().name().spell(random, 0.2));
      }
    }
    if (source == FilingSource.REGISTER && random.chance(0.25)) {
      formerName(person);
    }
  }

  private String birthDate(LocalDate date) {
    String iso = date.toString();
    if (!random.chance(source.wholeBirthDate)) {
      return iso.substring(0, source == FilingSource.REGISTER ? 7 : 4);
    }
    return source == FilingSource.COURT && random.chance(0.4)
        ? iso.substring(8) + "/" + iso.substring(5, 7) + "/" + iso.substring(0, 4)
        : iso;
  }

  private void contact(Person person, boolean atWork) {
    Company firm = person.community().company(0);
    if (random.chance(0.7)) {
      boolean own = random.chance(0.6);
      facts.put(
          GeneratedAttribute.PHONE,
          (own ? person.phone() : atWork ? firm.switchboard() : person.landline(filing.date()))
              .written(random));
    }
    if (random.chance(0.7)) {
      String email = person.email();
      if (atWork && random.chance(0.6)) {
        String given = AsciiFolding.slug(person.name(filing.date()).given().usual());
        email = random.chance(0.3) ? firm.email() : given + "@" + firm.domain();
      }
      facts.put(GeneratedAttribute.EMAIL, TypoGenerator.typo(email, random, 0.02));
    }
  }

  private void company(Company company) {
    int date = filing.date();
    boolean official = source == FilingSource.REGISTER || source == FilingSource.COURT;
    StreetAddress address;
    if (company.community().kind() == Kind.GIANT && !official) {
      address = company.branch(random);
    } else {
      address = official ? company.address(date) : company.tradingAddress(date);
    }
    address(address, random.chance(source.address));
    if (random.chance(source == FilingSource.PRESS ? 0.02 : official ? 0.7 : 0.4)) {
      identifier(company);
    }
    if (random.chance(source.contact)) {
      // An agent that files for its client often leaves its own number.
      Company answering =
          random.chance(0.2) ? company.community().agent().orElse(company) : company;
      facts.put(
          GeneratedAttribute.PHONE,
          (random.chance(0.5) ? answering.phone() : answering.switchboard()).written(random));
      if (random.chance(0.6)) {
        facts.put(GeneratedAttribute.EMAIL, answering.email());
      }
    }
    if (source == FilingSource.REGISTER && random.chance(0.3)) {
      facts.put(GeneratedAttribute.INCORPORATED, company.incorporated().toString());
    }
    if (official && random.chance(0.25)) {
      formerName(company);
    }
  }

  private void address(StreetAddress address, boolean inFull) {
    if (!inFull) {
      if (random.chance(0.55)) {
        facts.put(GeneratedAttribute.CITY, address.town().name().spell(random, 0.2));
      }
      return;
    }
    String line = TypoGenerator.typo(address.line(random), random, 0.04);
    String city = TypoGenerator.typo(address.town().name().spell(random, 0.2), random, 0.01);
    if (random.chance(0.1)) {
      facts.put(GeneratedAttribute.ADDRESS, line + ", " + city + " " + address.postcode());
      return;
    }
    facts.put(
        GeneratedAttribute.ADDRESS, random.chance(0.1) ? line.toUpperCase(Locale.ROOT) : line);
    facts.put(GeneratedAttribute.CITY, city);
    if (random.chance(0.8)) {
      String postcode = TypoGenerator.typo(address.postcode(), random, 0.015);
      facts.put(
          GeneratedAttribute.POSTCODE, random.chance(0.15) ? postcode.replace(" ", "") : postcode);
    }
    if (random.chance(0.15)) {
      facts.put(GeneratedAttribute.REGION, address.town().region().spell(random, 0.4));
    }
    if (random.chance(0.4)) {
      facts.put(GeneratedAttribute.COUNTRY, address.town().country().name().spell(random, 0.25));
    }
  }

  private void identifier(TrueEntity entity) {
    String number = TypoGenerator.typo(entity.identifier(), random, 0.015);
    if (random.chance(0.1)) {
      number = number.substring(0, 4) + (random.chance(0.5) ? " " : "-") + number.substring(4);
    }
    facts.put(
        GeneratedAttribute.IDENTIFIER, random.chance(0.01) ? random.pick(PLACEHOLDERS) : number);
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
          NameVariantGenerator.write(entity, before, FilingSource.REGISTER, random));
    }
  }
}
