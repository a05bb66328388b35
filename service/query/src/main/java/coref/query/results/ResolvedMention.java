package coref.query.results;

import coref.model.mentions.Mention;
import java.util.List;

/** A mention, the id of its entity, and what analysts' decisions add to its summary. */
public record ResolvedMention(
    Mention mention, String entity, List<Long> constraints, boolean quarantined) {
  /** What the model has seen of it. */
  public Mention effectiveMention() {
    return quarantined ? Mention.placeholder(mention.type()) : mention;
  }
}
