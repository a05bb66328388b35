package coref.tools.corpus.filings;

import coref.model.mentions.Mention;
import coref.tools.corpus.filings.Filing.RevealedEvidence;
import coref.tools.corpus.world.BasePeriod;
import coref.tools.corpus.world.Community;
import coref.tools.corpus.world.Person;
import coref.tools.corpus.world.Person.CommunityRole;
import coref.tools.corpus.world.PersonName;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.StreetAddress;
import coref.tools.corpus.world.SyntheticWorld;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A list of owners, donors or voters. Each row has one person's name and home, and nothing but the
 * given name and a rare email tells the adults of a home apart.
 */
final class HouseholdList {
  private static final int ROWS_PER_HOME = 5;
  private static final List<CommunityRole> ADULTS =
      List.of(CommunityRole.HEAD, CommunityRole.SPOUSE, CommunityRole.CHILD);

  /** All rows are of one day, so that nobody moves or marries between them. */
  private static final int DATE = BasePeriod.FIRST_DAY;

  private final SyntheticWorld world;
  private final long homes;
  private final SeededRandom random;

  HouseholdList(SyntheticWorld world, long baseMentions) {
    this.world = world;
    homes = 1 + baseMentions / ROWS_PER_HOME;
    random = new SeededRandom(world.seed()).split("households");
  }

  /** The row with this number. */
  Filing filing(long number) {
    SeededRandom choice = random.split(number);
    long home = choice.nextBelow(homes);
    int adults = random.split("adults").split(home).nextBetween(1, ADULTS.size());
    Community family = world.community(Community.Kind.ORDINARY, home);
    return new Filing(
        number,
        DATE,
        FilingSource.HOUSEHOLD,
        family.company(0),
        List.of(family.person(ADULTS.get(choice.nextBelow(adults)))),
        RevealedEvidence.NONE);
  }

  static Mention write(Filing row, SeededRandom pen) {
    Person person = (Person) row.parties().get(0);
    StreetAddress home = person.address(DATE);
    Map<String, String> attrs = new TreeMap<>();
    attrs.put("address", TypoGenerator.typo(home.line(pen), pen, 0.02));
    attrs.put("city", home.town().name().usual());
    attrs.put("postcode", home.postcode());
    if (pen.chance(0.4)) {
      attrs.put("phone", person.landline(DATE).written(pen));
    }
    if (pen.chance(0.2)) {
      attrs.put("email", person.email());
    }
    PersonName name = person.name(DATE);
    String given = name.given().spell(pen, 0.05);
    String family = name.family().usual();
    String written = pen.chance(0.2) ? family + ", " + given : given + " " + family;
    written = TypoGenerator.typo(written, pen, 0.02) + (name.junior() ? " Jr" : "");
    return new Mention(row.mentionId(0), row.id(), Mention.Type.PERSON, written, attrs, null);
  }
}
