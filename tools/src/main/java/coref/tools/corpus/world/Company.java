package coref.tools.corpus.world;

import coref.tools.corpus.world.Circle.Kind;
import coref.tools.corpus.world.Person.Role;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;

/** One company of a circle's group. Sisters share a brand, an office and their directors. */
public final class Company implements TrueEntity {
  private static final int FIRST_MEMBER = 8;

  /** About as many companies as one registrar lets choose from the same plain names. */
  private static final double PLAIN_NAMES = 50_000;

  private static final int GIANT_BRANCHES = 400;
  private static final List<Word> SISTERS = Trade.BUSINESS.words("sisters");
  private static final List<Word> AGENTS = Trade.BUSINESS.words("agents");
  private static final SkewedLexicon BRANDS =
      new SkewedLexicon(
          Trade.BUSINESS.words("words"), 1, SkewedLexicon.lists(Trade.BUSINESS.text("coined")));

  private final Circle circle;
  private final int index;
  private final Dice dice;

  Company(Circle circle, int index) {
    this.circle = circle;
    this.index = index;
    dice = circle.dice.about(FIRST_MEMBER + index);
  }

  @Override
  public long id() {
    return circle.entityId(FIRST_MEMBER + index);
  }

  @Override
  public Circle circle() {
    return circle;
  }

  public CompanyName name(int date) {
    Dice group = circle.dice.about("name");
    Word legalForm = group.favoured(circle.town().country().legalForms());
    if (circle.kind() == Kind.GIANT) {
      return new CompanyName(Word.of("Northern Meridian"), Word.of("Bank"), sister(), legalForm);
    }
    Word trade = group.favoured(circle.kind() == Kind.AGENT ? AGENTS : circle.trade().names());
    boolean bare = circle.kind() != Kind.AGENT && group.chance(0.15);
    Word brand = brand(isRenamed(date) ? dice.about("new name") : group);
    return new CompanyName(brand, bare ? Word.NONE : trade, sister(), legalForm);
  }

  private boolean isRenamed(int date) {
    return switch (circle.kind()) {
      case JOINED -> date > (Years.FIRST_DAY + Years.LAST_DAY) / 2;
      case SPLIT -> false;
      default -> Years.happened(dice.about("renamed"), 0.1, date);
    };
  }

  /** A split circle's second company is a phoenix: it trades on under the name of the first. */
  private Word sister() {
    return index == 0 || circle.kind() == Kind.SPLIT
        ? Word.NONE
        : SISTERS.get(
            (circle.dice.about("sisters").below(SISTERS.size()) + index) % SISTERS.size());
  }

  /** A registrar refuses a name that is taken, so in a large world most need one more word. */
  private Word brand(Dice choice) {
    Word wanted = wantedBrand(choice);
    return choice.chance(PLAIN_NAMES / (double) circle.world.circles())
        ? wanted
        : Word.of(BRANDS.coinUsual(choice)).plus(" ", wanted);
  }

  private Word wantedBrand(Dice choice) {
    return switch (choice.below(10)) {
      case 0, 1 -> latin(founder(Role.HEAD).family());
      case 2 ->
          latin(founder(Role.HEAD).family()).plus(" & ", latin(founder(Role.PARTNER).family()));
      case 3 -> Word.of(choice.code("AAA"));
      case 4 -> choice.favoured(BRANDS.common());
      case 5 -> Word.of(circle.town().name().usual()).plus(" ", choice.any(BRANDS.common()));
      case 6 -> choice.any(BRANDS.common()).plus(" ", Word.of(circle.origin().placeName(choice)));
      default -> Word.of(BRANDS.coinUsual(choice));
    };
  }

  private PersonName founder(Role role) {
    return circle.person(role).name(Years.FIRST_DAY - 1);
  }

  private static Word latin(Word word) {
    return Word.of(word.usual());
  }

  @Override
  public StreetAddress address(int date) {
    return circle.kind() == Kind.JOINED
        ? tradingAddress(date)
        : circle.agent().map(agent -> agent.address(date)).orElseGet(() -> tradingAddress(date));
  }

  /** Where the work is done: for a small firm, often the founder's home. */
  public StreetAddress tradingAddress(int date) {
    Dice office = circle.dice.about("office");
    return office.chance(0.25)
        ? circle.person(Role.HEAD).address(date)
        : circle.premises(office, date);
  }

  /** One of the giant's many offices. */
  public StreetAddress branch(Dice clerk) {
    Dice branch = circle.dice.about("branch").about(clerk.popular(GIANT_BRANCHES));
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
    return LocalDate.ofEpochDay(Years.FIRST_DAY - dice.about("incorporated").below(9000));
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
    CompanyName name = circle.company(0).name(Years.FIRST_DAY - 1);
    return Letters.slug(name.brand().usual() + name.trade().usual())
        + circle.dice.about("domain").code("-AA9.").toLowerCase(Locale.ROOT)
        + circle.town().country().domain();
  }

  /** One of the three things that the group deals in. */
  public String speciality(Dice clerk) {
    return circle
        .dice
        .about("speciality")
        .about(clerk.below(3))
        .any(circle.trade().jargon())
        .usual();
  }

  /** The name of one of the group's two products or sites. */
  public String product(Dice clerk) {
    return BRANDS.coinUsual(circle.dice.about("product").about(clerk.below(2)));
  }
}
