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

  private final Community circle;
  private final int index;
  private final SeededRandom dice;

  Company(Community circle, int index) {
    this.circle = circle;
    this.index = index;
    dice = circle.dice.about(FIRST_MEMBER + index);
  }

  @Override
  public long id() {
    return circle.entityId(FIRST_MEMBER + index);
  }

  @Override
  public Community circle() {
    return circle;
  }

  public CompanyName name(int date) {
    SeededRandom group = circle.dice.about("name");
    WordSpellings legalForm = group.favoured(circle.town().country().legalForms());
    if (circle.kind() == Kind.GIANT) {
      return new CompanyName(
          WordSpellings.of("Northern Meridian"), WordSpellings.of("Bank"), sister(), legalForm);
    }
    WordSpellings trade =
        group.favoured(circle.kind() == Kind.AGENT ? AGENTS : circle.trade().names());
    boolean bare = circle.kind() != Kind.AGENT && group.chance(0.15);
    WordSpellings brand = brand(isRenamed(date) ? dice.about("new name") : group);
    return new CompanyName(brand, bare ? WordSpellings.NONE : trade, sister(), legalForm);
  }

  private boolean isRenamed(int date) {
    return switch (circle.kind()) {
      case JOINED -> date > (BasePeriod.FIRST_DAY + BasePeriod.LAST_DAY) / 2;
      case SPLIT -> false;
      default -> BasePeriod.happened(dice.about("renamed"), 0.1, date);
    };
  }

  /** A split circle's second company is a phoenix: it trades on under the name of the first. */
  private WordSpellings sister() {
    return index == 0 || circle.kind() == Kind.SPLIT
        ? WordSpellings.NONE
        : SISTERS.get(
            (circle.dice.about("sisters").below(SISTERS.size()) + index) % SISTERS.size());
  }

  /** A registrar refuses a name that is taken, so in a large world most need one more word. */
  private WordSpellings brand(SeededRandom choice) {
    WordSpellings wanted = wantedBrand(choice);
    return choice.chance(PLAIN_NAMES / (double) circle.world.circles())
        ? wanted
        : WordSpellings.of(BRANDS.coinUsual(choice)).plus(" ", wanted);
  }

  private WordSpellings wantedBrand(SeededRandom choice) {
    return switch (choice.below(10)) {
      case 0, 1 -> latin(founder(CommunityRole.HEAD).family());
      case 2 ->
          latin(founder(CommunityRole.HEAD).family())
              .plus(" & ", latin(founder(CommunityRole.PARTNER).family()));
      case 3 -> WordSpellings.of(choice.code("AAA"));
      case 4 -> choice.favoured(BRANDS.common());
      case 5 ->
          WordSpellings.of(circle.town().name().usual()).plus(" ", choice.any(BRANDS.common()));
      case 6 ->
          choice
              .any(BRANDS.common())
              .plus(" ", WordSpellings.of(circle.origin().placeName(choice)));
      default -> WordSpellings.of(BRANDS.coinUsual(choice));
    };
  }

  private PersonName founder(CommunityRole role) {
    return circle.person(role).name(BasePeriod.FIRST_DAY - 1);
  }

  private static WordSpellings latin(WordSpellings word) {
    return WordSpellings.of(word.usual());
  }

  @Override
  public StreetAddress address(int date) {
    return circle.kind() == Kind.JOINED
        ? tradingAddress(date)
        : circle.agent().map(agent -> agent.address(date)).orElseGet(() -> tradingAddress(date));
  }

  /** Where the work is done: for a small firm, often the founder's home. */
  public StreetAddress tradingAddress(int date) {
    SeededRandom office = circle.dice.about("office");
    return office.chance(0.25)
        ? circle.person(CommunityRole.HEAD).address(date)
        : circle.premises(office, date);
  }

  /** One of the giant's many offices. */
  public StreetAddress branch(SeededRandom clerk) {
    SeededRandom branch = circle.dice.about("branch").about(clerk.popular(GIANT_BRANCHES));
    return Town.draw(branch, circle.town().country()).address(branch);
  }

  /** Sisters were registered together, so their numbers differ only in the last digit. */
  @Override
  public String identifier() {
    long scattered =
        Math.floorMod(circle.id() * 387_420_489L + circle.world.seed(), 9_000_000_000L);
    return Long.toString((1_000_000_000L + scattered) * 10 + index);
  }

  public LocalDate incorporated() {
    return LocalDate.ofEpochDay(BasePeriod.FIRST_DAY - dice.about("incorporated").below(9000));
  }

  @Override
  public Phone phone() {
    return Phone.draw(dice.about("phone"), circle.town().country());
  }

  /** The number that the whole group and its officers give. */
  public Phone switchboard() {
    return circle.company(0).phone();
  }

  @Override
  public String email() {
    return (index == 0 ? "info@" : "office" + index + "@") + domain();
  }

  /** The group's, and kept through a change of name. */
  public String domain() {
    CompanyName name = circle.company(0).name(BasePeriod.FIRST_DAY - 1);
    return AsciiFolding.slug(name.brand().usual() + name.trade().usual())
        + circle.dice.about("domain").code("-AA9.").toLowerCase(Locale.ROOT)
        + circle.town().country().domain();
  }

  /** One of the three things that the group deals in. */
  public String speciality(SeededRandom clerk) {
    return circle
        .dice
        .about("speciality")
        .about(clerk.below(3))
        .any(circle.trade().jargon())
        .usual();
  }

  /** The name of one of the group's two products or sites. */
  public String product(SeededRandom clerk) {
    return BRANDS.coinUsual(circle.dice.about("product").about(clerk.below(2)));
  }
}
