package coref.tools.corpus.filings;

import coref.tools.corpus.filings.Filing.RevealedEvidence;
import coref.tools.corpus.world.Community;
import coref.tools.corpus.world.Community.Kind;
import coref.tools.corpus.world.Person.CommunityRole;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.SyntheticWorld;
import coref.tools.corpus.world.TrueEntity;
import java.util.List;
import java.util.Optional;

/**
 * The planted cases in which a day overturns what the base suggested. Each has two sides, known by
 * a phone and by an email, with two mentions each in the base and one on a day.
 *
 * <ul>
 *   <li>A <b>join</b> is one entity that moved, and often changed its name, between its sides. The
 *       day gives the phone and the email together.
 *   <li>A <b>split</b> is a father and son, or a company and its phoenix, with one name and one
 *       address. The day gives each side its own birth date and identifier.
 * </ul>
 *
 * <p>Every block of mentions has one place for these. Days of 3% use the cases up in 16 days, and
 * then go through them again.
 */
final class PlantedMergesAndSplits {
  private static final int BASE_MENTIONS = 4;

  /** A prime above any number of cases, so that multiplying by it shuffles them. */
  private static final long SHUFFLE = 2_654_435_761L;

  private final SyntheticWorld world;
  private final FilingCalendar calendar;
  private final long cases;
  private final long casesADay;

  PlantedMergesAndSplits(SyntheticWorld world, FilingCalendar calendar) {
    this.world = world;
    this.calendar = calendar;
    cases = calendar.baseMentions() / FilingSchedule.BLOCK / BASE_MENTIONS;
    casesADay = calendar.dayMentions() / FilingSchedule.BLOCK / 2;
  }

  /** The filing for the place in this block of the day, unless the block is left over. */
  Optional<Filing> filing(int day, long block, long first) {
    if (cases == 0 || block >= (day == 0 ? cases * BASE_MENTIONS : casesADay * 2)) {
      return Optional.empty();
    }
    if (day > 0) {
      long number = ((day - 1) * casesADay + block % casesADay) % cases;
      return Optional.of(filing(number, block >= casesADay, first, RevealedEvidence.ALL));
    }
    long quarter = block / cases;
    long number = block % cases;
    for (int i = 0; i <= quarter; i++) {
      number = (number * SHUFFLE + i) % cases;
    }
    return Optional.of(
        filing(
            number,
            quarter >= 2,
            first,
            quarter < 2 ? RevealedEvidence.PHONE : RevealedEvidence.EMAIL));
  }

  private Filing filing(
      long number, boolean secondSide, long first, RevealedEvidence revealedEvidence) {
    Community community = world.community(number % 2 == 0 ? Kind.JOINED : Kind.SPLIT, number);
    boolean other = secondSide && community.kind() == Kind.SPLIT;
    TrueEntity party =
        new SeededRandom(world.seed()).split("case").split(number).chance(0.3)
            ? community.company(other ? 1 : 0)
            : community.person(other ? CommunityRole.CHILD : CommunityRole.HEAD);
    return new Filing(
        first,
        calendar.dateOf(first),
        FilingSource.LICENCE,
        community.company(0),
        List.of(party),
        revealedEvidence);
  }
}
