package coref.store.epoch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.inference.rounds.Distributor;
import coref.inference.rounds.Models;
import coref.inference.rounds.Settings;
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
import java.util.function.Function;

/** Builds the snapshot that follows another, as far as durable segments. It publishes nothing. */
final class EpochBuilder {
  /** The stages of an epoch, but for the last. */
  interface Resolver {
    Distributor.Outcome resolve(Workers workers, Resolution previous, Source source, boolean refit);
  }

  private final Site site;
  private final EpochWorkers.Factory factory;
  private final StoredModels models = new StoredModels();
  private final Resolver resolver;

  EpochBuilder(Site site, EpochWorkers.Factory factory, Function<Models, Resolver> resolver) {
    this.site = site;
    this.factory = factory;
    this.resolver = resolver.apply(models);
  }

  /** Inference, and then the directory. One distributor serves all epochs: it fits beside them. */
  static Resolver inference(Models models, Settings search) {
    Distributor distributor = new Distributor(models, search, null);
    return (workers, previous, source, refit) -> {
      Distributor.Outcome outcome = distributor.advance(workers, previous, source, refit);
      Directory.update(workers, outcome.resolution());
      return outcome;
    };
  }

  Manifest build(Manifest base, Cut cut, long refitRequests) throws IOException {
    long start = System.nanoTime();
    long epoch = base.epoch() + 1;
    models.follow(base);
    Source source = LogSource.between(base.cut(), cut);
    boolean refit = refitRequests > base.refitRequests();
    try (EpochWorkers workers = factory.begin(base, cut.mentionsSince(base.cut()))) {
      Distributor.Outcome outcome =
          site.host(() -> resolver.resolve(workers, base.resolution(), source, refit));
      Tally written = workers.run(new WriteSegments(epoch, Compactor.Limits.DEFAULT));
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
