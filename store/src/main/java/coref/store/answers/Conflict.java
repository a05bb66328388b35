package coref.store.answers;

import coref.model.Mention;

/** A body that lost to another with the same id and revision, and the one now resolved. */
public record Conflict(Mention kept, Mention rejected) {}
