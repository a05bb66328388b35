package coref.store.answers;

import coref.inference.rows.Quarantined;

/** A mention in quarantine, and the entity that it is alone in. */
public record QuarantinedMention(String id, String entity, Quarantined reason) {}
