package coref.tools.corpus.world;

import coref.tools.corpus.world.Person.CommunityRole;
import java.util.List;
import java.util.Optional;

/**
 * A family, its business partners and its group of companies. They share names, addresses and
 * filings, which is what makes them hard to tell apart.
 */
public final class Community {
  /** Each kind numbers its circles from 0. */
  public enum Kind {
    ORDINARY,
    /** Lends its address to its clients, and acts as their secretary. */
    AGENT,
    /** Its head is named once, as a witness or a buyer. */
    STRANGER,
    /** Its head has the skewed profile's hot name. */
    HOT_NAME,
    /** Its first company is the skewed profile's giant. */
    GIANT,
    /** Holds one entity that looks like two, until a day joins them. */
    JOINED,
    /** Holds two entities that look like one, until a day splits them. */
    SPLIT
  }

  private static final int MEMBERS = 16;
  private static final int KINDS = 8;
  private static final List<Integer> GROUP_SIZES = List.of(1, 1, 1, 1, 1, 1, 2, 2, 2, 3);

  final SyntheticWorld world;
  final SeededRandom random;
  private final Kind kind;
  private final long number;
  private Town town;

  Community(SyntheticWorld world, Kind kind, long number) {
    this.world = world;
    this.kind = kind;
    this.number = number;
    random = new SeededRandom(world.seed()).split(id());
  }

  /** The kind of circle that holds the entity with this id. */
  public static Kind kindOf(long entity) {
    return Kind.values()[(int) (entity / MEMBERS % KINDS)];
  }

  long id() {
    return number * KINDS + kind.ordinal();
  }

  long entityId(int member) {
    return id() * MEMBERS + member;
  }

  public Kind kind() {
    return kind;
  }

  public Person person(CommunityRole role) {
    return new Person(this, role);
  }

  /** Whether this person has any part in the circle's business. */
  public boolean involves(CommunityRole role) {
    return role == CommunityRole.HEAD || random.split("involves").split(role.ordinal()).chance(0.6);
  }

  /** The main company is 0, and the others are its sisters. */
  public Company company(int index) {
    return new Company(this, index);
  }

  public int companies() {
    return random.split("companies").pick(GROUP_SIZES);
  }

  /** The formation agent at whose address the companies are registered. */
  public Optional<Company> agent() {
    SeededRandom choice = random.split("agent");
    return kind != Kind.AGENT && kind != Kind.GIANT && choice.chance(0.22)
        ? Optional.of(world.agent(choice, town().country()).company(0))
        : Optional.empty();
  }

  /** A director from another circle. Busy people sit on many boards. */
  public Person outsider() {
    long other = random.split("outsider").paretoRank(world.communities());
    return world
        .community(Kind.ORDINARY, other == number ? other + 1 : other)
        .person(CommunityRole.HEAD);
  }

  int mariaOkafor() {
    return kind == Kind.ORDINARY ? world.mariaOkafor(number) : -1;
  }

  /** Where the family's names come from. */
  Country origin() {
    if (kind == Kind.HOT_NAME) {
      return Country.CHINA;
    }
    if (kind == Kind.AGENT) {
      return Country.ALL.get((int) (number % Country.ALL.size()));
    }
    return mariaOkafor() >= 0 ? Country.NIGERIA : Country.draw(random.split("origin"));
  }

  Town town() {
    if (town == null) {
      SeededRandom choice = random.split("town");
      if (mariaOkafor() >= 0) {
        town =
            new Town(Country.BRITAIN, mariaOkafor() < 2 ? 3 : mariaOkafor() - 2); // Two in Leeds.
      } else {
        boolean atHome = kind == Kind.AGENT || choice.chance(0.85);
        town = Town.draw(choice, atHome ? origin() : Country.draw(choice));
      }
    }
    return town;
  }

  Industry industry() {
    return Industry.draw(random.split("trade"));
  }

  /** The address, on a date, of whoever these dice are about. Some move once, and a few twice. */
  StreetAddress premises(SeededRandom occupant, int date) {
    int moves = BasePeriod.happened(occupant.split("move"), 0.35, date) ? 1 : 0;
    moves += BasePeriod.happened(occupant.split("second move"), 0.1, date) ? 1 : 0;
    if (kind == Kind.JOINED) {
      moves = date > (BasePeriod.FIRST_DAY + BasePeriod.LAST_DAY) / 2 ? 1 : 0;
    } else if (kind == Kind.SPLIT) {
      moves = 0;
    }
    SeededRandom place = occupant.split(moves);
    boolean sameTown = moves == 0 || place.chance(0.65);
    return (sameTown ? town() : Town.draw(place, town().country())).address(place);
  }
}
