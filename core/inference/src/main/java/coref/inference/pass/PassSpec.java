package coref.inference.pass;

import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.BaseSurvey;
import coref.inference.stages.ids.SettleIds.PublishedSizes;
import coref.model.tuning.Tuning;

/**
 * All that is asked of one pass.
 *
 * @param endsRecovery whether it makes up for earlier passes of its epoch, which left the model as
 *     it was
 * @param refitRequested whether to begin a refit although the corpus has not outgrown its model
 * @param published the entities' sizes in the last snapshot, by which ids are settled. It is null
 *     unless a snapshot is going to show the outcome of this pass
 * @param idSalt see {@link coref.inference.context.InferenceSettings#idSalt}
 * @param tuning what a new model is to have. With null it has that of the model that it replaces
 */
public record PassSpec(
    MentionInput mentions,
    PassKind kind,
    boolean endsRecovery,
    boolean refitRequested,
    RefitAllowance refitAllowance,
    PublishedSizes published,
    long idSalt,
    Tuning tuning) {

  /** An ordinary pass, with no limits and no snapshot. */
  public static PassSpec of(MentionInput mentions) {
    return of(mentions, PassKind.ORDINARY);
  }

  public static PassSpec of(MentionInput mentions, RecoveryPass recovery) {
    return of(mentions, new PassKind.Recovery(recovery));
  }

  public static PassSpec of(MentionInput mentions, PassKind kind) {
    return new PassSpec(mentions, kind, false, false, RefitAllowance.UNLIMITED, null, 0, null);
  }

  /** A pass that ends a recovery begins no load, since the epoch has had other passes. */
  public PassSpec endingRecovery() {
    PassKind ending = kind instanceof PassKind.LoadStart ? PassKind.ORDINARY : kind;
    return new PassSpec(
        mentions, ending, true, refitRequested, refitAllowance, published, idSalt, tuning);
  }

  public PassSpec withRefitRequested(boolean requested) {
    return new PassSpec(
        mentions, kind, endsRecovery, requested, refitAllowance, published, idSalt, tuning);
  }

  public PassSpec with(RefitAllowance allowance) {
    return new PassSpec(
        mentions, kind, endsRecovery, refitRequested, allowance, published, idSalt, tuning);
  }

  public PassSpec withPublished(PublishedSizes sizes) {
    return new PassSpec(
        mentions, kind, endsRecovery, refitRequested, refitAllowance, sizes, idSalt, tuning);
  }

  public PassSpec with(Tuning wanted) {
    return new PassSpec(
        mentions, kind, endsRecovery, refitRequested, refitAllowance, published, idSalt, wanted);
  }

  public PassSpec withIdSalt(long salt) {
    return new PassSpec(
        mentions, kind, endsRecovery, refitRequested, refitAllowance, published, salt, tuning);
  }

  /** Null unless it is a {@link PassKind.Recovery}. */
  public RecoveryPass recovery() {
    return kind instanceof PassKind.Recovery recovery ? recovery.pass() : null;
  }

  /** Whether it is a {@link PassKind.ByName}. */
  public boolean isByName() {
    return kind instanceof PassKind.ByName;
  }

  public boolean isRecovery() {
    return kind instanceof PassKind.Recovery;
  }

  public boolean is(RecoveryAction action) {
    return isRecovery() && recovery().action() == action;
  }

  /** Whether its mentions are new ones that get an entity as usual. */
  public boolean resolvesMentions() {
    return !isRecovery() || is(RecoveryAction.RESOLVE);
  }

  public boolean quarantines() {
    return isRecovery() && recovery().quarantines();
  }

  /** Whether it takes up the search that earlier passes have left. */
  public boolean resumesSearch() {
    return !isRecovery()
        && !(kind instanceof PassKind.AfterSteps)
        && !(kind instanceof PassKind.Restored);
  }

  /** The number of mentions that a model is to be made for, or 0 if that is what is stored. */
  public long expectedCorpus() {
    return kind instanceof PassKind.LoadStart load ? load.expectedCorpus() : 0;
  }

  /** The survey of the base that it begins, or null. */
  public BaseSurvey survey() {
    return kind instanceof PassKind.ByName byName ? byName.survey() : null;
  }

  /** Whether it begins with a fit, whatever the model in use. */
  public boolean beginsLoad() {
    return expectedCorpus() > 0;
  }
}
