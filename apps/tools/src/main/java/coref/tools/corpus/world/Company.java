package coref.tools.corpus.world;

import coref.tools.corpus.world.Community.Kind;
import coref.tools.corpus.world.Person.CommunityRole;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;

/** One company of a circle's group. Sisters share a brand, an office and their directors. */
public final class Company implements TrueEntity {
  private static final int FIRST_MEMBER = 8;

  /** About as many companies as one registrar lets choose from the same plain names. */
  private static final double PLAIN_NAMES = 50_000;

  private static final int GIANT_BRANCHES = 400;
  private static final List<WordSpellings> SISTERS = Industry.BUSINESS.words("sisters");
  private static final List<WordSpellings> AGENTS = Industry.BUSINESS.words("agents");
  private static final SkewedLexicon BRANDS =
      new SkewedLexicon(
          Industry.BUSINESS.words("words"),
          1,
          SkewedLexicon.lists(Industry.BUSINESS.text("coined")));

  private final Community community;
  private final int index;
  private final SeededRandom random;

  Company(Community community, int index) {
    this.community = community;
    this.index = index;
    random = community.random.split(FIRST_MEMBER + index);
  }

  @Override
  public long id() {
    return community.entityId(FIRST_MEMBER + index);
  }

  @Override
  public Community community() {
    return community;
  }

  public CompanyName name(int date) {
    SeededRandom group = community.random.split("name");
    WordSpellings legalForm = group.pickSkewed(community.town().country().legalForms());
    if (community.kind() == Kind.GIANT) {
      return new CompanyName(
          WordSpellings.of("Northern Meridian"), WordSpellings.of("Bank"), sister(), legalForm);
    }
    WordSpellings trade =
        group.pickSkewed(community.kind() == Kind.AGENT ? AGENTS : community.industry().names());
    boolean bare = community.kind() != Kind.AGENT && group.chance(0.15);
    WordSpellings brand = brand(isRenamed(date) ? random.split("new name") : group);
    return new CompanyName(brand, bare ? WordSpellings.NONE : trade, sister(), legalForm);
  }

  private boolean isRenamed(int date) {
    return switch (community.kind()) {
      case JOINED -> date > (BasePeriod.FIRST_DAY + BasePeriod.LAST_DAY) / 2;
      case SPLIT -> false;
      default -> BasePeriod.happened(random.split("renamed"), 0.1, date);
    };
  }

  /** A split circle's second company is a phoenix: it trades on under the name of the first. */
  private WordSpellings sister() {
    return index == 0 || community.kind() == Kind.SPLIT
        ? WordSpellings.NONE
        : SISTERS.get(
            (community.random.split("sisters").nextBelow(SISTERS.size()) + index) % SISTERS.size());
  }

  /** A registrar refuses a name that is taken, so in a large world most need one more word. */
  private WordSpellings brand(SeededRandom choice) {
    WordSpellings wanted = wantedBrand(choice);
    return choice.chance(PLAIN_NAMES / (double) community.world.communities())
        ? wanted
        : WordSpellings.of(BRANDS.coinUsual(choice)).plus(" ", wanted);
  }

  private WordSpellings wantedBrand(SeededRandom choice) {
    return switch (choice.nextBelow(10)) {
      case 0, 1 -> latin(founder(CommunityRole.HEAD).family());
      case 2 ->
          latin(founder(CommunityRole.HEAD).family())
              .plus(" & ", latin(founder(CommunityRole.PARTNER).family()));
      case 3 -> WordSpellings.of(choice.fillPattern("AAA"));
      case 4 -> choice.pickSkewed(BRANDS.common());
      case 5 ->
          WordSpellings.of(community.town().name().usual()).plus(" ", choice.pick(BRANDS.common()));
      case 6 ->
          choice
              .pick(BRANDS.common())
              .plus(" ", WordSpellings.of(community.origin().placeName(choice)));
      default -> WordSpellings.of(BRANDS.coinUsual(choice));
    };
  }

  private PersonName founder(CommunityRole role) {
    return community.person(role).name(BasePeriod.FIRST_DAY - 1);
  }

  private static WordSpellings latin(WordSpellings word) {
    return WordSpellings.of(word.usual());
  }

  @Override
  public StreetAddress address(int date) {
    return community.kind() == Kind.JOINED
        ? tradingAddress(date)
        : community.agent().map(agent -> agent.address(date)).orElseGet(() -> tradingAddress(date));
  }

  /** Where the work is done: for a small firm, often the founder's home. */
  public StreetAddress tradingAddress(int date) {
    SeededRandom office = community.random.split("office");
    return office.chance(0.25)
        ? community.person(CommunityRole.HEAD).address(date)
        : community.premises(office, date);
  }

  /** One of the giant's many offices. */
  public StreetAddress branch(SeededRandom variation) {
    SeededRandom branch =
        community.random.split("branch").split(variation.paretoRank(GIANT_BRANCHES));
    return Town.draw(branch, community.town().country()).address(branch);
  }

  /** Sisters were registered together, so their numbers differ only in the last digit. */
  @Override
  public String identifier() {
    long scattered =
        Math.floorMod(community.id() * 387_420_489L + community.world.seed(), 9_000_000_000L);
    return Long.toString((1_000_000_000L + scattered) * 10 + index);
  }

  public LocalDate incorporated() {
    return LocalDate.ofEpochDay(
        BasePeriod.FIRST_DAY - random.split("incorporated").nextBelow(9000));
  }

  @Override
  public Phone phone() {
    return Phone.draw(random.split("phone"), community.town().country());
  }

  /** The number that the whole group and its officers give. */
  public Phone switchboard() {
    return community.company(0).phone();
  }

  @Override
  public String email() {
    return (index == 0 ? "info@" : "office" + index + "@") + domain();
  }

  /** The group's, and kept through a change of name. */
  public String domain() {
    CompanyName name = community.company(0).name(BasePeriod.FIRST_DAY - 1);
    return AsciiFolding.slug(name.brand().usual() + name.trade().usual())
        + community.random.split("domain").fillPattern("-AA9.").toLowerCase(Locale.ROOT)
        + community.town().country().domain();
  }

  /** One of the three things that the group deals in. */
  public String speciality(SeededRandom variation) {
    return community
        .random
        .split("speciality")
        .split(variation.nextBelow(3))
        .pick(community.industry().jargon())
        .usual();
  }

  /** The name of one of the group's two products or sites. */
  public String product(SeededRandom variation) {
    return BRANDS.coinUsual(community.random.split("product").split(variation.nextBelow(2)));
  }
}
