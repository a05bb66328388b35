package coref.tools.corpus.filings;

import coref.tools.corpus.world.Company;
import coref.tools.corpus.world.TrueEntity;
import java.util.List;

/**
 * One document, before anything is written in it.
 *
 * @param first the number of its first mention, which is also its own number
 * @param subject the company that it is about, whether or not it is among the parties
 * @param parties one for each mention; all different, but in the news
 */
public record Filing(
    long first,
    int date,
    FilingSource source,
    Company subject,
    List<TrueEntity> parties,
    RevealedEvidence revealedEvidence) {

  /** What a filing of a planted join or split gives away. See {@link PlantedMergesAndSplits}. */
  enum RevealedEvidence {
    /** An ordinary filing. */
    NONE,
    /** The address and the phone, and nothing that tells who it is. */
    PHONE,
    /** The address and the email. */
    EMAIL,
    /** Everything. */
    ALL
  }

  /** The number after that of its last mention. */
  public long end() {
    return first + parties.size();
  }

  public String id() {
    return "f-" + first;
  }

  public String mentionId(int party) {
    return "f-" + first + "#" + (party + 1);
  }

  Filing cutTo(long room) {
    return parties.size() <= room
        ? this
        : new Filing(
            first, date, source, subject, parties.subList(0, (int) room), revealedEvidence);
  }
}
