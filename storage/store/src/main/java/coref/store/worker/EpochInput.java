package coref.store.worker;

import coref.store.log.Cut;
import java.io.Serializable;

/**
 * What a distributor has chosen for an epoch. A successor that chooses the same runs the same
 * stages.
 *
 * @param base the epoch that was published before the cut was taken
 * @param expectedCorpus the size to make a new model for, or 0
 * @param erasures how many had been requested before the cut was taken, which so holds them all
 * @param purges the same for requested purges
 */
public record EpochInput(long base, Cut cut, long expectedCorpus, long erasures, long purges)
    implements Serializable {

  /** Whether the log, as this later cut shows it, still has every entry that the epoch adds. */
  public boolean isWithin(Cut later, Cut published) {
    return cut.streams().keySet().stream()
        .allMatch(
            stream ->
                cut.of(stream).entries()
                    <= Math.max(later.of(stream).entries(), published.of(stream).entries()));
  }
}
