package coref.distributor;

import coref.dataflow.KeyRange;
import coref.inference.context.ShardOverflowException;
import coref.store.DiskReserve;
import coref.store.snapshot.EpochAttempts.BlamedScope;
import coref.store.snapshot.PassScope;
import coref.store.snapshot.PassScope.Kind;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides in which passes one attempt takes an epoch's work. A cut never shrinks, so work that
 * overflows or keeps failing is bisected, and the mentions that fail alone are quarantined.
 *
 * <p>A lost executor looks the same whether a mention killed it or its node died. So a share is
 * blamed only for a failure that follows a successful <i>control</i>: a pass that reads the log and
 * writes to the storage, but resolves no mention. An outage fails the control, and shrinks nothing.
 * Nor does a stored blob that cannot be read, or mail that no stage reads: those end the attempt.
 *
 * <p>A share on trial that finds no room ends the attempt too, since only that frees the files of
 * failed passes. No mention is blamed for it. Parts need less room for their messages and leave out
 * the optional work, but together they write more. So attempts take turns, whole and in parts.
 *
 * <p>The blame is in the {@link AttemptLog}, so the next attempt, or the next distributor, goes
 * straight to the shares that are still in question. After {@value #MAX_BLAMES} failures the shares
 * that still fail are quarantined whole, so that the epoch is published. The following epochs go on
 * bisecting those.
 */
final class PassPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(PassPlanner.class);

  /** After this many passes, one that fails is retried alone, and not with the whole attempt. */
  private static final int PASSES_WORTH_KEEPING = 3;

  /** For the cut, and as many for the quarantine. */
  private static final int MAX_BLAMES = 16;

  /**
   * A lack of memory ends a worker, and so costs as much as ten sound passes. Such a share is
   * halved so often at once, and its failure counts as so many.
   */
  private static final int HALVINGS_FOR_MEMORY = 3;

  /** A mention is quarantined when it has failed alone so often. */
  private static final int BLAMES_ALONE = 2;

  /**
   * Failures that a machine can cause as well have to be so many in a row, each after a successful
   * control, before anything is quarantined or given up. A machine that flaps can pass a few
   * controls.
   */
  private static final int BLAMES_IN_DOUBT = 10;

  /** For lack of room, a pass is halved up to so often. */
  private static final int MAX_HALVINGS_FOR_ROOM = 3;

  /** Runs passes, each on what the successful ones before it have built. */
  interface PassRunner {
    /**
     * Only the last pass processes a request for a refit, and lists the epoch's changes.
     *
     * @param limited whether its tasks are held to their budget. Work that can be neither divided
     *     nor left out is not, since the heap has more room than the budget admits
     */
    void run(PassScope scope, String error, boolean last, boolean limited) throws IOException;

    /** Throws unless the infrastructure works. It keeps nothing. */
    void runControlPass() throws IOException;

    CountInputStage.Result countInput(PassScope scope) throws IOException;

    /** Hears of a failure after which the attempt goes on. */
    void failed(Throwable failure);
  }

  private final PassRunner runner;
  private final AttemptLog log;
  private final Deque<PassScope> queue = new ArrayDeque<>();
  private int passes;
  private int completed;
  private int failuresAtControl;
  private boolean quarantineShrank;
  private boolean closes = true;

  PassPlanner(PassRunner runner, AttemptLog log) {
    this.runner = runner;
    this.log = log;
  }

  /** Takes the cut in at least this many passes, after any pending mentions of the quarantine. */
  void run(int passes, boolean anyPending) throws IOException {
    this.passes = passes;
    if (anyPending) {
      queue.add(PassScope.of(Kind.RETRIED, KeyRange.ALL));
      takeAll();
    }
    for (int pass = 0; pass < passes; pass++) {
      queue.add(new PassScope(Kind.ORDINARY, KeyRange.ALL, pass, passes));
    }
    if (!takeAll() && closes) {
      queue.add(PassScope.of(Kind.CLOSING, KeyRange.NONE));
      takeAll();
    }
  }

  /** Takes input that the epoch's other passes will follow, so that none of these is its last. */
  void runWithoutClosing(int passes) throws IOException {
    closes = false;
    run(passes, /* anyPending= */ false);
  }

  /** Empties the queue. Returns whether the epoch's last pass has run. */
  private boolean takeAll() throws IOException {
    boolean closed = false;
    while (!queue.isEmpty()) {
      PassScope scope = queue.pop();
      boolean examining = log.callsForExamining();
      if (examining && failuresAtControl < log.current().failures()) {
        log.running(null);
        runner.runControlPass();
        failuresAtControl = log.current().failures();
      }
      if (!blamesOn(scope).isEmpty()) {
        closed = narrow(scope);
      } else if (examining && isTurnOfParts(scope)) {
        queue.addAll(partsForRoom(scope));
      } else {
        closed = attempt(scope, examining);
      }
    }
    return closed;
  }

  /** Whether this pass or an earlier one has found no room as a whole, in the last attempt. */
  private boolean isTurnOfParts(PassScope scope) {
    PassScope failed = log.withoutRoom();
    return failed != null
        && failed.kind() == Kind.ORDINARY
        && scope.kind() == Kind.ORDINARY
        && scope.index() % passes >= failed.index() % passes;
  }

  /** Their number differs from turn to turn, since it is not known how many would fit. */
  private List<PassScope> partsForRoom(PassScope scope) {
    int halvings = log.current().failures() / 2 % (MAX_HALVINGS_FOR_ROOM + 1);
    List<PassScope> parts = List.of(scope.as(Kind.ISOLATED));
    for (int i = 0; i < halvings; i++) {
      parts = parts.stream().flatMap(part -> part.halves().stream()).toList();
    }
    return parts;
  }

  /** Returns whether this was the epoch's last pass, and succeeded. */
  private boolean attempt(PassScope scope, boolean onTrial) throws IOException {
    boolean last = closes && queue.isEmpty() && mayBeLast(scope.kind());
    log.running(onTrial ? scope : null);
    try {
      if (!runUnlessTooLarge(scope, last)) {
        return false;
      }
      log.succeeded(scope);
      if (++completed < passes) {
        LOG.info("epoch {}: pass {} of {} is done", log.current().epoch(), completed, passes);
      }
      quarantineShrank |= scope.kind() == Kind.RETRIED;
      return last;
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      if ((!onTrial && completed < PASSES_WORTH_KEEPING)
          || (onTrial && DiskReserve.isLackOfSpace(e))
          || e instanceof CancellationException
          || AttemptLog.isOfNoShare(e)
          || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      LOG.warn("epoch {}: {} has failed", log.current().epoch(), scope, e);
      log.failed(e);
      runner.failed(e);
      queue.push(scope);
      return false;
    }
  }

  private static boolean mayBeLast(Kind kind) {
    return kind == Kind.ORDINARY || kind == Kind.CLOSING;
  }

  /** A share that overflows is replaced by less work. If it cannot be, it runs with no limit. */
  private boolean runUnlessTooLarge(PassScope scope, boolean last) throws IOException {
    try {
      runner.run(scope, null, last, true);
      return true;
    } catch (ShardOverflowException e) {
      if (scope.kind() == Kind.CLOSING) {
        closeWithoutLimit(scope);
        return true;
      }
      if (isOutOfBlames(scope.kind())) {
        throw e;
      }
      LOG.warn("epoch {} is taken in more passes: {}", log.current().epoch(), e.getMessage());
      // If it was halved before, the optional work may be the cause, and halving does not shrink
      // that.
      boolean again = scope.kind() == Kind.ORDINARY && scope.every() > passes;
      List<PassScope> halves = halve(scope);
      halves.forEach(half -> queue.push(again ? half.as(Kind.ISOLATED) : half));
      if (halves.isEmpty()) {
        runner.run(scope, null, last, false);
      }
      return halves.isEmpty();
    }
  }

  /** The optional work cannot be halved, and may have to rewrite several large entities whole. */
  private void closeWithoutLimit(PassScope closing) throws IOException {
    try {
      runner.run(closing, null, true, false);
    } catch (ShardOverflowException e) {
      abandonOptionalWork(e.getMessage());
    }
  }

  private void abandonOptionalWork(String error) throws IOException {
    LOG.error(
        "epoch {} fails without any mention, so its refit is given up: {}",
        log.current().epoch(),
        error);
    runner.run(PassScope.of(Kind.ABANDONING, KeyRange.NONE), error, true, false);
  }

  /** Smaller shares that take its place, or none if it is one item without optional work. */
  private List<PassScope> halve(PassScope scope) throws IOException {
    CountInputStage.Result census = runner.countInput(scope);
    if (!census.isDivisible()) {
      return scope.kind() == Kind.ORDINARY ? List.of(scope.as(Kind.ISOLATED)) : List.of();
    }
    if (scope.kind() == Kind.RETRIED) {
      return bisect(scope.within(census.keys()), 1);
    }
    return census.isOneFamily() ? firstHalvesThatPart(scope, census.items()) : scope.halves();
  }

  /** Counting costs less than a pass that overflows again with the same items. */
  private List<PassScope> firstHalvesThatPart(PassScope scope, long items) throws IOException {
    List<PassScope> halves = scope.halves();
    long inFirst = runner.countInput(halves.get(0)).items();
    return inFirst == 0 || inFirst == items
        ? firstHalvesThatPart(halves.get(inFirst == 0 ? 1 : 0), items)
        : halves;
  }

  /**
   * Partitions with a share that has failed, or of which a part has. Returns as {@link #attempt}.
   */
  private boolean narrow(PassScope scope) throws IOException {
    List<BlamedScope> blames = blamesOn(scope);
    String error = blames.get(blames.size() - 1).error();
    int halvings = halvingsAfter(blames.get(blames.size() - 1));
    boolean retried = scope.kind() == Kind.RETRIED;
    if (scope.kind() == Kind.CLOSING) {
      if (!isProven(blames, 1)) {
        return attempt(scope, true);
      }
      abandonOptionalWork(error);
      return true;
    }
    if (scope.kind() == Kind.ORDINARY) {
      queue.addAll(bisect(scope.as(Kind.ISOLATED), halvings));
    } else if (scope.keys().hasOneKey()) {
      if (!isProven(blames, BLAMES_ALONE)) {
        return attempt(scope, true);
      }
      quarantine(scope.as(retried ? Kind.CONFIRMED : Kind.QUARANTINED), error);
      quarantineShrank |= retried;
    } else if (retried) {
      // Depth first, and at least until one mention is no longer pending, so that each epoch makes
      // progress.
      if (!isOutOfBlames(scope.kind()) || !quarantineShrank) {
        bisect(scope, halvings).forEach(queue::push);
      }
    } else if (isOutOfBlames(scope.kind())
        && blames.stream().allMatch(blame -> blame.share().keys().equals(scope.keys()))) {
      if (!isProven(blames, 1)) {
        return attempt(scope, true);
      }
      quarantine(scope.as(Kind.SUSPECTED), error);
    } else {
      // Breadth first, so that few harmless mentions are left in failing shares at the limit.
      queue.addAll(bisect(scope, halvings));
    }
    return false;
  }

  private static boolean isProven(List<BlamedScope> blames, int ofCode) {
    return blames.stream().filter(BlamedScope::ofCode).count() >= ofCode
        || blames.size() >= BLAMES_IN_DOUBT;
  }

  /** If even this fails, the mentions' text is not at fault, and the attempt ends. */
  private void quarantine(PassScope scope, String error) throws IOException {
    LOG.error("epoch {}: quarantining {}: {}", log.current().epoch(), scope, error);
    try {
      runner.run(scope, error, false, true);
    } catch (ShardOverflowException e) {
      List<PassScope> halves = halve(scope);
      if (halves.isEmpty()) {
        runner.run(scope, error, false, false);
      }
      for (PassScope half : halves) {
        quarantine(half, error);
      }
    }
  }

  private static int halvingsAfter(BlamedScope blame) {
    return blame.outOfMemory() ? HALVINGS_FOR_MEMORY : 1;
  }

  /** The parts by key that have any items, each with the narrowest range that holds them. */
  private List<PassScope> bisect(PassScope scope, int halvings) throws IOException {
    List<KeyRange> ranges = List.of(scope.keys());
    for (int i = 0; i < halvings; i++) {
      ranges = ranges.stream().flatMap(range -> range.halves().stream()).toList();
    }
    List<PassScope> parts = new ArrayList<>();
    for (KeyRange keys : ranges) {
      CountInputStage.Result census = runner.countInput(scope.within(keys));
      if (census.items() > 0) {
        parts.add(scope.within(census.keys()));
      }
    }
    return parts;
  }

  private List<BlamedScope> blamesOn(PassScope scope) {
    return log.current().blamed().stream().filter(blame -> scope.contains(blame.share())).toList();
  }

  private boolean isOutOfBlames(Kind kind) {
    return log.current().blamed().stream()
            .filter(blame -> blame.share().kind() != Kind.CLOSING)
            .filter(blame -> (blame.share().kind() == Kind.RETRIED) == (kind == Kind.RETRIED))
            .mapToInt(PassPlanner::halvingsAfter)
            .sum()
        >= MAX_BLAMES;
  }
}
