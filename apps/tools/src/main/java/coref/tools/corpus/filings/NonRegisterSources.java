package coref.tools.corpus.filings;

import coref.model.mentions.Mention;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.world.Community;
import coref.tools.corpus.world.Company;
import coref.tools.corpus.world.CompanyName;
import coref.tools.corpus.world.Person;
import coref.tools.corpus.world.PersonName;
import coref.tools.corpus.world.RareWords;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.StreetAddress;
import coref.tools.corpus.world.SyntheticWorld;
import coref.tools.corpus.world.TrueEntity;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * Sources that are unlike a register: news, patents, and a list of committees with long names. Each
 * has everyday words that the register never uses.
 */
final class NonRegisterSources {
  /** Of the mixed profile's filings, for each of the three. */
  private static final double SHARE = 0.02;

  /** Of the news profile's articles: those in a language that inflects names. */
  private static final double INFLECTING_SHARE = 0.5;

  private static final int PUBLIC_FIGURES = 500;

  /** No register names this company of a circle. */
  private static final int COMMITTEE = 3;

  private static final List<String> COMMITTEE_ENDINGS =
      List.of(
          "Employees Political Action Committee",
          "Voluntary Fund for Good Government",
          "Committee for Responsible Leadership",
          "Federal Political Action Committee");

  private final SyntheticWorld world;
  private final CorpusProfile profile;
  private final SeededRandom random;

  NonRegisterSources(SyntheticWorld world, CorpusProfile profile) {
    this.world = world;
    this.profile = profile;
    random = new SeededRandom(world.seed()).split("other sources");
  }

  /** The filing, or one of another source about the same circle. */
  Filing maybeReplaceSource(Filing filing) {
    if (!profile.isVaried() || filing.subject().community().kind() != Community.Kind.ORDINARY) {
      return filing;
    }
    SeededRandom choice = random.split(filing.first());
    double kind = profile == CorpusProfile.NEWS ? 0 : choice.nextDouble() / SHARE;
    if (kind >= 3) {
      return filing;
    }
    Community community = filing.subject().community();
    if (kind >= 2) {
      return as(FilingSource.COMMITTEE, filing, List.of(community.company(COMMITTEE)));
    }
    List<TrueEntity> people = new ArrayList<>(filing.parties());
    people.removeIf(party -> !(party instanceof Person));
    if (people.isEmpty()) {
      people.add(community.person(Person.CommunityRole.HEAD));
    }
    return kind >= 1
        ? as(FilingSource.PATENT, filing, people)
        : as(FilingSource.NEWS, filing, withRepeats(people, choice));
  }

  /** A third of the articles also name a public figure, and most name someone again. */
  private List<TrueEntity> withRepeats(List<TrueEntity> people, SeededRandom choice) {
    if (choice.chance(0.33)) {
      long figure = choice.zipf(Math.min(PUBLIC_FIGURES, world.communities()), 2);
      people.add(
          world.community(Community.Kind.ORDINARY, figure).person(Person.CommunityRole.PARTNER));
    }
    List<TrueEntity> named = new ArrayList<>(people);
    while (choice.chance(0.65)) {
      named.add(choice.pick(people));
    }
    return named;
  }

  private static Filing as(FilingSource source, Filing filing, List<TrueEntity> parties) {
    return new Filing(
        filing.first(),
        filing.date(),
        source,
        filing.subject(),
        parties,
        filing.revealedEvidence());
  }

  /** One mention for each party, in their order. */
  static List<Mention> write(Filing filing, boolean mayInflect, SeededRandom pen) {
    SeededRandom grammar = pen.split("grammar");
    boolean inflects = mayInflect && grammar.chance(INFLECTING_SHARE);
    List<Mention> mentions = new ArrayList<>();
    for (int party = 0; party < filing.parties().size(); party++) {
      mentions.add(
          switch (filing.source()) {
            case NEWS ->
                inNews(
                    filing,
                    party,
                    inflects ? GrammaticalCase.draw(grammar) : GrammaticalCase.NOMINATIVE,
                    pen);
            case PATENT -> inventor(filing, party, pen);
            default -> committee(filing, pen);
          });
    }
    return mentions;
  }

  private static Mention inNews(Filing filing, int party, GrammaticalCase form, SeededRandom pen) {
    Person person = (Person) filing.parties().get(party);
    boolean again = filing.parties().stream().limit(party).anyMatch(p -> p.id() == person.id());
    PersonName name = person.name(filing.date());
    String family = form.inflect(name.family().usual());
    String written =
        again && pen.chance(0.8)
            ? (pen.chance(0.75) ? "" : person.isWoman() ? "Ms " : "Mr ") + family
            : form.inflect(name.given().spell(pen, 0.2)) + " " + family;
    // What follows the first mention tells less of who it is.
    String text =
        text("news", person.community(), pen.nextBetween(25, 60), again ? 0.03 : 0.2, pen);
    return person(filing, party, written, Map.of(), written + " " + text);
  }

  /** All inventors of a patent share its text, as they do its firm. */
  private static Mention inventor(Filing filing, int party, SeededRandom pen) {
    StreetAddress home = filing.parties().get(party).address(filing.date());
    String others =
        filing.parties().stream()
            .filter(other -> other.id() != filing.parties().get(party).id())
            .map(other -> plainName((Person) other, filing.date()))
            .collect(Collectors.joining(";"));
    Map<String, String> attrs =
        Map.of(
            "city", home.town().name().usual(),
            "assignee",
                NameVariantGenerator.write(
                    filing.subject(), filing.date(), FilingSource.REGISTER, pen),
            "associates", others);
    String text = text("patents", filing.subject().community(), 120, 0.25, pen.split("abstract"));
    String name = plainName((Person) filing.parties().get(party), filing.date());
    return person(filing, party, name, attrs, text);
  }

  private static Mention committee(Filing filing, SeededRandom pen) {
    Company committee = (Company) filing.parties().get(0);
    CompanyName firm = filing.subject().community().company(0).name(filing.date());
    String ending = new SeededRandom(committee.id()).split("ending").pick(COMMITTEE_ENDINGS);
    String name = firm.brand().usual() + " " + firm.trade().usual() + " " + ending;
    StreetAddress office = committee.tradingAddress(filing.date());
    return new Mention(
        filing.mentionId(0),
        filing.id(),
        Mention.Type.COMPANY,
        TypoGenerator.typo(name, pen, 0.05).toUpperCase(Locale.ROOT),
        Map.of(
            "address", office.line(pen),
            "city", office.town().name().usual(),
            "treasurer",
                plainName(
                    committee.community().person(Person.CommunityRole.PARTNER), filing.date())),
        null);
  }

  private static Mention person(
      Filing filing, int party, String name, Map<String, String> attrs, String context) {
    return new Mention(
        filing.mentionId(party), filing.id(), Mention.Type.PERSON, name, attrs, context);
  }

  private static String plainName(Person person, int date) {
    return person.name(date).given().usual() + " " + person.name(date).family().usual();
  }

  /** The source's everyday words, and a share that is about one of the circle's forty subjects. */
  private static String text(
      String source, Community community, int words, double topical, SeededRandom pen) {
    SeededRandom subjects = new SeededRandom(community.company(0).id()).split("subjects");
    StringJoiner text = new StringJoiner(" ");
    for (int i = 0; i < words; i++) {
      text.add(
          pen.chance(topical)
              ? RareWords.draw(subjects.split(pen.zipf(40, 4)), 50_000, 200)
              : source.charAt(0) + RareWords.draw(pen, 20_000, 2));
    }
    return text.toString();
  }
}
