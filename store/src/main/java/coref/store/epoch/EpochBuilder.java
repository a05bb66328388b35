package coref.store.epoch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.inference.rounds.Distributor;
import coref.inference.rounds.Models;
import coref.inference.rounds.OverflowException;
import coref.inference.rounds.Settings;
import coref.inference.rounds.Source;
import coref.inference.rows.Resolution;
import coref.inference.stage.Pipeline;
import coref.inference.stage.Tally;
import coref.store.Cut;
import coref.store.EpochReport;
import coref.store.Manifest;
import coref.store.Segment;
import coref.store.answers.Directory;
import coref.store.answers.Pass;
import coref.store.compaction.Compactor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the snapshot that follows another, as far as durable segments. It publishes nothing. */
final class EpochBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(EpochBuilder.class);

  /** The record, the directory, and one generation. */
  private static final int FAMILIES_AT_ONCE = 3;

  /** The stages of an epoch, but for the last. */
  interface Resolver {
    Distributor.Outcome resolve(
        Pipeline workers, long epoch, Pass pass, Resolution previous, Source source, boolean refit);
  }

  private final Site site;
  private final EpochWorkers.Factory factory;
  private final Settings search;
  private final StoredModels models = new StoredModels();
  private final Resolver resolver;
  private final Rations rations;
  private Rations.Ration ration;

  EpochBuilder(
      Site site,
      EpochWorkers.Factory factory,
      Settings search,
      Function<Models, Resolver> resolver) {
    this(site, factory, search, resolver, System::nanoTime);
  }

  EpochBuilder(
      Site site,
      EpochWorkers.Factory factory,
      Settings search,
      Function<Models, Resolver> resolver,
      LongSupplier clock) {
    this.rations = new Rations(site.storage().blobs().copies(), site.segments().room(), clock);
    this.site = site;
    this.factory = factory;
    this.search = search;
    this.resolver = resolver.apply(models);
  }

  /** Inference, and then the directory. One distributor serves all epochs: it fits beside them. */
  static Resolver inference(Models models, Settings search) {
    Distributor distributor = new Distributor(models, search, null);
    return (workers, epoch, pass, previous, source, refit) -> {
      Distributor.Outcome outcome = distributor.advance(workers, previous, source, refit);
      Directory.update(workers, outcome.resolution(), epoch, pass);
      return outcome;
    };
  }

  /** Rebuilds with the same workers and settings. */
  Rebuilder rebuilder() {
    return new Rebuilder(site, factory, search);
  }

  /** Whether there is work although no mention waits. */
  boolean isWorthAnEpoch(Manifest base) {
    return rations.isWorthAnEpoch(base);
  }

  Manifest build(Manifest base, Cut cut, long refitRequests) throws IOException {
    return build(base, cut, refitRequests, false);
  }

  /** The last argument is for {@link Source#beginsLoad}. */
  Manifest build(Manifest base, Cut cut, long refitRequests, boolean beginsLoad)
      throws IOException {
    try {
      Manifest next = buildInPasses(base, cut, refitRequests, beginsLoad);
      rations.built(ration, next.report().bytesWritten() > 0);
      return next;
    } catch (IOException | RuntimeException e) {
      rations.failed(base);
      throw e;
    }
  }

  /**
   * A cut never shrinks, so one that is too much for some shard's heap is taken in several passes.
   * Each writes its segments, and only the last one's snapshot is published.
   */
  private Manifest buildInPasses(Manifest base, Cut cut, long refitRequests, boolean beginsLoad)
      throws IOException {
    long start = System.nanoTime();
    long mentions = cut.mentionsSince(base.cut());
    Source source = LogSource.between(base.cut(), cut);
    int passes = search.passes(mentions, base.sharding().shards());
    Deque<Share> shares = new ArrayDeque<>();
    for (int pass = 0; pass < passes; pass++) {
      shares.add(new Share(pass, passes));
    }
    Manifest built = base;
    Tally totals = new Tally();
    while (!shares.isEmpty()) {
      Share share = shares.pop();
      boolean refit = shares.isEmpty() && refitRequests > base.refitRequests();
      boolean first = built.equals(base);
      Source taken = beginsLoad && first ? share.of(source).beginningLoad() : share.of(source);
      try (EpochWorkers workers = factory.begin(built, mentions)) {
        built =
            pass(workers, Pass.of(first, shares.isEmpty()), built, taken, mentions, refit, totals);
      } catch (OverflowException e) {
        LOG.warn("epoch {} is taken in more passes: {}", base.epoch() + 1, e.getMessage());
        share.halves().forEach(shares::push);
      }
    }
    EpochReport report =
        new EpochReport(
            NANOSECONDS.toMillis(System.nanoTime() - start),
            totals.get(WriteSegments.DELTA_BYTES) + totals.get(WriteSegments.COMPACTED_BYTES),
            built.report().stages(),
            totals.sums(),
            built.report().rounds());
    return new Manifest(
        base.epoch() + 1,
        System.currentTimeMillis(),
        cut,
        built.resolution(),
        refitRequests,
        built.stacks(),
        report,
        base.provenance().upgraded());
  }

  /** The same epoch and cut as the base, with the source's mentions resolved and written. */
  private Manifest pass(
      EpochWorkers workers,
      Pass pass,
      Manifest base,
      Source source,
      long mentions,
      boolean refit,
      Tally totals) {
    Pipeline pipeline = new Pipeline(workers);
    ration = rations.draw(pipeline, base, mentions);
    models.follow(base, ration.refit());
    Distributor.Outcome outcome =
        site.host(
            () ->
                resolver.resolve(
                    pipeline, base.epoch() + 1, pass, base.resolution(), source, refit));
    Compactor.Limits limits =
        Compactor.Limits.DEFAULT.within(ration.mergedBytes() / FAMILIES_AT_ONCE, ration.slack());
    Tally written = pipeline.run(new WriteSegments(base.epoch() + 1, limits));
    List<List<Segment>> stacks = WriteSegments.stacks(written);
    if (stacks.size() != base.segments().size()) {
      throw new IllegalStateException(
          stacks.size() + " shards of " + base.segments().size() + " reported their segments");
    }
    totals.add(outcome.totals());
    written.sums().forEach(totals::add);
    List<Map<String, Long>> rounds =
        outcome.rounds().stream()
            .map(
                round ->
                    EpochReport.round(round.sums(), pipeline.stagesOf(round), workers.reports()))
            .toList();
    EpochReport report = new EpochReport(0, 0, workers.reports(), Map.of(), rounds);
    return new Manifest(base.epoch(), 0, base.cut(), outcome.resolution(), stacks, report);
  }

  /** About one in so many of a cut's mentions. */
  private record Share(long index, long every) {
    Source of(Source whole) {
      return every == 1 ? whole : whole.share(index, every);
    }

    List<Share> halves() {
      return List.of(new Share(index + every, 2 * every), new Share(index, 2 * every));
    }
  }
}
