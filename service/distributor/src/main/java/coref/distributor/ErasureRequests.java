package coref.distributor;

import coref.inference.context.CounterNames;
import coref.store.log.Cut;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import coref.store.worker.EpochInput;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * How many erasures and purges have been asked for. Read it before the cut, which then holds every
 * erasure that these requests are for.
 */
record ErasureRequests(long erasures, long purges) {
  static ErasureRequests read(PurgeTracker tracker) throws IOException {
    return new ErasureRequests(tracker.erasureRequests(), tracker.purgeRequests());
  }

  static ErasureRequests of(EpochInput input) {
    return new ErasureRequests(input.erasures(), input.purges());
  }

  /** The input of an epoch whose cut was taken after these were read. */
  EpochInput inputOf(Manifest base, Cut cut, long expectedCorpus) {
    return new EpochInput(base.epoch(), List.of(cut), expectedCorpus, erasures, purges);
  }

  boolean areNewTo(Manifest published) {
    return !published.erasures().afterEpoch(0, erasures, purges, 0).equals(published.erasures());
  }

  /** The same snapshot, with these requests and the erasures and withdrawals of its epoch noted. */
  Manifest countedIn(Manifest next) {
    Map<String, Long> totals = next.report().totals();
    long applied =
        totals.getOrDefault(CounterNames.ERASED, 0L)
            + totals.getOrDefault(CounterNames.RESENT_ERASED, 0L);
    ErasureState counted =
        next.erasures().afterEpoch(applied, erasures, purges, next.publishedAt());
    boolean everWithdrawn =
        next.provenance().everWithdrawn() || totals.getOrDefault(CounterNames.WITHHELD, 0L) > 0;
    return next.with(next.provenance().with(counted).withEverWithdrawn(everWithdrawn));
  }
}
