package coref.tools.corpus.world;

import coref.tools.corpus.world.Community.Kind;
import java.time.LocalDate;
import java.util.List;

/** One member of a circle. */
public final class Person implements TrueEntity {
  /** The first four are a family. A child may be a junior, and the second child a twin. */
  public enum CommunityRole {
    HEAD,
    SPOUSE,
    CHILD,
    SECOND_CHILD,
    PARTNER,
    SECOND_PARTNER
  }

  private static final List<WordSpellings> TITLES = Industry.BUSINESS.words("titles");
  private static final List<WordSpellings> MAIL = Industry.BUSINESS.words("mail");
  private static final List<String> OKAFOR_MIDDLE_NAMES = List.of("Adaeze", "", "Ngozi", "");
  private static final int YEAR = 365;

  private final Community community;
  private final CommunityRole role;
  private final SeededRandom random;

  Person(Community community, CommunityRole role) {
    this.community = community;
    this.role = role;
    random = community.random.split(role.ordinal());
  }

  @Override
  public long id() {
    return community.entityId(role.ordinal());
  }

  @Override
  public Community community() {
    return community;
  }

  public boolean isWoman() {
    if (role == CommunityRole.SPOUSE) {
      return !head().isWoman();
    }
    if (role == CommunityRole.HEAD
        && (community.mariaOkafor() >= 0 || community.kind() == Kind.JOINED)) {
      return true;
    }
    return community.kind() != Kind.SPLIT && random.split("woman").chance(0.36);
  }

  public PersonName name(int date) {
    if (role == CommunityRole.HEAD && community.kind() == Kind.HOT_NAME) {
      return PersonName.of("Wei", "", "Wang");
    }
    if (role == CommunityRole.HEAD && community.mariaOkafor() >= 0) {
      return PersonName.of("Maria", OKAFOR_MIDDLE_NAMES.get(community.mariaOkafor()), "Okafor");
    }
    NamingConvention naming = origin().naming();
    boolean woman = isWoman();
    boolean junior = isJunior();
    SeededRandom choice = (junior ? head() : this).nameRandom().split("given");
    WordSpellings given = naming.given(choice, woman);
    WordSpellings middle = naming.middle(choice, woman);
    return new PersonName(
        given,
        middle.equals(given) ? WordSpellings.NONE : middle,
        familyName(naming, woman, date),
        naming.familyFirst(),
        junior);
  }

  private WordSpellings familyName(NamingConvention naming, boolean woman, int date) {
    if (woman && naming.changesInMarriage() && hasMarried(date)) {
      return drawFamilyName(naming, random.split("married name"), true);
    }
    boolean own =
        !isFamily()
            || (role == CommunityRole.SPOUSE
                && (!naming.changesInMarriage() || random.split("keeps name").chance(0.25)));
    if (!own && community.mariaOkafor() >= 0) {
      return WordSpellings.of("Okafor");
    }
    return drawFamilyName(naming, (own ? this : head()).nameRandom().split("family"), woman);
  }

  /** In the United States, three people in five have none of the thousand commonest names. */
  private WordSpellings drawFamilyName(
      NamingConvention naming, SeededRandom choice, boolean woman) {
    if (community.world.rareNames() && !naming.familyFirst() && choice.chance(0.6)) {
      String name = RareWords.draw(choice, 6_000_000, 1000);
      return WordSpellings.of(Character.toUpperCase(name.charAt(0)) + name.substring(1));
    }
    return naming.family(choice, woman);
  }

  private boolean hasMarried(int date) {
    return community.kind() == Kind.JOINED
        ? random.split("marries").chance(0.5)
            && date > (BasePeriod.FIRST_DAY + BasePeriod.LAST_DAY) / 2
        : role != CommunityRole.SPOUSE && BasePeriod.happened(random.split("marries"), 0.15, date);
  }

  /**
   * The dice that choose the name. One in five shares them with a few strangers, so that even a
   * small corpus has namesakes, and a rare name is no proof.
   */
  private SeededRandom nameRandom() {
    SeededRandom choice = random.split("namesake");
    if (!choice.chance(0.2)) {
      return random;
    }
    return new SeededRandom(community.world.seed())
        .split("name")
        .split(choice.nextBelow(1 + community.world.communities() / 80));
  }

  private boolean isJunior() {
    return role == CommunityRole.CHILD
        && !isWoman()
        && !head().isWoman()
        && (community.kind() == Kind.SPLIT || random.split("junior").chance(0.2));
  }

  private boolean isFamily() {
    return role != CommunityRole.PARTNER && role != CommunityRole.SECOND_PARTNER;
  }

  private Person head() {
    return role == CommunityRole.HEAD ? this : community.person(CommunityRole.HEAD);
  }

  /** The country of the person's name and nationality. */
  public Country origin() {
    SeededRandom choice = random.split("origin");
    return isFamily() || choice.chance(0.75) ? community.origin() : Country.draw(choice);
  }

  public LocalDate birthDate() {
    return LocalDate.ofEpochDay(birthDay());
  }

  private int birthDay() {
    SeededRandom birth = random.split("birth");
    return switch (role) {
      case HEAD -> birth.nextBetween(-35 * YEAR, 0) + birth.nextBetween(0, 5 * YEAR);
      case SPOUSE -> head().birthDay() + birth.nextBetween(-6 * YEAR, 6 * YEAR);
      case CHILD -> head().birthDay() + birth.nextBetween(20 * YEAR, 30 * YEAR);
      case SECOND_CHILD ->
          community.person(CommunityRole.CHILD).birthDay()
              + (birth.chance(0.2) ? 0 : birth.nextBetween(YEAR, 5 * YEAR));
      case PARTNER, SECOND_PARTNER -> birth.nextBetween(-25 * YEAR, 22 * YEAR);
    };
  }

  public Town birthPlace() {
    SeededRandom choice =
        (isFamily() && role != CommunityRole.SPOUSE ? community.random : random)
            .split("birth place");
    return choice.chance(0.4) ? community.town() : Town.draw(choice, origin());
  }

  @Override
  public StreetAddress address(int date) {
    return community.premises(household(date), date);
  }

  /** The number of the home, which the household shares and keeps when it moves. */
  public Phone landline(int date) {
    return Phone.draw(household(date).split("landline"), community.town().country());
  }

  private SeededRandom household(int date) {
    boolean child = role == CommunityRole.CHILD || role == CommunityRole.SECOND_CHILD;
    boolean left =
        child
            && community.kind() != Kind.SPLIT
            && BasePeriod.happened(random.split("leaves"), 0.4, date);
    return (isFamily() && !left ? community.random : random).split("home");
  }

  @Override
  public Phone phone() {
    return Phone.draw(random.split("mobile"), community.town().country());
  }

  @Override
  public String email() {
    SeededRandom choice = random.split("email");
    PersonName name = name(BasePeriod.FIRST_DAY);
    String given = AsciiFolding.slug(name.given().spell(choice, 0.3));
    String front = choice.chance(0.6) ? given + "." : given.substring(0, 1);
    return front
        + AsciiFolding.slug(name.family().usual())
        + choice.nextBelow(community.kind() == Kind.HOT_NAME ? 1_000_000_000 : 100_000)
        + "@"
        + choice.pickSkewed(MAIL).usual();
  }

  @Override
  public String identifier() {
    return random.split("identifier").fillPattern("AA99999999A");
  }

  /** What the person is trained in, or a title that says nothing. */
  public WordSpellings occupation(SeededRandom variation) {
    SeededRandom own = random.split("occupation");
    WordSpellings title = own.pickSkewed(TITLES);
    Industry industry = own.chance(0.7) ? community.industry() : Industry.draw(own);
    return variation.chance(0.3) ? title : own.pickSkewed(industry.occupations());
  }

  /** How often the person goes by a nickname or another spelling. */
  public double informality() {
    return random.split("informality").chance(0.3) ? 0.5 : 0.06;
  }
}
