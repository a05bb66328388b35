package coref.store.segment;

import java.nio.file.Path;

/** The bytes of a file from one offset up to another. */
public record FileRange(Path file, long from, long end) {
  public long bytes() {
    return end - from;
  }
}
