package coref.store.answers;

import coref.model.Mention;
import java.util.Map;

/**
 * An entity as a list of results shows it.
 *
 * @param name the name that its mentions use most
 * @param attrs a few attributes of its mentions, which tell namesakes apart
 */
public record Entity(
    String id, Mention.Type type, String name, long size, Map<String, String> attrs) {}
