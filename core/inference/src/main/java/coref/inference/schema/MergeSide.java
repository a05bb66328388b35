package coref.inference.schema;

/**
 * A mention's side in the analysts' merges that an id has survived.
 *
 * @param merge the number of the first merge before which the id named the mention, or {@link
 *     #JOINED}. An id's later merges have higher numbers
 */
public record MergeSide(long id, long merge) {
  /** A merge has brought the mention to the id. */
  public static final long JOINED = 0;

  public boolean isJoined() {
    return merge == JOINED;
  }
}
