package coref.store.answers;

import coref.model.Mention;

/** A name as it was written. A revision may change the type of an entity's only mention. */
record Spelling(Mention.Type type, String text) {}
