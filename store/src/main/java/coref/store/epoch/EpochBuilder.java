package coref.store.epoch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.inference.rounds.Distributor;
import coref.inference.rounds.Models;
import coref.inference.rounds.Source;
import coref.inference.rows.Resolution;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import coref.store.Cut;
import coref.store.EpochReport;
import coref.store.Manifest;
import coref.store.Segment;
import coref.store.answers.Directory;
import coref.store.compaction.Compactor;
import java.io.IOException;
import java.util.List;

/** Builds the snapshot that follows another, as far as durable segments. It publishes nothing. */
record EpochBuilder(
    Site site, EpochWorkers.Factory factory, Resolver resolver, Compactor.Limits limits) {

  /** The stages of an epoch, but for the last. */
  interface Resolver {
    Distributor.Outcome resolve(
        Workers workers, Models models, Resolution previous, Source source, boolean refit);
  }

  EpochBuilder(Site site, EpochWorkers.Factory factory) {
    this(site, factory, EpochBuilder::resolve, Compactor.Limits.DEFAULT);
  }

  private static Distributor.Outcome resolve(
      Workers workers, Models models, Resolution previous, Source source, boolean refit) {
    Distributor.Outcome outcome = new Distributor(models).advance(workers, previous, source, refit);
    Directory.update(workers, outcome.resolution());
    return outcome;
  }

  Manifest build(Manifest base, Cut cut, long refitRequests) throws IOException {
    long start = System.nanoTime();
    long epoch = base.epoch() + 1;
    Source source = LogSource.between(base.cut(), cut);
    boolean refit = refitRequests > base.refitRequests();
    try (EpochWorkers workers = factory.begin(base)) {
      Distributor.Outcome outcome =
          site.host(
              () ->
                  resolver.resolve(
                      workers, new StoredModels(epoch), base.resolution(), source, refit));
      Tally written = workers.run(new WriteSegments(epoch, limits));
      List<List<Segment>> stacks = WriteSegments.stacks(written);
      if (stacks.size() != base.segments().size()) {
        throw new IllegalStateException(
            stacks.size() + " shards of " + base.segments().size() + " reported their segments");
      }
      Tally totals = new Tally();
      totals.add(outcome.totals());
      written.sums().forEach(totals::add);
      EpochReport report =
          new EpochReport(
              NANOSECONDS.toMillis(System.nanoTime() - start),
              written.get(WriteSegments.DELTA_BYTES) + written.get(WriteSegments.COMPACTED_BYTES),
              workers.reports(),
              totals.sums(),
              outcome.rounds().stream().map(Tally::sums).toList());
      return new Manifest(
          epoch,
          System.currentTimeMillis(),
          cut,
          outcome.resolution(),
          refitRequests,
          stacks,
          report);
    }
  }
}
