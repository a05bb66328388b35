package coref.tools.corpus.filings;

import coref.model.mentions.Mention;
import coref.tools.corpus.filings.Filing.RevealedEvidence;
import coref.tools.corpus.world.BasePeriod;
import coref.tools.corpus.world.Community;
import coref.tools.corpus.world.CompanyName;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.StreetAddress;
import coref.tools.corpus.world.TrueEntity;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Funds and project companies: five at one office, whose names differ in a number or a letter. */
final class CompanySeries {
  /** Of the circles. */
  private static final double SHARE_WITH_SERIES = 0.3;

  /** Of those circles' filings. */
  private static final double SHARE_OF_FILINGS = 0.5;

  /** The index of a series' first company. The register names only those before it. */
  private static final int FIRST_MEMBER = 3;

  /** Each has the pattern of a name, and then what tells its five members apart. */
  private static final List<List<String>> LAYOUTS =
      List.of(
          List.of("%s Fund %s L.P.", "A", "B", "C", "D", "E"),
          List.of("%s Partners %s LLP", "II", "III", "IV", "V", "VI"),
          List.of("%s Funding %s Ltd", "XXIV", "XXV", "XXVI", "XXVII", "XXVIII"),
          List.of("%s LLC, Series %s", "11", "12", "13", "14", "15"),
          List.of("%s (No. %s) Limited", "1", "2", "3", "4", "5"),
          List.of("%s %s Property Trust Ltd", "Third", "Fourth", "Fifth", "Sixth", "Seventh"),
          List.of(
              "%s Funds plc, %s Fund",
              "Euro Bond", "Asia Equity", "Global Income", "Sterling Cash", "Emerging Markets"));

  private final SeededRandom random;

  CompanySeries(long seed) {
    random = new SeededRandom(seed).split("series");
  }

  /** The filing, or one of a member of its circle's series. */
  Filing maybeReplace(Filing filing) {
    Community community = filing.subject().community();
    SeededRandom choice = random.split(filing.first());
    if (community.kind() != Community.Kind.ORDINARY
        || !random.split("circle").split(community.company(0).id()).chance(SHARE_WITH_SERIES)
        || !choice.chance(SHARE_OF_FILINGS)) {
      return filing;
    }
    return new Filing(
        filing.first(),
        filing.date(),
        FilingSource.SERIES,
        filing.subject(),
        List.of(community.company(FIRST_MEMBER + choice.nextBelow(5))),
        RevealedEvidence.NONE);
  }

  static Mention write(Filing filing, Map<String, String> filingAttributes, SeededRandom pen) {
    TrueEntity member = filing.parties().get(0);
    Community community = member.community();
    long first = community.company(FIRST_MEMBER).id();
    List<String> layout = new SeededRandom(first).split("layout").pick(LAYOUTS);
    CompanyName sponsor = community.company(0).name(BasePeriod.FIRST_DAY - 1);
    String stem = (sponsor.brand().usual() + " " + sponsor.trade().usual()).strip();
    String name = layout.get(0).formatted(stem, layout.get(1 + (int) (member.id() - first)));
    StreetAddress office = member.address(filing.date());
    Map<String, String> attrs = new TreeMap<>(filingAttributes);
    attrs.put("address", TypoGenerator.typo(office.line(pen), pen, 0.04));
    attrs.put("city", office.town().name().usual());
    attrs.put("postcode", office.postcode());
    if (pen.chance(0.2)) {
      attrs.put("identifier", member.identifier());
    }
    return new Mention(filing.mentionId(0), filing.id(), Mention.Type.COMPANY, name, attrs, null);
  }
}
