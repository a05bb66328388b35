package coref.distributor;

import coref.distributor.maintenance.ExpansionSchedule;
import coref.distributor.maintenance.ExpansionSchedule.Waiting;
import coref.distributor.maintenance.ShortEpochSchedule;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochInput;
import java.io.IOException;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what the next epoch takes on: where the log is cut, which plan it follows, and what
 * postponed work it does besides. Then it has the {@link EpochBuilder} build that epoch.
 */
final class EpochStarter {
  private static final Logger LOG = LoggerFactory.getLogger(EpochStarter.class);

  private final Storage storage;
  private final EpochBuilder builder;
  private final AttemptLog attempts;
  private final CutDebouncer debouncer;
  private final IdleSearchScheduler idle;
  private final ExpansionSchedule expansions;
  private final ShortEpochSchedule shortEpochs = new ShortEpochSchedule();
  private final LongConsumer backlog;

  /**
   * @param backlog is told how many mentions the epoch has taken up
   */
  EpochStarter(
      Storage storage,
      EpochBuilder builder,
      CutDebouncer debouncer,
      IdleSearchScheduler idle,
      ExpansionSchedule expansions,
      LongConsumer backlog) {
    this.storage = storage;
    this.builder = builder;
    this.attempts = builder.attempts();
    this.debouncer = debouncer;
    this.idle = idle;
    this.expansions = expansions;
    this.backlog = backlog;
  }

  /** What the previous distributor was building on this snapshot, if the workers still have it. */
  Optional<EpochInput> unfinished(Manifest published, Cut cut) {
    return attempts.mayContinue()
        ? builder
            .workers()
            .unfinished()
            .filter(it -> it.base() == published.epoch() && it.isWithin(cut, published.cut()))
        : Optional.empty();
  }

  /**
   * Builds that epoch from the same cut. It was taken after the base was published, so promise 5
   * holds. Mentions and erasures that have come since are left to the next epoch, unless the
   * predecessor was still waiting for the rest of a day.
   */
  Manifest resume(Manifest base, EpochInput input, long refitRequests)
      throws IOException, InterruptedException {
    attempts.continuing();
    takeUp(base, input.cut());
    builder.workers().keepForSuccessor(input);
    Iterator<Cut> cuts = input.cuts().iterator();
    AttemptInput.LaterCuts rest = restOfDay(base, input);
    ErasureRequests erasures = ErasureRequests.of(input);
    Manifest next;
    try {
      next =
          builder.build(
              base,
              cuts.next(),
              refitRequests,
              input.expectedCorpus(),
              BuildAttempt.Prelude.NONE,
              last -> cuts.hasNext() ? Optional.of(cuts.next()) : rest.after(last));
    } catch (TentativeCut.BurstResumedException e) {
      next = build(base, base, e.cut, refitRequests, erasures);
    }
    return erasures.countedIn(builder.keepOrders(base, next));
  }

  private AttemptInput.LaterCuts restOfDay(Manifest base, EpochInput input) {
    if (!input.endsEarly()) {
      return AttemptInput.LaterCuts.NONE;
    }
    debouncer.continueDay(input.cut().mentionsSince(base.cut()));
    return lateRequests(base, input);
  }

  private void takeUp(Manifest base, Cut cut) {
    backlog.accept(cut.mentionsSince(base.cut()));
    LOG.info(
        "epoch {}: taking up {} mentions{}",
        base.epoch() + 1,
        cut.mentionsSince(base.cut()),
        debouncer.isEarly() ? " so far" : "");
  }

  static Waiting waiting(Manifest base, Cut cut) {
    if (LogMentionInput.between(base.cut(), cut).isEmpty()) {
      return Waiting.NOTHING;
    }
    return IdleSearchScheduler.isBurst(base, cut) ? Waiting.BURST : Waiting.FEED;
  }

  /** The next snapshot, from the published one or from a rebuild of it. */
  Manifest build(
      Manifest published, Manifest base, Cut cut, long refitRequests, ErasureRequests erasures)
      throws IOException, InterruptedException {
    // A salvage has appended to the log, and a restore must hold all that it has let through.
    if (!base.equals(published)) {
      cut = storage.log().cut(base.cut());
    }
    long held = base.resolution().mentions();
    int shards = base.sharding().shards();
    boolean ordinary = base.equals(published) && attempts.current().failures() == 0;
    boolean inBase = BaseLoad.isExpected(base, storage);
    if (!inBase || !debouncer.cameDuringLastEpoch(base.cut(), cut, shards)) {
      // Only an epoch's first pass can take further cuts, and retries would come before it.
      boolean mayExtend = ordinary && !inBase && base.resolution().quarantine().pending() == 0;
      cut = debouncer.awaitCut(base.cut(), held, cut, shards, mayExtend);
    }
    while (true) {
      long expectedCorpus =
          inBase ? 0 : debouncer.expectedCorpus(base.cut(), base.resolution(), cut, shards);
      takeUp(base, cut);
      EpochInput input =
          erasures.inputOf(base, cut, expectedCorpus).endingEarly(debouncer.isEarly());
      if (base.equals(published)) {
        builder.workers().keepForSuccessor(input);
      }
      AttemptInput.LaterCuts later =
          ordinary && !inBase ? lateRequests(base, input) : AttemptInput.LaterCuts.NONE;
      BuildAttempt.Prelude slice = idle.shareOfEpoch(base, cut, storage.log(), ordinary);
      boolean releases = base.equals(published) && expansions.isDue(base, waiting(base, cut));
      BuildAttempt.Prelude prelude = releases ? slice.then(BuildAttempt::releaseExpansions) : slice;
      if (ordinary
          && !releases
          && refitRequests == base.refitRequests()
          && debouncer.lagsBehindFeed()
          && !expansions.isSettlingAwaited(base)
          && shortEpochs.takeIfDue(base, cut.mentionsSince(base.cut()))) {
        LOG.info("epoch {}: following the short plan", base.epoch() + 1);
        prelude = prelude.then(BuildAttempt::useShortPlan);
      }
      try {
        return builder.build(base, cut, refitRequests, expectedCorpus, prelude, later);
      } catch (TentativeCut.BurstResumedException e) {
        cut = e.cut;
      }
    }
  }

  /**
   * Takes in what arrives while the first stages read, and notes each further cut for a successor.
   */
  private AttemptInput.LaterCuts lateRequests(Manifest base, EpochInput first) {
    EpochInput[] input = {first};
    return last -> {
      Optional<Cut> later =
          debouncer.extend(
              base.cut(), base.resolution().mentions(), last, base.sharding().shards());
      if (later.isPresent()) {
        takeUp(base, later.get());
        input[0] = input[0].extendedTo(later.get()).endingEarly(debouncer.isEarly());
        builder.workers().amendKept(input[0]);
      }
      return later;
    };
  }
}
