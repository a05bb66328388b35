package coref.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Durable, immutable files that any node can fetch: segments and models. */
public interface Blobs {
  /** A blob, and the epoch that it was written for. */
  record Listed(long id, long epoch) {}

  /**
   * Stores a copy of the file and returns its id, once it is as durable as an acknowledged mention.
   * The caller may move or delete the file afterwards, and never changes it.
   *
   * @param epoch the epoch being built. Until that epoch is published, only its distributor can
   *     know the blob for garbage
   */
  long put(Path file, long epoch) throws IOException;

  /** Writes the blob to a new file. */
  void fetch(long id, Path file) throws IOException;

  List<Listed> list() throws IOException;

  /** Does nothing if the blob is gone already. */
  void delete(long id) throws IOException;
}
