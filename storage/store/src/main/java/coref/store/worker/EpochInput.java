package coref.store.worker;

import coref.store.log.Cut;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a distributor has chosen for an epoch. A successor that chooses the same runs the same
 * stages.
 *
 * @param base the epoch that was published before the cut was taken
 * @param cuts the first, and each that has taken in late requests
 * @param expectedCorpus the size to make a new model for, or 0
 * @param erasures how many had been requested before the cut was taken, which so holds them all
 * @param purges the same for requested purges
 * @param endsEarly whether the last cut was taken in the middle of a day, so that more will follow
 */
public record EpochInput(
    long base, List<Cut> cuts, long expectedCorpus, long erasures, long purges, boolean endsEarly)
    implements Serializable {

  public EpochInput(long base, List<Cut> cuts, long expectedCorpus, long erasures, long purges) {
    this(base, cuts, expectedCorpus, erasures, purges, /* endsEarly= */ false);
  }

  /** The last, which holds the others. */
  public Cut cut() {
    return cuts.get(cuts.size() - 1);
  }

  public EpochInput endingEarly(boolean early) {
    return new EpochInput(base, cuts, expectedCorpus, erasures, purges, early);
  }

  public EpochInput extendedTo(Cut later) {
    List<Cut> all = Stream.concat(cuts.stream(), Stream.of(later)).toList();
    return new EpochInput(base, all, expectedCorpus, erasures, purges);
  }

  /** Whether the log, as this later cut shows it, still has every entry that the epoch adds. */
  public boolean isWithin(Cut later, Cut published) {
    return cut().streams().keySet().stream()
        .allMatch(
            stream ->
                cut().of(stream).entries()
                    <= Math.max(later.of(stream).entries(), published.of(stream).entries()));
  }
}
