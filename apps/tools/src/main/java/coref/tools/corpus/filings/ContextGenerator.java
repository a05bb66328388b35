package coref.tools.corpus.filings;

import coref.tools.corpus.world.Company;
import coref.tools.corpus.world.SeededRandom;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The text around a mention. Much of it is boilerplate, which strangers share. */
final class ContextGenerator {
  private static final List<String> MONTHS =
      Arrays.stream(Month.values()).map(m -> m.getDisplayName(TextStyle.FULL, Locale.UK)).toList();
  private static final List<String> BOILERPLATE =
      List.of(
          "The information given is correct to the best of the presenter's knowledge.",
          "Notice is hereby given under the Act.",
          "Delivered electronically and authenticated.",
          "All enquiries should be sent to the registrar.",
          "Any objection must be lodged within 28 days.",
          "This entry replaces all earlier entries.");
  private static final Map<FilingSource, List<String>> PERSON_EVENTS =
      Map.of(
          FilingSource.REGISTER,
          List.of(
              "was appointed director",
              "resigned as director",
              "holds significant control",
              "is confirmed as an officer"),
          FilingSource.LICENCE,
          List.of("applied for a licence", "renewed a permit", "is the responsible person"),
          FilingSource.LAND,
          List.of("is the registered proprietor", "transferred the title", "granted a charge"),
          FilingSource.COURT,
          List.of("appeared as defendant", "filed a claim", "gave evidence"),
          FilingSource.TENDER,
          List.of("signed the bid", "is the contact for the contract"),
          FilingSource.PRESS,
          List.of("declined to comment", "announced an expansion", "spoke at the opening"));
  private static final Map<FilingSource, List<String>> COMPANY_EVENTS =
      Map.of(
          FilingSource.REGISTER,
          List.of(
              "filed its confirmation statement", "filed annual accounts", "changed its officers"),
          FilingSource.LICENCE,
          List.of("was granted a licence", "renewed a permit"),
          FilingSource.LAND,
          List.of("acquired the freehold", "holds a charge over the property"),
          FilingSource.COURT,
          List.of("is the respondent", "presented a petition"),
          FilingSource.TENDER,
          List.of("was awarded the contract", "submitted a bid"),
          FilingSource.PRESS,
          List.of("reported higher sales", "is to cut jobs", "opened new premises"));

  private ContextGenerator() {}

  /** A short remark, for a mention whose facts are in its attributes. */
  static String remark(boolean person, Filing filing, SeededRandom random) {
    String event = random.pick((person ? PERSON_EVENTS : COMPANY_EVENTS).get(filing.source()));
    if (filing.revealedEvidence() == Filing.RevealedEvidence.NONE
        && random.chance(filing.source() == FilingSource.PRESS ? 0.9 : 0.2)) {
      return event + business(filing.subject(), random);
    }
    return random.chance(0.25) ? event + ". " + random.pickSkewed(BOILERPLATE) : event;
  }

  /** A passage that holds the facts too, for a mention that has no attributes. */
  static String passage(
      String name,
      boolean person,
      Map<GeneratedAttribute, String> facts,
      Filing filing,
      SeededRandom random) {
    StringBuilder text = new StringBuilder(400).append(name);
    Clauses clauses = new Clauses(text, facts, random);
    clauses.add(GeneratedAttribute.FORMER_NAME, ", formerly ", ", previously known as ");
    clauses.add(GeneratedAttribute.OCCUPATION, ", ", ", by occupation ");
    facts.computeIfPresent(
        GeneratedAttribute.BIRTH_DATE, (fact, date) -> random.chance(0.7) ? inWords(date) : date);
    clauses.add(GeneratedAttribute.BIRTH_DATE, ", born ", ", date of birth ");
    clauses.add(GeneratedAttribute.BIRTH_PLACE, ", a native of ", ", originally from ");
    clauses.add(GeneratedAttribute.INCORPORATED, ", incorporated ", ", founded ");
    clauses.add(
        GeneratedAttribute.ADDRESS, ", of ", person ? ", residing at " : ", whose office is at ");
    clauses.add(GeneratedAttribute.CITY, ", ", " in ");
    clauses.add(GeneratedAttribute.POSTCODE, " ", ", ");
    clauses.add(GeneratedAttribute.IDENTIFIER, ", number ", ", registered as ");
    text.append(", ")
        .append(random.pick((person ? PERSON_EVENTS : COMPANY_EVENTS).get(filing.source())));
    clauses.add(GeneratedAttribute.ORG, " for ", " on behalf of ");
    if (filing.revealedEvidence() == Filing.RevealedEvidence.NONE && random.chance(0.7)) {
      text.append(business(filing.subject(), random));
    }
    facts.computeIfPresent(
        GeneratedAttribute.ASSOCIATES, (fact, names) -> names.replace(";", " and "));
    clauses.add(GeneratedAttribute.ASSOCIATES, ". Also named: ", ", together with ");
    clauses.add(GeneratedAttribute.PHONE, ". Telephone ", ". Call ");
    clauses.add(GeneratedAttribute.EMAIL, ". Write to ", ". Email ");
    return text.append(". ").append(random.pickSkewed(BOILERPLATE)).toString();
  }

  private static String business(Company company, SeededRandom random) {
    String speciality = company.speciality(random);
    return switch (random.nextBelow(3)) {
      case 0 -> " in connection with " + speciality + " and " + company.speciality(random);
      case 1 -> " concerning the " + company.product(random) + " " + speciality + " project";
      default -> " after work on " + speciality + " at the " + company.product(random) + " site";
    };
  }

  private static String inWords(String date) {
    if (date.length() < 7 || date.charAt(4) != '-') {
      return date;
    }
    String month = MONTHS.get(Integer.parseInt(date, 5, 7, 10) - 1) + " " + date.substring(0, 4);
    return date.length() == 7 ? month : Integer.parseInt(date, 8, 10, 10) + " " + month;
  }

  private record Clauses(
      StringBuilder text, Map<GeneratedAttribute, String> facts, SeededRandom random) {
    void add(GeneratedAttribute fact, String lead, String otherLead) {
      if (facts.containsKey(fact)) {
        text.append(random.chance(0.6) ? lead : otherLead).append(facts.get(fact));
      }
    }
  }
}
