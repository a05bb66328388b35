package coref.query.results;

import coref.model.mentions.Mention;

/** A body that has lost to another under its id, and the one that is best now. */
public record Conflict(Mention kept, Mention rejected, boolean isWithdrawn) {
  /** Whether the sender has taken the body back, so that only an admin may read it. */
  public boolean isOutdated() {
    return isWithdrawn || rejected.revision() < kept.revision();
  }
}
