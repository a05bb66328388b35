package coref.corpus;

import coref.model.Mention;

/** A mention, and the entity that it truly names. */
public record Planted(Mention mention, long entity) {}
