package coref.server.gateway.ingest;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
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
  private static final Pattern KEY = Pattern.compile("[\\w.-]{1,64}");
  private static final Pattern VALUE = Pattern.compile("[\\w.-]{1,3400}");

  /** The latest note on each topic, from any token. It only gives new notes their values. */
  private static final String ALL_TOPICS = "topics-all";

  private static final int TIMEOUT_SECONDS = 10;

  private final NoteStore store;
  private final SnapshotSelector epochs;
  private final BoundedThreadPool writer = new BoundedThreadPool("notes", 1);

  public NotesEndpoint(Deployment deployment, SnapshotSelector epochs) {
    this.store = new NoteStore(deployment);
    this.epochs = epochs;
  }

  public CompletableFuture<ApiResponse> keep(ApiRequest request) {
    String kind = request.argument();
    if (!KINDS.contains(kind)) {
      throw new BadInputException("Notes are on \"topics\" or \"parts\". Nothing was stored.");
    }
    String key = request.parameter("key");
    String value = request.parameter("value");
    if ((key != null || value != null) && !(matches(KEY, key) && matches(VALUE, value))) {
      throw new BadInputException(
          "\"key\" needs 1 to 64, and \"value\" 1 to 3,400 letters, digits, dots, dashes or underscores. Nothing was stored.");
    }
    boolean replaces = request.flag("replace");
    // A token that is bound to a source must not list, replace or evict the notes of other feeds.
    String source = request.caller().source();
    String document = documentOf(kind, source);
    // A feed may have changed between a bound and an unbound token.
    String otherSide = documentOf(kind, source == null ? request.parameter("source") : null);
    return epochs
        .latest()
        .thenCompose(
            inTouch ->
                writer.call(
                    () -> {
                      if (key == null) {
                        return store.read(document);
                      }
                      return kind.equals("topics")
                          ? keepTopic(document, otherSide, key, value, replaces)
                          : store.keep(document, key, value, replaces);
                    }))
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenApply(NotesEndpoint::answer);
  }

  private static String documentOf(String kind, String source) {
    return source == null ? kind : kind + "-" + Long.toHexString(Hashes.of(source));
  }

  private static boolean matches(Pattern pattern, String text) {
    return text != null && pattern.matcher(text).matches();
  }

  /** A feed that has changed its token or its source inherits its earlier note. */
  private Map<String, String> keepTopic(
      String document, String otherSide, String key, String value, boolean replaces)
      throws IOException {
    String latest = store.keep(ALL_TOPICS, key, value, replaces).get(key);
    String inherited = replaces ? value : store.read(otherSide).getOrDefault(key, latest);
    Map<String, String> notes = store.keep(document, key, inherited, replaces);
    if (!notes.get(key).equals(latest)) {
      var unused = store.keep(ALL_TOPICS, key, notes.get(key), /* replaces= */ true);
    }
    return notes;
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
