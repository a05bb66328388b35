package coref.query.results;

import coref.model.mentions.Mention;

/** A body that lost to another with the same id and revision, and the one now resolved. */
public record Conflict(Mention kept, Mention rejected) {}
