package coref.inference.pass;

import coref.inference.context.RecoveryPass;
import coref.inference.stages.admission.MentionInput;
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
}
