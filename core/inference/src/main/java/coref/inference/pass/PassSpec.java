package coref.inference.pass;

import coref.inference.context.RecoveryPass;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.ids.SettleIds.PublishedSizes;
import coref.model.tuning.Tuning;
import io.soabase.recordbuilder.core.RecordBuilder;

/**
 * All that is asked of one pass.
 *
 * @param lateMentions those that an ordinary pass takes in besides, once it has read the others
 * @param endsRecovery whether it makes up for earlier passes of its epoch, which left the model as
 *     it was
 * @param refitRequested whether to begin a refit although the corpus has not outgrown its model
 * @param published the entities' sizes in the last snapshot, by which ids are settled. It is null
 *     unless a snapshot is going to show the outcome of this pass
 * @param idSalt see {@link coref.inference.context.InferenceSettings#idSalt}
 * @param tuning what a new model is to have. With null it has that of the model that it replaces
 * @param releasesExpansions whether it takes up the queue of large expansions
 */
@RecordBuilder
public record PassSpec(
    MentionInput mentions,
    MentionInput.LateParts lateMentions,
    PassKind kind,
    boolean endsRecovery,
    boolean refitRequested,
    RefitAllowance refitAllowance,
    PublishedSizes published,
    long idSalt,
    Tuning tuning,
    boolean releasesExpansions)
    implements PassSpecBuilder.With {

  /** An ordinary pass, with no limits and no snapshot. */
  public static PassSpec of(MentionInput mentions) {
    return of(mentions, PassKind.ORDINARY);
  }

  public static PassSpec of(MentionInput mentions, RecoveryPass recovery) {
    return of(mentions, new PassKind.Recovery(recovery));
  }

  public static PassSpec of(MentionInput mentions, PassKind kind) {
    return new PassSpec(
        mentions,
        MentionInput.LateParts.NONE,
        kind,
        false,
        false,
        RefitAllowance.UNLIMITED,
        null,
        0,
        null,
        false);
  }

  /** A pass that ends a recovery begins no load, since the epoch has had other passes. */
  public PassSpec endingRecovery() {
    return withKind(kind instanceof PassKind.LoadStart ? PassKind.ORDINARY : kind)
        .withEndsRecovery(true);
  }

  public PassSpec with(RefitAllowance allowance) {
    return withRefitAllowance(allowance);
  }

  public PassSpec with(Tuning wanted) {
    return withTuning(wanted);
  }
}
