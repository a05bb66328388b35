package coref.query.changelog;

import coref.inference.schema.EntityIds;

/**
 * How a mention differs between two snapshots.
 *
 * @param was its entity in the first, or {@link EntityIds#NONE}
 * @param entity the same in the second
 * @param replaced whether its body was replaced in between
 */
public record NetChange(long handle, long was, long entity, boolean replaced) {
  /** The word used in the API. A mention that was both revised and moved is "revised". */
  public String kind(boolean isErased) {
    if (was == EntityIds.NONE) {
      return "added";
    }
    if (entity == EntityIds.NONE) {
      return isErased ? "erased" : "withdrawn";
    }
    return replaced ? "revised" : "moved";
  }

  /** Whether the second snapshot has a body that the first lacks. */
  public boolean hasNewBody() {
    return entity != EntityIds.NONE && (was == EntityIds.NONE || replaced);
  }
}
