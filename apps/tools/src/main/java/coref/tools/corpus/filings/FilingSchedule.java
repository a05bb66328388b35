package coref.tools.corpus.filings;

import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.SyntheticWorld;
import java.util.function.Consumer;

/**
 * Lays filings over the numbered mentions. Filings differ in length, yet any mention must be found
 * without those before it. So a day is cut into blocks, and no filing crosses the end of one.
 */
public final class FilingSchedule {
  static final int BLOCK = 40;

  private final FilingCalendar calendar;
  private final PartySelector partySelector;
  private final NonRegisterSources otherSources;
  private final PlantedMergesAndSplits plantedCases;
  private final CorpusProfile profile;
  private final HouseholdList households;
  private final CompanySeries series;
  private final SeededRandom random;

  public FilingSchedule(CorpusSpec corpusSpec, FilingCalendar calendar) {
    long seed = corpusSpec.seed();
    double hotNameShare = corpusSpec.hotNameShare();
    double giantShare = corpusSpec.giantShare();
    double ordinary = (double) calendar.baseMentions() * (1 - hotNameShare - giantShare);
    profile = corpusSpec.profile();
    boolean rareNames = profile.isVaried() || profile == CorpusProfile.HOUSEHOLDS;
    SyntheticWorld world = new SyntheticWorld(seed, PartySelector.communities(ordinary), rareNames);
    otherSources = new NonRegisterSources(world, profile);
    households = new HouseholdList(world, calendar.baseMentions());
    series = new CompanySeries(seed);
    this.calendar = calendar;
    double cast = 1 - 1.0 / BLOCK; // Revisions take the rest.
    partySelector = new PartySelector(world, calendar, hotNameShare / cast, giantShare / cast);
    plantedCases = new PlantedMergesAndSplits(world, calendar);
    random = new SeededRandom(seed).split("schedule");
  }

  /** Gives, in order, each filing that has a mention numbered in [from, to). */
  public void forEach(long from, long to, Consumer<Filing> consumer) {
    for (long next = from; next < to; ) {
      int day = calendar.dayOf(next);
      long block = (next - calendar.start(day)) / BLOCK;
      long start = calendar.start(day) + block * BLOCK;
      long end = Math.min(start + BLOCK, calendar.start(day + 1));
      long place = start + random.split(start).nextBelow(BLOCK);
      for (next = start; next < Math.min(end, to); ) {
        // The planted cases turn on dates and identifiers, which a list of households lacks.
        boolean planted = next == place && profile != CorpusProfile.HOUSEHOLDS;
        Filing filing = planted ? plantedCases.filing(day, block, next).orElse(null) : null;
        if (filing == null) {
          filing = filing(next).cutTo((next < place ? Math.min(place, end) : end) - next);
        }
        next = filing.end();
        if (next > from) {
          consumer.accept(filing);
        }
      }
    }
  }

  private Filing filing(long first) {
    return switch (profile) {
      case HOUSEHOLDS -> households.filing(first);
      case SERIES -> series.maybeReplace(partySelector.filing(first));
      default -> otherSources.maybeReplaceSource(partySelector.filing(first));
    };
  }
}
