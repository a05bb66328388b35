package coref.tools.corpus;

import coref.model.mentions.Mention;

/** A mention, and the entity that it truly names. */
public record LabeledMention(Mention mention, long entity) {}
