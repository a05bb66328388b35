package coref.query.results;

import coref.query.index.EntityPreview;
import java.util.List;

/** The mentions that an id has named are now in several entities, and none has enough of them. */
public final class AmbiguousIdException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient List<EntityPreview> candidates;

  public AmbiguousIdException(List<EntityPreview> candidates) {
    super("The id is ambiguous", null, false, /* writableStackTrace= */ false);
    this.candidates = candidates;
  }

  /** Those with most of the id's mentions first. */
  public List<EntityPreview> candidates() {
    return candidates;
  }
}
