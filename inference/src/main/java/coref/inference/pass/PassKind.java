package coref.inference.pass;

import coref.inference.context.RecoveryPass;
import coref.inference.stages.admission.MentionInput;

/**
 * How a pass differs from the ordinary one, which takes any mentions and does all optional work.
 */
public sealed interface PassKind {
  PassKind ORDINARY = new Ordinary();
  PassKind AFTER_STEPS = new AfterSteps();

  record Ordinary() implements PassKind {}

  /**
   * Begins a load by fitting a model. What is stored must be little enough to rescore in one epoch.
   *
   * @param expectedCorpus the number of mentions that the model is to be made for
   */
  record LoadStart(long expectedCorpus) implements PassKind {}

  /**
   * Takes an epoch's mentions of some names only.
   *
   * @param before the size of the corpus before the whole epoch
   * @param after the most that it can be after it
   * @param last whether the corpus has all names again after this pass
   * @param unread what the later passes take, if this one is to begin with a fit to the whole load;
   *     otherwise null
   */
  record ByName(long before, long after, boolean last, MentionInput unread) implements PassKind {}

  /** Does no optional work, since its epoch has kept failing or regroups decisions in steps. */
  record Recovery(RecoveryPass pass) implements PassKind {}

  /**
   * The last pass of an epoch whose decisions were regrouped in steps. It leaves the search to the
   * next epoch, since that might call for steps again.
   */
  record AfterSteps() implements PassKind {}
}
