package coref.distributor;

import coref.dataflow.Counters;
import coref.dataflow.KeyRange;
import coref.distributor.backup.ReplayedMentions;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassSpec;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.decisions.DecisionStages;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PassScope;
import coref.store.snapshot.Provenance;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;

/** The mentions of a {@link BuildAttempt}, and what each of its passes is asked to do with them. */
final class AttemptInput {
  /** Moves the cut of a day on, for the requests that come while its first stage runs. */
  interface LaterCuts {
    LaterCuts NONE = last -> Optional.empty();

    /** Empty once the cut is final. */
    Optional<Cut> after(Cut last) throws IOException, InterruptedException;
  }

  private final TaskEnvironment environment;
  private final Manifest base;
  private final DraftSnapshot draft;
  private final long expectedCorpus;
  private final Optional<BaseLoad> baseLoad;
  private final List<MentionInput> lateParts = new ArrayList<>();
  private LaterCuts laterCuts = LaterCuts.NONE;
  private boolean hasBegun;
  private Cut cut;
  private long mentions;
  private PassPlan ownPlan;
  private final PassPlan replayPlan;
  private boolean replaying;
  private boolean isolated;
  private boolean closing;
  private PassKind usualKind = PassKind.ORDINARY;

  AttemptInput(
      BuildAttempt.Shared shared, Manifest base, Cut cut, DraftSnapshot draft, long expectedCorpus)
      throws IOException {
    this.environment = shared.environment();
    this.base = base;
    this.cut = cut;
    this.draft = draft;
    this.expectedCorpus = expectedCorpus;
    Provenance.Replay replay = base.provenance().replay();
    LogMentionInput replayed = LogMentionInput.between(Cut.EMPTY, replay.mentions());
    this.mentions =
        cut.mentionsSince(base.cut())
            + replay.mentions().mentionsSince(Cut.EMPTY)
            + replay.orders().mentionsSince(Cut.EMPTY);
    this.replayPlan =
        PassPlan.of(replayed, /* sorted= */ false, shared.search(), base.sharding().shards());
    this.replaying = !replayed.isEmpty();
    LogMentionInput log = LogMentionInput.between(base.cut(), cut);
    this.baseLoad =
        BaseLoad.of(base, log, environment.storage(), shared.attempts().current().failures());
    this.ownPlan =
        PassPlan.of(
            log.withReplay(replay.orders()),
            baseLoad.isPresent(),
            shared.search(),
            base.sharding().shards());
  }

  /** How many there are, with those that are read from the log again. */
  long mentions() {
    return mentions;
  }

  /** All of the log that the attempt has taken up. */
  Cut cut() {
    return cut;
  }

  /** They are asked only by a first pass that takes the whole cut, and nothing else. */
  void extendBy(LaterCuts later) {
    laterCuts = later;
  }

  private Optional<MentionInput> latePart(int number) {
    try {
      if (number == lateParts.size()) {
        laterCuts.after(cut).ifPresentOrElse(this::extendTo, () -> laterCuts = LaterCuts.NONE);
      }
      return lateParts.stream().skip(number).findFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }

  private void extendTo(Cut later) {
    lateParts.add(LogMentionInput.between(cut, later));
    cut = later;
    mentions = later.mentionsSince(base.cut());
    ownPlan = new PassPlan(LogMentionInput.between(base.cut(), later), 1, false);
  }

  PassPlan plan() {
    return replaying ? replayPlan : ownPlan;
  }

  /** All that the passes take at present, undivided. */
  MentionInput whole() {
    return replaying ? new ReplayedMentions(base.provenance().replay()) : ownPlan.cut();
  }

  /** Whether the passes take a backup's mentions, which come before all else. */
  boolean isReplaying() {
    return replaying;
  }

  void endReplay() {
    replaying = false;
  }

  /** Whether the pass that was last specified closes a recovery. */
  boolean isClosing() {
    return closing;
  }

  PassSpec specOf(PassScope scope, String error, boolean last) {
    boolean mayGrow = !hasBegun && isOnlyTheWholeCut(scope);
    hasBegun = true;
    RecoveryAction action = actionFor(scope.kind());
    isolated |= action == RecoveryAction.RESOLVE;
    closing = scope.kind() == PassScope.Kind.CLOSING;
    if (action != null) {
      return PassSpec.of(mentionsOf(scope), new RecoveryPass(action, scope.keys(), error));
    }
    PassSpec spec = PassSpec.of(mentionsOf(scope), kindOfNextPass());
    if (mayGrow) {
      return spec.withLateMentions(this::latePart);
    }
    return isolated && last ? spec.endingRecovery() : spec;
  }

  private boolean isOnlyTheWholeCut(PassScope scope) {
    return scope.equals(new PassScope(PassScope.Kind.ORDINARY, KeyRange.ALL, 0, 1))
        && baseLoad.isEmpty()
        && mentions == cut.mentionsSince(base.cut());
  }

  private PassKind kindOfNextPass() {
    if (base.provenance().restoresBackupAs(base.epoch() + 1)) {
      return PassKind.RESTORED;
    }
    if (baseLoad.isPresent()) {
      return baseLoad.get().kindAfter(draft.resolution());
    }
    return expectedCorpus > 0 && draft.isAtFirstPass()
        ? new PassKind.LoadStart(expectedCorpus)
        : usualKind;
  }

  void useShortPlan() {
    usualKind = PassKind.FEED;
  }

  MentionInput mentionsOf(PassScope scope) {
    if (scope.kind() == PassScope.Kind.RETRIED || scope.kind() == PassScope.Kind.CONFIRMED) {
      return MentionInput.NOTHING;
    }
    MentionInput share =
        replaying ? whole().split(scope.index(), scope.every()) : ownPlan.mentionsOf(scope);
    return scope.keys().equals(KeyRange.ALL) ? share : share.within(scope.keys());
  }

  /** Throws unless the passes, which have these counters together, have taken each item once. */
  void requireTakenWhole(Counters totals) {
    long taken = totals.get(ReadMentionsStage.READ) + totals.get(DecisionStages.DECISION_EVENTS);
    if (taken != mentions) {
      throw new IncompleteEpochException(base.epoch() + 1, mentions, taken);
    }
  }

  /** Null for an ordinary pass. */
  private static RecoveryAction actionFor(PassScope.Kind kind) {
    return switch (kind) {
      case ORDINARY, CLOSING -> null;
      case ISOLATED -> RecoveryAction.RESOLVE;
      case SUSPECTED -> RecoveryAction.SUSPECT;
      case QUARANTINED -> RecoveryAction.QUARANTINE;
      case RETRIED -> RecoveryAction.RETRY;
      case CONFIRMED -> RecoveryAction.CONFIRM;
      case ABANDONING -> RecoveryAction.ABANDON_REFIT;
    };
  }
}
