package coref.server.gateway.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Keeps what one run of {@code coref ingest} has to tell another: the id of the topic that a feed
 * reads, and the files that each part has listed. See journal/notes-of-senders.md.
 */
public final class NotesEndpoint implements AutoCloseable {
  private static final Set<String> KINDS = Set.of("topics", "parts");
  private static final Pattern TEXT = Pattern.compile("[\\w.-]{1,64}");

  /** Of each kind and source. They have to fit one znode. */
  private static final int MAX_NOTES = 4096;

  private static final int MAX_TRIES = 20;
  private static final int TIMEOUT_SECONDS = 10;

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final BoundedThreadPool writer = new BoundedThreadPool("notes", 1);

  public NotesEndpoint(Deployment deployment, SnapshotSelector epochs) {
    this.deployment = deployment;
    this.epochs = epochs;
  }

  public CompletableFuture<ApiResponse> keep(ApiRequest request) {
    String kind = request.argument();
    if (!KINDS.contains(kind)) {
      throw new BadInputException("Notes are on \"topics\" or on \"parts\". Nothing was stored.");
    }
    String key = request.parameter("key");
    String value = request.parameter("value");
    if ((key != null || value != null) && !(isValid(key) && isValid(value))) {
      throw new BadInputException(
          "\"key\" and \"value\" each need 1 to 64 letters, digits, dots, dashes or underscores. Nothing was stored.");
    }
    boolean replaces = request.flag("replace");
    // A token that is bound to a source must not list, replace or evict the notes of other feeds.
    String source = request.caller().source();
    String document = documentOf(kind, source);
    // A feed may have changed between a bound and an unbound token.
    String earlier =
        kind.equals("topics")
            ? documentOf(kind, source == null ? request.parameter("source") : null)
            : document;
    return epochs
        .latest()
        .thenCompose(inTouch -> writer.call(() -> keep(document, earlier, key, value, replaces)))
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenApply(NotesEndpoint::answer);
  }

  private static String documentOf(String kind, String source) {
    return source == null ? kind : kind + "-" + Long.toHexString(Hashes.of(source));
  }

  private static Map<String, String> parse(byte[] document) {
    return Splitter.on('\n')
        .omitEmptyStrings()
        .withKeyValueSeparator(' ')
        .split(new String(document, US_ASCII));
  }

  private static boolean isValid(String text) {
    return text != null && TEXT.matcher(text).matches();
  }

  /** It writes even an unchanged note, since only a write proves that the reading was current. */
  private Map<String, String> keep(
      String document, String earlierDocument, String key, String value, boolean replaces)
      throws IOException {
    OperatorRequests store = deployment.storage().pointer().requests();
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      byte[] stored = store.notes(document);
      Map<String, String> notes = new LinkedHashMap<>(parse(stored));
      if (key == null) {
        return notes;
      }
      String earlier = notes.remove(key);
      if (earlier == null && !earlierDocument.equals(document)) {
        earlier = parse(store.notes(earlierDocument)).get(key);
      }
      notes.put(key, earlier == null || replaces ? value : earlier);
      if (notes.size() > MAX_NOTES) {
        notes.remove(notes.keySet().iterator().next());
      }
      String text = Joiner.on('\n').withKeyValueSeparator(' ').join(notes) + "\n";
      if (store.replaceNotes(document, stored, text.getBytes(US_ASCII))) {
        return notes;
      }
    }
    throw ProblemException.unavailable("Others keep changing the notes; send this again.");
  }

  private static ApiResponse answer(Map<String, String> notes) {
    return ApiResponse.object(
        json -> {
          json.writeObjectFieldStart("notes");
          for (Map.Entry<String, String> note : notes.entrySet()) {
            json.writeStringField(note.getKey(), note.getValue());
          }
          json.writeEndObject();
        });
  }

  @Override
  public void close() {
    writer.close();
  }
}
