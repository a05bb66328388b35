package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toCollection;

import coref.common.WallClock;
import coref.dataflow.Counters;
import coref.dataflow.plan.Pipeline;
import coref.inference.pass.PassResult;
import coref.inference.schema.ResolutionState;
import coref.model.tuning.Tuning;
import coref.store.changelog.ChangeLogState;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.WriteSegmentsStage;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the passes of a {@link BuildAttempt} have resolved, written and counted so far. */
final class DraftSnapshot {
  private static final String PASSES = "passes";

  /** A state to go back to, if a pass fails. */
  record Savepoint(Manifest built, boolean first, Counters totals) {}

  private final Manifest base;
  private Manifest built;
  private boolean first = true;
  private Counters totals = new Counters();

  DraftSnapshot(Manifest base, long retryRequests) {
    this.base = base;
    ResolutionState start = base.resolution().afterRetryRequests(retryRequests);
    this.built =
        new Manifest(
            base.epoch(),
            0,
            base.cut(),
            start,
            0,
            base.stacks(),
            EpochReport.NONE,
            base.provenance());
  }

  /** What the next pass builds on. It has the epoch and the cut of the base. */
  Manifest manifest() {
    return built;
  }

  ResolutionState resolution() {
    return built.resolution();
  }

  boolean isAtFirstPass() {
    return first;
  }

  Counters totals() {
    return totals;
  }

  void addPass(PassResult outcome, Counters written, Pipeline pipeline, List<StageReport> stages) {
    built = assemble(outcome, written, pipeline, stages);
    first = false;
    totals.add(outcome.totals());
    countPass(written);
  }

  /** Adds a pass that has resolved nothing. */
  void addSegments(Counters written) {
    built = built.withSegments(WriteSegmentsStage.stacks(written, built.segments()));
    countPass(written);
  }

  private void countPass(Counters written) {
    written.sums().forEach(totals::add);
    totals.add(PASSES, 1);
  }

  /** The same epoch and cut as the base, with what the pass has resolved and written. */
  private Manifest assemble(
      PassResult outcome, Counters written, Pipeline pipeline, List<StageReport> stages) {
    List<List<Segment>> stacks = WriteSegmentsStage.stacks(written, built.segments());
    List<Map<String, Long>> rounds =
        outcome.rounds().stream()
            .map(round -> EpochReport.round(round.sums(), pipeline.stagesOf(round), stages))
            .toList();
    EpochReport report = new EpochReport(0, 0, stages, Map.of(), rounds);
    return new Manifest(base.epoch(), 0, base.cut(), outcome.resolution(), stacks, report)
        .with(base.provenance());
  }

  /** The blobs that a pass has written, and that are no part of this draft. */
  Set<Long> newBlobs(Counters written) {
    Set<Long> added = blobsOf(WriteSegmentsStage.stacks(written, built.segments()));
    added.removeAll(blobsOf(built.segments()));
    return added;
  }

  private static Set<Long> blobsOf(List<List<Segment>> stacks) {
    return stacks.stream()
        .flatMap(List::stream)
        .map(Segment::blob)
        .collect(toCollection(HashSet::new));
  }

  Savepoint savepoint() {
    Counters copy = new Counters();
    copy.add(totals);
    return new Savepoint(built, first, copy);
  }

  void rollBackTo(Savepoint saved) {
    built = saved.built;
    first = saved.first;
    totals = saved.totals;
  }

  /**
   * The snapshot to publish, for an attempt that began at this reading of {@link System#nanoTime}.
   */
  Manifest finish(Cut cut, long refitRequests, Tuning wanted, long start) {
    EpochReport report =
        new EpochReport(
            NANOSECONDS.toMillis(System.nanoTime() - start),
            totals.get(WriteSegmentsStage.DELTA_BYTES)
                + totals.get(WriteSegmentsStage.COMPACTED_BYTES),
            built.report().stages(),
            totals.sums(),
            built.report().rounds());
    long now = WallClock.OF_PROCESS.millis();
    long epoch = base.epoch() + 1;
    ChangeLogState changeLog =
        base.changeLog().after(epoch, totals, base.provenance().replacesRecord(epoch), now);
    return new Manifest(
        epoch,
        now,
        cut,
        built.resolution(),
        refitRequests,
        built.stacks(),
        report,
        base.provenance().replayed().upgraded().with(changeLog).wanting(wanted));
  }
}
