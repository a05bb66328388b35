package coref.query.results;

import coref.model.mentions.Mention;
import coref.model.mentions.WithheldParties;

/** A body that has lost to another under its id, and the one that is best now. */
public record Conflict(Mention kept, Mention rejected, boolean isWithdrawn) {
  /** Whether the sender has taken the body back, so that only an admin may read it. */
  public boolean isOutdated() {
    return (isWithdrawn && !WithheldParties.isId(kept.id()))
        || rejected.revision() < kept.revision();
  }
}
