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
  static final int MENTIONS_PER_COMMUNITY = 24;
  private static final int MENTIONS_PER_HOT_PERSON = 5;

  /** Measured. It turns a share of the mentions into a share of the filings. */
  private static final double MENTIONS_PER_FILING = 2.19;

  /** Old circles have new members too; this leaves three quarters of a day to old entities. */
  private static final double OLD_COMMUNITIES = 0.82;

  /** How often a filing names each role, if the circle involves it. */
  private static final double[] NAMED = {0.62, 0.36, 0.22, 0.16, 0.32, 0.16};

  private static final List<CommunityRole> ROLES = List.of(CommunityRole.values());

  private final SyntheticWorld world;
  private final FilingCalendar calendar;
  private final SeededRandom random;
  private final double hotNameShare;
  private final double hotFilings;
  private final double giantFilings;

  PartySelector(
      SyntheticWorld world, FilingCalendar calendar, double hotNameShare, double giantShare) {
    this.world = world;
    this.calendar = calendar;
    this.hotNameShare = hotNameShare;
    random = new SeededRandom(world.seed()).split("casting");
    double filings =
        hotNameShare + giantShare + (1 - hotNameShare - giantShare) / MENTIONS_PER_FILING;
    hotFilings = hotNameShare / filings;
    giantFilings = giantShare / filings;
  }

  static long communities(double mentions) {
    return 1 + (long) (mentions / MENTIONS_PER_COMMUNITY);
  }

  Filing filing(long first) {
    SeededRandom choice = random.split(first);
    FilingSource source = FilingSource.draw(choice);
    int date = calendar.dateOf(first);
    double kind = choice.nextDouble();
    if (kind < giantFilings) {
      Company giant = world.community(Kind.GIANT, 0).company(0);
      return new Filing(first, date, source, giant, List.of(giant), RevealedEvidence.NONE);
    }
    if (kind < giantFilings + hotFilings) {
      double people = hotNameShare / MENTIONS_PER_HOT_PERSON;
      long inBase = 1 + (long) (people * (double) calendar.baseMentions());
      Community community = world.community(Kind.HOT_NAME, communityNumber(choice, first, inBase));
      List<TrueEntity> parties = List.of(community.person(CommunityRole.HEAD));
      return new Filing(first, date, source, community.company(0), parties, RevealedEvidence.NONE);
    }
    Community community =
        world.community(Kind.ORDINARY, communityNumber(choice, first, world.communities()));
    Company subject =
        community.company(choice.chance(0.5) ? 0 : choice.nextBelow(community.companies()));
    return new Filing(
        first,
        date,
        source,
        subject,
        parties(choice, source, subject, first),
        RevealedEvidence.NONE);
  }

  /** Each day founds circles of its own, and comes back to those of the base and earlier days. */
  private long communityNumber(SeededRandom choice, long first, long inBase) {
    int day = calendar.dayOf(first);
    int founded = day;
    if (day > 0 && choice.chance(OLD_COMMUNITIES)) {
      double grown = (day - 1) * (1 - OLD_COMMUNITIES) * (double) calendar.dayMentions();
      boolean recent = choice.chance(grown / (grown + (double) calendar.baseMentions()));
      founded = recent ? choice.nextBetween(1, day - 1) : 0;
    }
    if (founded == 0) {
      return choice.paretoRank(inBase);
    }
    double dayShare = (double) calendar.dayMentions() / (double) calendar.baseMentions();
    long inDay = 1 + (long) (0.6 * dayShare * (double) inBase);
    return inBase + (founded - 1) * inDay + choice.paretoRank(inDay);
  }

  private List<TrueEntity> parties(
      SeededRandom choice, FilingSource source, Company subject, long first) {
    Community community = subject.community();
    List<TrueEntity> parties = new ArrayList<>();
    for (CommunityRole role : ROLES) {
      if (choice.chance(NAMED[role.ordinal()]) && community.involves(role)) {
        parties.add(community.person(role));
      }
    }
    if (choice.chance(0.05)) {
      parties.add(community.outsider());
    }
    if (choice.chance(0.08)) {
      parties.add(world.community(Kind.STRANGER, first).person(CommunityRole.HEAD));
    }
    if (choice.chance(0.15)) {
      community.agent().ifPresent(parties::add);
    }
    if (choice.chance(0.2) && subject.id() != community.company(0).id()) {
      parties.add(community.company(0));
    }
    if (parties.isEmpty() || choice.chance(source.namesCompany)) {
      parties.add(subject);
    }
    for (int i = parties.size() - 1; i > 0; i--) {
      Collections.swap(parties, i, choice.nextBelow(i + 1));
    }
    return parties;
  }
}
