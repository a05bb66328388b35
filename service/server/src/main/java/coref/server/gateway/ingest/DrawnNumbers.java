package coref.server.gateway.ingest;

import coref.server.gateway.backend.Deployment;
import java.io.IOException;

/**
 * The numbers that the last few thousand requests have drawn. A retry gets that of its first try,
 * or else a command whose answer was lost would overrule one that began after it.
 */
public final class DrawnNumbers {
  /** Each draw rewrites one, and the clients of all nodes may begin at once. */
  private static final int DOCUMENTS = 64;

  private static final int NOTES_PER_DOCUMENT = 64;

  private final NoteStore notes;

  public DrawnNumbers(Deployment deployment) {
    notes = new NoteStore(deployment, NOTES_PER_DOCUMENT);
  }

  /**
   * The number that a try with this key has noted first. It blocks.
   *
   * @param key the request's idempotency key, or 0 if it has none
   */
  public long firstOf(long key, long drawn) throws IOException {
    if (key == 0) {
      return drawn;
    }
    String document = "draws-" + Math.floorMod(key, DOCUMENTS);
    String name = Long.toHexString(key);
    return Long.parseLong(
        notes.keep(document, name, Long.toString(drawn), /* replaces= */ false).get(name));
  }
}
