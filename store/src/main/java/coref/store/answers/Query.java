package coref.store.answers;

import coref.model.Mention;
import java.util.Map;

/**
 * A search for entities by name.
 *
 * @param type the only type wanted, or null
 * @param attrs for each of these, some mention of the entity has to have that value
 */
public record Query(String name, Mention.Type type, Map<String, String> attrs, int limit) {
  public static final int MAX_LIMIT = 100;
}
