package coref.query.results;

import coref.inference.schema.Quarantined;

/** A mention in quarantine, and the entity that it is alone in. */
public record QuarantinedMention(String id, String entity, Quarantined reason) {}
