package coref.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;

/**
 * Remembers which file a path names. Writes and fsyncs of an open file still succeed after it has
 * been deleted, moved or replaced, so they are durable only if it {@link #isInPlace} afterwards.
 */
public final class FileIdentity {
  private final Path path;
  private final Optional<Object> key;

  public FileIdentity(Path path) {
    this.path = path;
    this.key = readKey();
  }

  /** False also if there never was such a file, or if the disk cannot tell. */
  public boolean isInPlace() {
    return key.isPresent() && key.equals(readKey());
  }

  private Optional<Object> readKey() {
    try {
      Object found = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      return Optional.of(Objects.requireNonNullElse(found, path));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
