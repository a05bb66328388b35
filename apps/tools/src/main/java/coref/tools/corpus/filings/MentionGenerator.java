package coref.tools.corpus.filings;

import coref.model.mentions.Mention;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.corpus.world.Person;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.TrueEntity;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Writes a filing's mentions. */
public final class MentionGenerator {
  private final SeededRandom random;

  /** Whether mentions have no attributes, and their facts are in the context. */
  private final boolean textOnly;

  private final boolean severalIdentifiers;
  private final boolean inflectedNames;

  /** What the land registry writes for an identifier that it lacks; null if it writes nothing. */
  private final String placeholder;

  private final FilingCalendar calendar;
  private final double dailyPlaceholderShare;

  public MentionGenerator(CorpusSpec spec, FilingCalendar calendar) {
    CorpusProfile profile = spec.profile();
    this.calendar = calendar;
    dailyPlaceholderShare = spec.placeholderShare();
    random = new SeededRandom(spec.seed()).split("clerk");
    textOnly = profile == CorpusProfile.TEXT;
    inflectedNames = profile == CorpusProfile.NEWS;
    severalIdentifiers = profile == CorpusProfile.IDENTIFIERS;
    placeholder = profile.isVaried() ? random.split("placeholder").fillPattern("AA99999") : null;
  }

  /** One mention for each party, in their order. */
  public List<Mention> write(Filing filing) {
    SeededRandom pen = random.split(filing.first());
    return switch (filing.source()) {
      case NEWS, PATENT, COMMITTEE -> NonRegisterSources.write(filing, inflectedNames, pen);
      case HOUSEHOLD -> List.of(HouseholdList.write(filing, pen));
      case SERIES ->
          List.of(
              CompanySeries.write(
                  filing, filingAttributes(FilingSource.REGISTER, filing.date(), pen), pen));
      default -> writeInRegister(filing, pen);
    };
  }

  private List<Mention> writeInRegister(Filing filing, SeededRandom pen) {
    List<String> names = new ArrayList<>();
    String org = null;
    for (TrueEntity party : filing.parties()) {
      String name = NameVariantGenerator.write(party, filing.date(), filing.source(), pen);
      names.add(name);
      org = party.id() == filing.subject().id() ? name : org;
    }
    if (org == null) {
      org = NameVariantGenerator.write(filing.subject(), filing.date(), filing.source(), pen);
    }
    Map<String, String> stamp =
        textOnly ? Map.of() : filingAttributes(filing.source(), filing.date(), pen);
    List<Mention> mentions = new ArrayList<>(names.size());
    for (int i = 0; i < names.size(); i++) {
      Map<GeneratedAttribute, String> facts =
          AttributeGenerator.of(filing.parties().get(i), filing, org, pen);
      String associates = associates(names, i, facts.get(GeneratedAttribute.ORG));
      if (!associates.isEmpty() && pen.chance(0.75)) {
        facts.put(GeneratedAttribute.ASSOCIATES, associates);
      }
      if (placeholder != null && filing.source() == FilingSource.LAND && pen.chance(0.2)) {
        facts.putIfAbsent(GeneratedAttribute.IDENTIFIER, placeholder);
      }
      addDailyPlaceholder(filing, i, facts);
      mentions.add(mention(filing, i, names.get(i), facts, stamp, pen));
    }
    return mentions;
  }

  /** It draws from its own random numbers, so that all else stays as it is without placeholders. */
  private void addDailyPlaceholder(
      Filing filing, int party, Map<GeneratedAttribute, String> facts) {
    long number = filing.first() + party;
    int day = calendar.dayOf(number);
    if (day > 0 && !(filing.parties().get(party) instanceof Person)) {
      SeededRandom ofDay = random.split("daily placeholder").split(day);
      if (ofDay.split(number).chance(dailyPlaceholderShare)) {
        facts.put(GeneratedAttribute.IDENTIFIER, ofDay.fillPattern("AA999999"));
      }
    }
  }

  /** Attributes of the filing. They look like evidence, and say nothing of who is named. */
  private static Map<String, String> filingAttributes(
      FilingSource source, int date, SeededRandom pen) {
    String filed = LocalDate.ofEpochDay(date).toString();
    return source == FilingSource.PRESS
        ? Map.of("source", source.label)
        : Map.of("form", source.form(pen), "filed", filed);
  }

  private static String associates(List<String> names, int own, String org) {
    StringJoiner others = new StringJoiner(";");
    for (int i = 0; i < names.size(); i++) {
      if (i != own && !names.get(i).equals(org)) {
        others.add(names.get(i));
      }
    }
    return others.toString();
  }

  private Mention mention(
      Filing filing,
      int party,
      String name,
      Map<GeneratedAttribute, String> facts,
      Map<String, String> stamp,
      SeededRandom pen) {
    boolean person = filing.parties().get(party) instanceof Person;
    Map<String, String> attrs = new TreeMap<>(stamp);
    String context;
    if (textOnly) {
      context = ContextGenerator.passage(name, person, facts, filing, pen);
    } else {
      facts.forEach((fact, value) -> attrs.put(fact.key, value));
      context = pen.chance(0.7) ? ContextGenerator.remark(person, filing, pen) : null;
    }
    if (severalIdentifiers) {
      IdentifierKinds.rewrite(attrs, filing.parties().get(party), pen.split(party));
    }
    Mention.Type type = person ? Mention.Type.PERSON : Mention.Type.COMPANY;
    return new Mention(filing.mentionId(party), filing.id(), type, name, attrs, context);
  }
}
