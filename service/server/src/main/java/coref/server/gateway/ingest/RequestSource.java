package coref.server.gateway.ingest;

import coref.common.BadInputException;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import coref.model.mentions.Source;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import java.util.stream.Stream;

/**
 * Gives the mentions of a request the ids under which they are stored.
 *
 * @param named the source that the request names, or null
 * @param allowed the only source whose ids and filings the caller may send, or null
 */
public record RequestSource(Source named, String allowed) {
  public static RequestSource of(ApiRequest request) {
    String name = request.parameter("source");
    boolean sharesDocs = request.flag("shared_docs");
    if (name == null ? sharesDocs : name.isBlank()) {
      throw new BadInputException(
          "\"source\" is missing or empty; give a name, such as crm. Nothing was stored.");
    }
    return new RequestSource(
        name == null ? null : new Source(name, sharesDocs), request.caller().source());
  }

  public Mention qualify(Mention given) {
    RelationJson.check(given);
    Mention mention = named == null ? given : named.qualify(given);
    // An export has to be readable again.
    if (named != null && MentionJson.toBytes(mention).length > LineReader.MAX_LINE_BYTES) {
      throw LineReader.tooLong(LineReader.MAX_LINE_BYTES);
    }
    if (allowed != null && !mention.id().startsWith(allowed + ":")) {
      throw new ProblemException(
          403,
          "This token may send only ids that begin with \"%s:\", and \"%s\" does not; pass --source %s. Nothing was stored."
              .formatted(allowed, mention.id(), allowed));
    }
    if (allowed != null && isInFilingOfAnother(mention)) {
      throw new ProblemException(
          403,
          "This token may not add to the filing \"%s\", whose id may be that of another source; pass --source %s without --shared-docs. Nothing was stored."
              .formatted(mention.doc(), allowed));
    }
    if (allowed != null) {
      RelationJson.of(mention).forEach(this::requireOwnSource);
    }
    return mention;
  }

  private void requireOwnSource(Relation relation) {
    requireOwnSource(relation.other());
    if (relation.id() != null) {
      requireOwnSource(relation.id());
    }
  }

  private void requireOwnSource(String id) {
    if (!id.startsWith(allowed + ":")) {
      throw new ProblemException(
          403,
          "This token may state relations only with ids that begin with \"%s:\", and \"%s\" does not. Nothing was stored."
              .formatted(allowed, id));
    }
  }

  /** Sources are not registered, so whatever stands before a colon may be one. */
  private boolean isInFilingOfAnother(Mention mention) {
    String doc = mention.hasFiling() ? mention.doc() : "";
    return doc.contains(":")
        && Stream.of(allowed + ":", "http://", "https://").noneMatch(doc::startsWith);
  }
}
