package coref.server.gateway.ingest;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Source;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import java.io.IOException;

/**
 * Keeps out the late requests of a replacement of a source, once a later one has begun. That one
 * withdraws only what it has listed, so their rows would stay. See journal/replacing-a-source.md.
 */
public final class ReplacementFence {
  private static final String DOCUMENT = "replacements";

  /**
   * What a request says of itself.
   *
   * @param id the same for all parts of one replacement, although each has a ticket of its own
   */
  public record Claim(String source, String id, long ticket) {
    /** Null unless the request belongs to a replacement. */
    public static Claim of(ApiRequest request, long ticket) {
      String source = request.parameter("replaces");
      String id = request.parameter("replacement");
      if (source == null && id == null) {
        return null;
      }
      if (source == null || id == null || !id.matches("\\w{1,64}") || ticket == 0) {
        throw new BadInputException(
            "\"replaces\" needs a \"load\" or a \"ticket\", and a \"replacement\" of 1 to 64 letters or digits. Nothing was stored.");
      }
      String allowed = request.caller().source();
      if (allowed != null && !allowed.equals(source)) {
        throw new ProblemException(
            403, "This token may replace only \"%s\". Nothing was stored.".formatted(allowed));
      }
      return new Claim(Source.checkName(source), id, ticket);
    }

    private String toNote() {
      return ticket + "." + id;
    }

    private boolean isLaterThan(String note) {
      return note == null || ticket > Long.parseLong(note.substring(0, note.indexOf('.')));
    }
  }

  private final NoteStore notes;

  public ReplacementFence(Deployment deployment) {
    notes = new NoteStore(deployment);
  }

  /** Fences out all earlier replacements of the source, or throws if this is one. It blocks. */
  public void pass(Claim claim) throws IOException {
    String key = Long.toHexString(Hashes.of(claim.source));
    String latest = notes.read(DOCUMENT).get(key);
    if (claim.isLaterThan(latest)) {
      latest =
          notes
              .update(DOCUMENT, key, now -> claim.isLaterThan(now) ? claim.toNote() : now)
              .get(key);
    }
    if (!latest.endsWith("." + claim.id)) {
      throw new ProblemException(
          409,
          "A later command has begun to replace, drop or apply a delta to \"%s\". Nothing of this request was stored."
              .formatted(claim.source));
    }
  }
}
