package coref.query.suggestions;

import coref.inference.confidence.Doubt;
import coref.model.Decision;
import coref.query.index.EntityPreview;
import java.util.List;

/**
 * A doubt as an analyst sees it.
 *
 * @param entities the two that may be one, or the one that may be two
 * @param mentions the id of one mention from each side
 * @param apart of a cut: the ids of the mentions that may be of somebody else, or the first of them
 * @param apartSize how many those mentions are
 */
public record Suggestion(
    Doubt doubt,
    List<EntityPreview> entities,
    List<String> mentions,
    List<String> apart,
    long apartSize) {
  public SuggestionId id() {
    return new SuggestionId(
        entities.get(0).id(), apart.isEmpty() ? entities.get(1).id() : Decision.digestOf(apart));
  }
}
