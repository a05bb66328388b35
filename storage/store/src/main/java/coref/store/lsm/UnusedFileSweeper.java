package coref.store.lsm;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Deletes the files of a shared folder that no process wants.
 *
 * <p>Each process touches the files that it wants at every sweep, and deletes those that it has
 * seen untouched for several. Only a change of the time stamp counts, never its value, so clocks
 * may jump. A mistake costs a fetch at most: an open file stays readable when it is deleted.
 */
final class UnusedFileSweeper {
  static final int SWEEPS_UNTIL_DELETED = 6;

  private record FileState(FileTime touched, int sweeps) {}

  private final Path folder;
  private Map<Path, FileState> seen = Map.of();

  UnusedFileSweeper(Path folder) {
    this.folder = folder;
  }

  synchronized void sweep(Set<Path> wanted) throws IOException {
    Map<Path, FileState> now = new HashMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.{segment,tmp}")) {
      for (Path file : files) {
        try {
          FileTime touched = Files.getLastModifiedTime(file);
          FileState before = seen.get(file);
          int sweeps = before != null && before.touched.equals(touched) ? before.sweeps + 1 : 0;
          if (wanted.contains(file)) {
            Files.setLastModifiedTime(file, FileTime.from(touched.toInstant().plusSeconds(1)));
          } else if (sweeps >= SWEEPS_UNTIL_DELETED) {
            Files.delete(file);
          } else {
            now.put(file, new FileState(touched, sweeps));
          }
        } catch (NoSuchFileException e) {
          // Another process has moved or deleted it.
        }
      }
    }
    seen = now;
  }
}
