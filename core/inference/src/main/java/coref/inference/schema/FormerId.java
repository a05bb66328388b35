package coref.inference.schema;

/**
 * An id that was retired while it named a mention.
 *
 * @param into the entity that absorbed the mention then
 */
public record FormerId(long id, long into) {}
