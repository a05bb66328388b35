package coref.distributor;

import coref.inference.context.InferenceSettings;
import coref.inference.stages.admission.MentionInput;
import coref.store.snapshot.PassScope;

/**
 * Which of a cut's mentions each pass of an epoch takes.
 *
 * <p>Each reads the whole cut, and keeps a share of the ids. But those of a sorted base each read
 * only their own stretch of every stream, which keeps a name in one pass.
 *
 * @param byStretches whether they do the latter
 */
record PassPlan(LogMentionInput cut, int passes, boolean byStretches) {
  /** For each pass and stream. Fewer would make uneven passes. */
  private static final int MIN_ENTRIES = 2;

  /**
   * @param sorted whether the cut belongs to a base that is sent in the order of its names
   */
  static PassPlan of(LogMentionInput cut, boolean sorted, InferenceSettings search, int shards) {
    long mentions =
        sorted ? (long) (cut.mentions() / InferenceSettings.BASE_PASS_FACTOR) : cut.mentions();
    int passes = search.passes(mentions, shards);
    boolean divisible = cut.entries() >= (long) MIN_ENTRIES * passes * cut.ranges().size();
    return new PassPlan(cut, passes, divisible && sorted);
  }

  /** Those that the share's index selects, whatever their keys. */
  MentionInput mentionsOf(PassScope scope) {
    if (!byStretches) {
      return cut.split(scope.index(), scope.every());
    }
    MentionInput pass = cut.stretch((int) (scope.index() % passes), passes);
    // A share that was halved is a part of its pass.
    return pass.split(scope.index() / passes, scope.every() / passes);
  }
}
