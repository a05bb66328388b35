package coref.inference.pass;

import coref.inference.context.RecoveryPass;
import coref.inference.stages.fitting.BaseSurvey;

/**
 * How a pass differs from the ordinary one, which takes any mentions and does all optional work.
 */
public sealed interface PassKind {
  PassKind ORDINARY = new Ordinary();
  PassKind FEED = new Feed();
  PassKind AFTER_STEPS = new AfterSteps();
  PassKind RESTORED = new Restored();

  record Ordinary() implements PassKind {}

  /**
   * Takes a few mentions of a steady feed, and runs one round. If that leaves any search, its
   * snapshot calls for another epoch by not being settled.
   */
  record Feed() implements PassKind {}

  /**
   * Begins a load by fitting a model. What is stored must be little enough to rescore in one epoch.
   *
   * @param expectedCorpus the number of mentions that the model is to be made for
   */
  record LoadStart(long expectedCorpus) implements PassKind {}

  /**
   * Takes a stretch of a base that is sent in the order of its names. So it has all mentions of its
   * names, and the model is fitted to those that are still to come as well.
   *
   * @param survey what that model is to be fitted to, or null if it has been
   */
  record ByName(BaseSurvey survey) implements PassKind {}

  /** Does no optional work, since its epoch has kept failing or regroups decisions in steps. */
  record Recovery(RecoveryPass pass) implements PassKind {}

  /**
   * The last pass of an epoch whose decisions were regrouped in steps. It leaves the search to the
   * next epoch, since that might call for steps again.
   */
  record AfterSteps() implements PassKind {}

  /**
   * Of the epoch that restores a backup. It leaves the probes that even a settled snapshot may
   * carry to the next epoch, so that this one has the backup's ids and score.
   */
  record Restored() implements PassKind {}
}
