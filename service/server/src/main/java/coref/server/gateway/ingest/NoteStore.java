package coref.server.gateway.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Small documents of keys and values beside the epoch pointer. Each drops its oldest notes. */
record NoteStore(Deployment deployment, int maxNotes) {
  private static final int MAX_NOTES = 4096;

  /** A document has to fit one znode. */
  private static final int MAX_BYTES = 768 << 10;

  private static final int MAX_TRIES = 20;

  NoteStore(Deployment deployment) {
    this(deployment, MAX_NOTES);
  }

  Map<String, String> read(String document) throws IOException {
    return parse(store().notes(document));
  }

  /** It writes even an unchanged note, which makes that the newest. */
  Map<String, String> keep(String document, String key, String value, boolean replaces)
      throws IOException {
    return update(document, key, earlier -> earlier == null || replaces ? value : earlier);
  }

  /** The same with any change, which is given the key's value or null. */
  Map<String, String> update(String document, String key, UnaryOperator<String> change)
      throws IOException {
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      byte[] stored = store().notes(document);
      Map<String, String> notes = new LinkedHashMap<>(parse(stored));
      notes.put(key, change.apply(notes.remove(key)));
      while (notes.size() > maxNotes || format(notes).length > MAX_BYTES) {
        notes.remove(notes.keySet().iterator().next());
      }
      if (store().replaceNotes(document, stored, format(notes))) {
        return notes;
      }
    }
    throw ProblemException.unavailable("Others keep changing the notes; send this again.");
  }

  private OperatorRequests store() {
    return deployment.storage().pointer().requests();
  }

  private static byte[] format(Map<String, String> notes) {
    return (Joiner.on('\n').withKeyValueSeparator(' ').join(notes) + "\n").getBytes(US_ASCII);
  }

  private static Map<String, String> parse(byte[] document) {
    return Splitter.on('\n')
        .omitEmptyStrings()
        .withKeyValueSeparator(' ')
        .split(new String(document, US_ASCII));
  }
}
