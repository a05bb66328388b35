package coref.coordination.patches;

import coref.store.DurableFiles;
import coref.store.FileIdentity;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The files that a voter's next start would read. They are held open, so that they can be written
 * again if another program deletes them, even on all voters at once. Thread-safe.
 */
final class RecoveryFiles {
  /** A stream, since an interrupt would close a channel. */
  private record OpenFile(FileIdentity identity, FileInputStream contents, long minBytes) {}

  private final Path folder;
  private final FileIdentity folderIdentity;
  private final Map<File, OpenFile> held = new LinkedHashMap<>();

  RecoveryFiles(Path folder) {
    this.folder = folder;
    this.folderIdentity = new FileIdentity(folder);
  }

  /** Until it is released, the file must stay in its place, and may only grow. */
  synchronized void hold(File file) throws IOException {
    release(file::equals);
    held.put(
        file,
        new OpenFile(new FileIdentity(file.toPath()), new FileInputStream(file), file.length()));
  }

  synchronized void release(Predicate<File> which) throws IOException {
    for (File file : list()) {
      if (which.test(file)) {
        held.remove(file).contents.close();
      }
    }
  }

  synchronized File[] list() {
    return held.keySet().toArray(File[]::new);
  }

  synchronized void requireInPlace() throws IOException {
    for (Map.Entry<File, OpenFile> file : held.entrySet()) {
      OpenFile open = file.getValue();
      if (!open.identity.isInPlace() || file.getKey().length() < open.minBytes) {
        throw new IOException(file.getKey() + " has been deleted, replaced or cut short");
      }
    }
  }

  /**
   * Writes those again that were deleted or replaced, after which the process has to end. Another
   * folder in this one's place is left as it is, since two histories must not be mixed.
   */
  synchronized void putBack() throws IOException {
    if (Files.notExists(folder)) {
      DurableFiles.sync(Files.createDirectory(folder).getParent());
    } else if (!folderIdentity.isInPlace()) {
      return;
    }
    for (Map.Entry<File, OpenFile> file : held.entrySet()) {
      if (!file.getValue().identity.isInPlace()) {
        DurableFiles.writeAtomically(file.getKey().toPath(), file.getValue().contents::transferTo);
        DurableFiles.sync(folder);
      }
    }
  }
}
