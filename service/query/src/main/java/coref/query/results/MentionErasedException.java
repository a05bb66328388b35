package coref.query.results;

/** The snapshot has no mention with this id, because it was erased. */
public final class MentionErasedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MentionErasedException(String id) {
    super(
        "The mention \"" + id + "\" was erased, and its id cannot be used again.",
        null,
        false,
        false);
  }
}
