package coref.tools.corpus.filings;

import coref.tools.corpus.filings.Filing.RevealedEvidence;
import coref.tools.corpus.world.Community;
import coref.tools.corpus.world.Community.Kind;
import coref.tools.corpus.world.Company;
import coref.tools.corpus.world.Person.CommunityRole;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.SyntheticWorld;
import coref.tools.corpus.world.TrueEntity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Chooses what each filing is about, and whom it names. */
final class PartySelector {
  static final int MENTIONS_A_CIRCLE = 24;
  private static final int MENTIONS_A_HOT_PERSON = 5;

  /** Measured. It turns a share of the mentions into a share of the filings. */
  private static final double MENTIONS_A_FILING = 2.19;

  /** Old circles have new members too; this leaves three quarters of a day to old entities. */
  private static final double OLD_CIRCLES = 0.82;

  /** How often a filing names each role, if the circle involves it. */
  private static final double[] NAMED = {0.62, 0.36, 0.22, 0.16, 0.32, 0.16};

  private static final List<CommunityRole> ROLES = List.of(CommunityRole.values());

  private final SyntheticWorld world;
  private final FilingCalendar calendar;
  private final SeededRandom dice;
  private final double hotNameShare;
  private final double hotFilings;
  private final double giantFilings;

  PartySelector(
      SyntheticWorld world, FilingCalendar calendar, double hotNameShare, double giantShare) {
    this.world = world;
    this.calendar = calendar;
    this.hotNameShare = hotNameShare;
    dice = new SeededRandom(world.seed()).about("casting");
    double filings =
        hotNameShare + giantShare + (1 - hotNameShare - giantShare) / MENTIONS_A_FILING;
    hotFilings = hotNameShare / filings;
    giantFilings = giantShare / filings;
  }

  static long circles(double mentions) {
    return 1 + (long) (mentions / MENTIONS_A_CIRCLE);
  }

  Filing filing(long first) {
    SeededRandom choice = dice.about(first);
    FilingSource source = FilingSource.draw(choice);
    int date = calendar.dateOf(first);
    double kind = choice.unit();
    if (kind < giantFilings) {
      Company giant = world.circle(Kind.GIANT, 0).company(0);
      return new Filing(first, date, source, giant, List.of(giant), RevealedEvidence.NONE);
    }
    if (kind < giantFilings + hotFilings) {
      double people = hotNameShare / MENTIONS_A_HOT_PERSON;
      long inBase = 1 + (long) (people * (double) calendar.baseMentions());
      Community circle = world.circle(Kind.HOT_NAME, circleNumber(choice, first, inBase));
      List<TrueEntity> parties = List.of(circle.person(CommunityRole.HEAD));
      return new Filing(first, date, source, circle.company(0), parties, RevealedEvidence.NONE);
    }
    Community circle = world.circle(Kind.ORDINARY, circleNumber(choice, first, world.circles()));
    Company subject = circle.company(choice.chance(0.5) ? 0 : choice.below(circle.companies()));
    return new Filing(
        first,
        date,
        source,
        subject,
        parties(choice, source, subject, first),
        RevealedEvidence.NONE);
  }

  /** Each day founds circles of its own, and comes back to those of the base and earlier days. */
  private long circleNumber(SeededRandom choice, long first, long inBase) {
    int day = calendar.dayOf(first);
    int founded = day;
    if (day > 0 && choice.chance(OLD_CIRCLES)) {
      double grown = (day - 1) * (1 - OLD_CIRCLES) * (double) calendar.dayMentions();
      boolean recent = choice.chance(grown / (grown + (double) calendar.baseMentions()));
      founded = recent ? choice.between(1, day - 1) : 0;
    }
    if (founded == 0) {
      return choice.popular(inBase);
    }
    double dayShare = (double) calendar.dayMentions() / (double) calendar.baseMentions();
    long inDay = 1 + (long) (0.6 * dayShare * (double) inBase);
    return inBase + (founded - 1) * inDay + choice.popular(inDay);
  }

  private List<TrueEntity> parties(
      SeededRandom choice, FilingSource source, Company subject, long first) {
    Community circle = subject.circle();
    List<TrueEntity> parties = new ArrayList<>();
    for (CommunityRole role : ROLES) {
      if (choice.chance(NAMED[role.ordinal()]) && circle.involves(role)) {
        parties.add(circle.person(role));
      }
    }
    if (choice.chance(0.05)) {
      parties.add(circle.outsider());
    }
    if (choice.chance(0.08)) {
      parties.add(world.circle(Kind.STRANGER, first).person(CommunityRole.HEAD));
    }
    if (choice.chance(0.15)) {
      circle.agent().ifPresent(parties::add);
    }
    if (choice.chance(0.2) && subject.id() != circle.company(0).id()) {
      parties.add(circle.company(0));
    }
    if (parties.isEmpty() || choice.chance(source.namesCompany)) {
      parties.add(subject);
    }
    for (int i = parties.size() - 1; i > 0; i--) {
      Collections.swap(parties, i, choice.below(i + 1));
    }
    return parties;
  }
}
