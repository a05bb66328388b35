package coref.server.gateway.ingest;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Source;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import coref.store.log.IngestLog;
import coref.store.log.Precondition;
import java.io.IOException;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps out the late requests of a replacement of a source, once a later one has begun. That one
 * withdraws only what it has listed, so their rows would stay. See journal/replacing-a-source.md.
 */
public final class ReplacementFence {
  private static final String DOCUMENT = "replacements";

  /** Ends the key of the replacement for which the log's streams were last sealed. */
  private static final String SEALED = "-sealed";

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

  /** That no later replacement has begun. The requests of one replacement have equal ones. */
  private record IsLatest(NoteStore notes, String source, String id) implements Precondition {
    @Override
    public void require() throws IOException {
      requireIn(notes.read(DOCUMENT));
    }

    void requireIn(Map<String, String> read) {
      if (!read.getOrDefault(keyOf(source), "").endsWith("." + id)) {
        throw new ProblemException(
            409,
            "A later command has begun to replace, drop or apply a delta to \"%s\". Nothing of this request was stored."
                .formatted(source));
      }
    }
  }

  private final NoteStore notes;

  public ReplacementFence(Deployment deployment) {
    notes = new NoteStore(deployment);
  }

  /**
   * Fences out all earlier replacements of the source, or throws if this is one. Once it returns,
   * the log stores no more of their requests. It blocks.
   *
   * @return what this request has to be appended under
   */
  public Precondition pass(Claim claim) throws IOException {
    if (!claim.id.equals(fence(claim).get(keyOf(claim.source) + SEALED))) {
      IngestLog log = notes.deployment().storage().log();
      log.seal(log.streams());
      noteSealed(claim);
    }
    return new IsLatest(notes, claim.source, claim.id);
  }

  /**
   * Passes the fence, and draws the ticket that divides the source's mentions: those that are sent
   * once this has returned come after it, and no row of an earlier replacement does. It blocks.
   */
  public long markLog(Claim claim, LongSupplier draw) throws IOException {
    var unused = fence(claim);
    long ticket = draw.getAsLong();
    notes.deployment().storage().log().mark(ticket);
    noteSealed(claim);
    return ticket;
  }

  /** Returns the notes, in which this is the latest replacement of its source. */
  private Map<String, String> fence(Claim claim) throws IOException {
    String key = keyOf(claim.source);
    Map<String, String> read = notes.read(DOCUMENT);
    if (claim.isLaterThan(read.get(key))) {
      read = notes.update(DOCUMENT, key, now -> claim.isLaterThan(now) ? claim.toNote() : now);
    }
    new IsLatest(notes, claim.source, claim.id).requireIn(read);
    return read;
  }

  private void noteSealed(Claim claim) throws IOException {
    var unused = notes.keep(DOCUMENT, keyOf(claim.source) + SEALED, claim.id, /* replaces= */ true);
  }

  private static String keyOf(String source) {
    return Long.toHexString(Hashes.of(source));
  }
}
