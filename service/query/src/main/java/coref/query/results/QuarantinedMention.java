package coref.query.results;

import coref.inference.schema.QuarantineEntry;

/** A mention in quarantine, and the entity that it is alone in. */
public record QuarantinedMention(String id, String entity, QuarantineEntry reason) {}
