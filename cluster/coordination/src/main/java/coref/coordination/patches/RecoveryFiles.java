package coref.coordination.patches;

import coref.common.DurableFiles;
import coref.store.FileIdentity;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The files that a voter's next start would read. They can be written again if another program
 * deletes, replaces or cuts them, even on all voters at once. Thread-safe.
 */
final class RecoveryFiles {
  private final Path folder;
  private final FileIdentity folderIdentity;
  private final Map<File, HeldFile> held = new LinkedHashMap<>();

  RecoveryFiles(Path folder) {
    this.folder = folder;
    this.folderIdentity = new FileIdentity(folder);
  }

  /** Until it is released, the file must stay in its place, and keep what it has. */
  void hold(File file) throws IOException {
    if (!List.of(list()).contains(file)) {
      put(file, HeldFile.asFound(file.toPath())); // No commit waits while a snapshot is copied.
    }
  }

  /** Holds a file that has just been begun, and must keep all that is {@link #appended}. */
  void holdNew(File file) throws IOException {
    put(file, new HeldFile(file.toPath()));
  }

  private synchronized void put(File file, HeldFile contents) throws IOException {
    release(file::equals);
    held.put(file, contents);
  }

  synchronized void appended(File file, byte[] bytes) throws IOException {
    if (held.containsKey(file)) {
      held.get(file).appended(bytes);
    }
  }

  synchronized void flushed() {
    held.values().forEach(HeldFile::flushed);
  }

  synchronized void release(Predicate<File> which) throws IOException {
    for (File file : list()) {
      if (which.test(file)) {
        held.remove(file).close();
      }
    }
  }

  synchronized File[] list() {
    return held.keySet().toArray(File[]::new);
  }

  synchronized void requireInPlace() throws IOException {
    for (Map.Entry<File, HeldFile> file : held.entrySet()) {
      if (!file.getValue().isIntact()) {
        throw new IOException(file.getKey() + " has been deleted, replaced or cut short");
      }
    }
  }

  /**
   * Writes those again that are not intact, after which the process has to end. Another folder in
   * this one's place is left as it is, since two histories must not be mixed.
   */
  synchronized void putBack() throws IOException {
    if (Files.notExists(folder)) {
      DurableFiles.sync(Files.createDirectory(folder).getParent());
    } else if (!folderIdentity.isInPlace()) {
      return;
    }
    for (HeldFile file : held.values()) {
      if (!file.isIntact()) {
        file.putBack();
        DurableFiles.sync(folder);
      }
    }
  }
}
