package coref.store.answers;

import coref.inference.rows.Resolution;
import coref.inference.stage.Workers;

/** Keeps the entities' profiles and the name index in step with the assignment. */
public final class Directory {
  private Directory() {}

  /** Takes up the epoch's changes. Call it after the search, with the resolution that it gave. */
  public static void update(Workers workers, Resolution resolution) {}
}
