package coref.store.answers;

import coref.model.Mention;
import java.util.List;

/** A mention, the id of its entity, and what analysts' decisions add to its summary. */
public record Resolved(Mention mention, String entity, List<Long> ties, boolean quarantined) {
  /** What the model has seen of it. */
  Mention evidence() {
    return quarantined ? Mention.placeholder(mention.type()) : mention;
  }
}
