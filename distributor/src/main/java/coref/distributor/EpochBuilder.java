package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toCollection;

import coref.distributor.PreemptibleWorkers.Urgency;
import coref.distributor.disk.MeasureRoom;
import coref.distributor.disk.Rations;
import coref.distributor.rebuild.Rebuilder;
import coref.distributor.rebuild.Salvager;
import coref.inference.Distributor;
import coref.inference.Distributor.Outcome;
import coref.inference.context.Models;
import coref.inference.context.Recovery;
import coref.inference.context.Recovery.Action;
import coref.inference.context.RefitRoom;
import coref.inference.context.Settings;
import coref.inference.dataflow.KeyRange;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Phase;
import coref.inference.schema.Resolution.Refit;
import coref.inference.schema.Resolution.Slice;
import coref.inference.schema.Tables;
import coref.inference.stages.admission.Source;
import coref.inference.stages.admission.Source.NamePass;
import coref.inference.stages.idle.IdleSearch;
import coref.query.index.Directory;
import coref.query.index.Pass;
import coref.store.compaction.Compactor;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.IdleProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.Share;
import coref.store.worker.BoundedWorkers;
import coref.store.worker.EpochWorkers;
import coref.store.worker.Site;
import coref.store.worker.StoredModels;
import coref.store.worker.WriteSegments;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Builds the snapshot that follows another, as far as durable segments. It publishes nothing. */
final class EpochBuilder {
  /** The record, the directory, and one generation. */
  private static final int FAMILIES_AT_ONCE = 3;

  private static final String PASSES = "passes";

  /** The stages of an epoch, but for the last. */
  interface Resolver {
    Outcome resolve(
        Pipeline workers, long epoch, Pass pass, Resolution previous, Source source, boolean refit);
  }

  private final Site site;
  private final EpochWorkers.Factory factory;
  private final Settings search;
  private final StoredModels models = new StoredModels();
  private final Resolver resolver;
  private final Rations rations;
  private final AttemptLog attempts;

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
    this.attempts = new AttemptLog(site.storage().pointer());
    this.site = site;
    this.factory = factory;
    this.search = search;
    this.resolver = resolver.apply(models);
  }

  /** Inference, and then the directory. One distributor serves all epochs: it fits beside them. */
  static Resolver inference(Models models, Settings search) {
    Distributor distributor = new Distributor(models, search, null);
    return (workers, epoch, pass, previous, source, refit) -> {
      Outcome outcome = distributor.advance(workers, previous, source, refit);
      Directory.update(workers, outcome.resolution(), epoch, pass);
      return outcome;
    };
  }

  /** Rebuilds with the same workers and settings. */
  Salvager salvager() {
    return new Salvager(site, factory, search, rebuilder());
  }

  Rebuilder rebuilder() {
    return new Rebuilder(site, factory, search);
  }

  /** Whether there is work although no mention waits. */
  boolean isWorthAnEpoch(Manifest base) {
    return rations.isWorthAnEpoch(base);
  }

  Manifest build(Manifest base, Cut cut, long refitRequests) throws IOException {
    return build(base, cut, refitRequests, 0);
  }

  /** The last argument is for {@link Source#expectedCorpus}. */
  Manifest build(Manifest base, Cut cut, long refitRequests, long expectedCorpus)
      throws IOException {
    // Attempts are counted from the published epoch, also if a restore passes over numbers.
    attempts.follow(base.provenance().epochBefore(base.epoch() + 1) + 1);
    try {
      Attempt attempt = new Attempt(base, cut, refitRequests, expectedCorpus);
      Manifest next = attempt.build();
      rations.built(attempt.ration(), next.report().bytesWritten() > 0);
      return next;
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      rations.failed(base);
      attempts.failed(e);
      throw e;
    }
  }

  /**
   * The snapshot after the next slice of the idle search, or nothing if that gains too little.
   *
   * @param sliceBytes about how much the slice sends to each shard
   * @throws PreemptibleWorkers.PreemptedException if other work came first. Nothing was written
   */
  Optional<Manifest> buildIdle(
      Manifest base, Cut cut, IdleProgress progress, long sliceBytes, Urgency urgency)
      throws IOException {
    Attempt attempt = new Attempt(base, cut, base.refitRequests(), 0);
    Optional<Manifest> next = attempt.buildIdle(progress, sliceBytes, urgency);
    next.ifPresent(built -> rations.built(attempt.ration(), built.report().bytesWritten() > 0));
    return next;
  }

  AttemptLog attempts() {
    return attempts;
  }

  /**
   * Each of its {@link Passes} writes its segments, and only the last one's snapshot is published.
   */
  private final class Attempt implements Passes.Runner {
    private final Manifest base;
    private final Cut cut;
    private final long refitRequests;
    private final long expectedCorpus;
    private final long mentions;
    private final PassPlan plan;
    private final Source source;
    private final Tally totals = new Tally();
    private Manifest built;
    private boolean first = true;
    private LongSupplier room;
    private Rations.Ration ration;

    Attempt(Manifest base, Cut cut, long refitRequests, long expectedCorpus) throws IOException {
      this.base = base;
      this.cut = cut;
      this.refitRequests = refitRequests;
      this.expectedCorpus = expectedCorpus;
      this.mentions = cut.mentionsSince(base.cut());
      long held = base.resolution().mentions();
      LogSource log = LogSource.between(base.cut(), cut);
      this.plan = PassPlan.of(log, held, expectedCorpus > 0, search, base.sharding().shards());
      this.source = log;
      Resolution start =
          base.resolution().afterRetryRequests(site.storage().pointer().retryRequests());
      this.built =
          new Manifest(base.epoch(), 0, base.cut(), start, base.segments(), EpochReport.NONE);
    }

    Manifest build() throws IOException {
      long start = System.nanoTime();
      new Passes(this, attempts).run(plan.passes(), built.resolution().quarantine().pending() > 0);
      return finish(start);
    }

    Optional<Manifest> buildIdle(IdleProgress progress, long sliceBytes, Urgency urgency)
        throws IOException {
      long start = System.nanoTime();
      try (EpochWorkers workers = factory.begin(built, 0)) {
        AtomicBoolean writing = new AtomicBoolean();
        Workers yielding =
            new PreemptibleWorkers(workers, () -> !writing.get() && urgency.isWorkWaiting());
        Pipeline pipeline = beginPass(new BoundedWorkers(yielding, search.taskBytes()));
        if (ration().slack() < Compactor.CRAMPED || ration().mergedBytes() < sliceBytes) {
          throw new IdleScheduler.NoRoomException();
        }
        Resolution before = base.resolution();
        Slice slice = new Slice(progress.slice(), progress.slices());
        Outcome outcome = IdleSearch.run(pipeline, models, search, before, progress.pass(), slice);
        if (outcome.resolution().score() - before.score() < progress.minGain()) {
          return Optional.empty();
        }
        Directory.update(pipeline, outcome.resolution(), base.epoch() + 1, Pass.of(true, true));
        // A task that was given up could still be storing blobs under the next epoch's number.
        writing.set(true);
        commit(outcome, pipeline, workers, true);
      }
      return Optional.of(finish(start));
    }

    private Manifest finish(long start) {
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

    @Override
    public void run(Share share, String error, boolean last) throws IOException {
      Action action = actionFor(share.kind());
      Source taken = mentionsOf(share);
      long before = base.resolution().mentions();
      boolean cheapToRescore = search.passes(before, base.sharding().shards()) == 1;
      Source unread = first && cheapToRescore ? plan.unreadAfter(share) : null;
      if (action != null) {
        taken = taken.during(new Recovery(action, share.keys(), error));
      } else if (plan.isByName(share) || unread != null) {
        taken = taken.as(new NamePass(before, before + mentions, last, unread));
      } else if (expectedCorpus > 0 && first) {
        taken = taken.beginningLoad(expectedCorpus);
      }
      // The pass of last resort has nothing left that it could leave out.
      long taskBytes = action == Action.ABANDON_REFIT ? Long.MAX_VALUE : search.taskBytes();
      boolean refit = last && refitRequests > base.refitRequests();
      try (EpochWorkers workers = factory.begin(built, mentions)) {
        Pipeline pipeline = beginPass(new BoundedWorkers(workers, taskBytes));
        Outcome outcome = resolve(pipeline, Pass.of(first, last), taken, refit);
        // A refit ends most loads, and its review would leave their merges to the first days.
        Refit underWay = outcome.resolution().refit();
        boolean reviewing = underWay != null && underWay.phase() == Phase.REVIEWING;
        commit(outcome, pipeline, workers, reviewing && mentions == 0);
      }
    }

    /** Writes the segments of a pass, on which the next builds. */
    private void commit(
        Outcome outcome, Pipeline pipeline, EpochWorkers workers, boolean unhurried) {
      Compactor.Limits limits = limits(ration().mergedBytes());
      Tally written = write(pipeline, unhurried ? limits.unhurried() : limits);
      built = assemble(outcome, written, pipeline, workers.reports());
      first = false;
      totals.add(outcome.totals());
      written.sums().forEach(totals::add);
      totals.add(PASSES, 1);
    }

    @Override
    public void control() throws IOException {
      Recovery nothing = new Recovery(Action.RESOLVE, KeyRange.NONE, null);
      try (EpochWorkers workers = factory.begin(built, mentions)) {
        new Census(source, KeyRange.NONE, 0).runOn(workers);
        Pipeline pipeline = beginPass(workers);
        resolve(pipeline, Pass.EARLIER, source.within(KeyRange.NONE).during(nothing), false);
        pipeline.defer(new WriteOneRow());
        discard(write(pipeline, limits(0)));
      }
    }

    private void discard(Tally written) throws IOException {
      Set<Long> added = blobsOf(WriteSegments.stacks(written));
      added.removeAll(blobsOf(built.segments()));
      site.storage().blobs().deleteAll(List.copyOf(added));
    }

    private static Set<Long> blobsOf(List<List<Segment>> stacks) {
      return stacks.stream()
          .flatMap(List::stream)
          .map(Segment::blob)
          .collect(toCollection(HashSet::new));
    }

    @Override
    public Census.Result census(Share share) throws IOException {
      KeyRange pending = share.kind() == Share.Kind.RETRIED ? share.keys() : KeyRange.NONE;
      try (EpochWorkers workers = factory.begin(built, mentions)) {
        long requests = built.resolution().quarantine().retryRequests();
        return new Census(mentionsOf(share), pending, requests).runOn(workers);
      }
    }

    @Override
    public void failed() {
      rations.failed(base);
    }

    private Source mentionsOf(Share share) {
      if (share.kind() == Share.Kind.RETRIED || share.kind() == Share.Kind.CONFIRMED) {
        return source.within(KeyRange.NONE);
      }
      Source byPlace = plan.mentionsOf(share);
      return share.keys().equals(KeyRange.ALL) ? byPlace : byPlace.within(share.keys());
    }

    private Pipeline beginPass(Workers workers) {
      MeasureRoom measuring = new MeasureRoom(workers);
      Pipeline pipeline = new Pipeline(measuring);
      room = () -> measuring.forEachShard(pipeline);
      ration = null;
      return pipeline;
    }

    /** The pass's. It is drawn when first needed, so that measuring takes no stage of its own. */
    Rations.Ration ration() {
      if (ration == null) {
        ration = rations.draw(room.getAsLong(), built, mentions);
      }
      return ration;
    }

    /** A refit that switched tables between two passes would forget where mentions came from. */
    private RefitRoom refitRoom(Pass pass) {
      RefitRoom verdict = ration().refit();
      return pass == Pass.EARLIER && verdict == RefitRoom.ENOUGH ? RefitRoom.NOT_YET : verdict;
    }

    private Outcome resolve(Pipeline pipeline, Pass pass, Source taken, boolean refit) {
      models.follow(built, () -> refitRoom(pass), first || base.resolution().mentions() == 0);
      Resolution previous = built.resolution().stillAt(base.resolution());
      return site.host(
          () -> resolver.resolve(pipeline, base.epoch() + 1, pass, previous, taken, refit));
    }

    private Compactor.Limits limits(long mergedBytes) {
      return Compactor.Limits.DEFAULT.within(mergedBytes / FAMILIES_AT_ONCE, ration().slack());
    }

    private Tally write(Pipeline pipeline, Compactor.Limits limits) {
      return pipeline.run(new WriteSegments(base.epoch() + 1, limits));
    }

    /** The same epoch and cut as the base, with what the pass has resolved and written. */
    private Manifest assemble(
        Outcome outcome, Tally written, Pipeline pipeline, List<StageReport> stages) {
      List<List<Segment>> stacks = WriteSegments.stacks(written);
      if (stacks.size() != base.segments().size()) {
        throw new IllegalStateException(
            stacks.size() + " shards of " + base.segments().size() + " reported their segments");
      }
      List<Map<String, Long>> rounds =
          outcome.rounds().stream()
              .map(round -> EpochReport.round(round.sums(), pipeline.stagesOf(round), stages))
              .toList();
      EpochReport report = new EpochReport(0, 0, stages, Map.of(), rounds);
      return new Manifest(base.epoch(), 0, base.cut(), outcome.resolution(), stacks, report);
    }
  }

  /** Null for an ordinary pass. */
  private static Action actionFor(Share.Kind kind) {
    return switch (kind) {
      case ORDINARY, CLOSING -> null;
      case ISOLATED -> Action.RESOLVE;
      case SUSPECTED -> Action.SUSPECT;
      case QUARANTINED -> Action.QUARANTINE;
      case RETRIED -> Action.RETRY;
      case CONFIRMED -> Action.CONFIRM;
      case ABANDONING -> Action.ABANDON_REFIT;
    };
  }

  /** Gives every shard a segment to store, in a pass that is thrown away. */
  private record WriteOneRow() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      shard.put(Tables.QUARANTINE, shard.sharding().firstKey(shard.index()), new byte[1]);
    }
  }
}
