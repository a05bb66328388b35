package coref.store.answers;

import coref.inference.rows.Resolution;
import coref.inference.stage.Pipeline;

/**
 * Keeps the three tables that queries need in step with the assignment: each entity's {@link
 * Profile}, each name's {@link Namesakes}, and the {@link Lexicon} of names. All three only count,
 * so a change is applied without reading anything else of its entity or its name.
 */
public final class Directory {
  private Directory() {}

  /**
   * Takes up the epoch's changes, and adds them to the {@link History}. Call it after the search,
   * with the resolution that it gave. The last stage is left deferred.
   */
  public static void update(Pipeline workers, Resolution resolution, long epoch) {
    if (workers.run(new Report(resolution)).get(Report.CHANGED) > 0) {
      workers.run(new Describe(epoch));
      workers.defer(new Index());
    }
  }
}
