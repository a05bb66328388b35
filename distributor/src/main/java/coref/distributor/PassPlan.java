package coref.distributor;

import coref.inference.context.InferenceSettings;
import coref.inference.stages.admission.MentionInput;
import coref.store.log.NamePartitioner;
import coref.store.snapshot.PassScope;

/**
 * Which of a cut's mentions each pass of an epoch takes.
 *
 * <p>A few passes each read the whole cut and keep a random share. Many passes go by name instead,
 * and each reads only its own entries. If the gateways have {@linkplain NamePartitioner
 * partitioned} those, most entities are formed and written in one pass, and not touched again.
 *
 * @param sampleFirst whether the first pass has to be of all names, since it may fit a model
 */
record PassPlan(LogMentionInput cut, int passes, boolean sampleFirst) {
  private static final int MIN_PASSES_BY_NAME = 4;

  /**
   * An epoch that doubles the corpus does not attach first, and sends less for each mention, by
   * this factor.
   */
  private static final double UNATTACHED_PASS = 1.6;

  /**
   * @param held how many mentions the corpus has
   * @param refits whether the epoch begins with a fit, whatever the corpus
   */
  static PassPlan of(
      LogMentionInput cut, long held, boolean refits, InferenceSettings search, int shards) {
    boolean sampleFirst = refits || !search.isFull(held, shards);
    long mentions = cut.mentions();
    int larger = search.passes((long) (mentions / UNATTACHED_PASS), shards);
    return mentions > held && goesByName(cut, larger)
        ? new PassPlan(cut, larger, sampleFirst)
        : new PassPlan(cut, search.passes(mentions, shards), sampleFirst);
  }

  /** Few entries would make uneven passes. */
  private static boolean goesByName(LogMentionInput cut, int passes) {
    return passes >= MIN_PASSES_BY_NAME
        && cut.entries() >= (long) passes * NamePartitioner.PARTITIONS;
  }

  /** Whether the share leaves out some names. No model may be fitted until all have been read. */
  boolean isByName(PassScope scope) {
    return isPlanned(scope) && !(sampleFirst && scope.index() % passes == 0);
  }

  /** Those that the share's index selects, whatever their keys. */
  MentionInput mentionsOf(PassScope scope) {
    if (!isPlanned(scope)) {
      return scope.every() == 1 ? cut : cut.split(scope.index(), scope.every());
    }
    MentionInput pass = pass((int) (scope.index() % passes));
    // A share that was halved is a part of its pass.
    return scope.every() == passes
        ? pass
        : pass.split(scope.index() / passes, scope.every() / passes);
  }

  /**
   * What the first pass leaves to the later ones, for a fit to the whole cut; null if the passes do
   * not go by name. After a pass was halved it may include too much, so that no name is left out.
   */
  MentionInput unreadAfter(PassScope first) {
    if (!isPlanned(first)) {
      return null;
    }
    if (first.index() % passes != 0) {
      return cut; // The first pass has failed, and is put off.
    }
    if (sampleFirst) {
      return cut.tail(passes);
    }
    return first.every() == passes ? cut.byName(1, passes, passes) : cut;
  }

  private boolean isPlanned(PassScope scope) {
    return goesByName(cut, passes) && scope.every() > 1;
  }

  private MentionInput pass(int index) {
    if (!sampleFirst) {
      return cut.byName(index, passes);
    }
    return index == 0 ? cut.head(passes) : cut.tail(passes).byName(index - 1, passes - 1);
  }
}
