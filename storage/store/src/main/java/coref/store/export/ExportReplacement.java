package coref.store.export;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Puts a new export in the place of an earlier one, so that the folder holds one of the two, whole,
 * whenever the process or the power stops.
 *
 * <p>The new export is written and synced in {@code .partial}. Renaming that to {@code .whole}
 * commits it: {@link ExportFolder} reads it from then on. Its files are then linked into the folder
 * itself, and it is removed. All this happens inside the folder, which may be a mount point.
 */
public final class ExportReplacement implements Closeable {
  static final String WHOLE = ".whole";
  private static final String PARTIAL = ".partial";
  private static final String LOCK = ".export-lock";
  private static final Set<String> BOOKKEEPING = Set.of(WHOLE, PARTIAL, LOCK, "lost+found");

  /** Earlier versions kept their unfinished files beside the others. */
  private static final Pattern EXPORTED =
      Pattern.compile(
          Arrays.stream(ExportFile.values())
              .map(kind -> kind.fileName(0).replace("00000.", "\\d{5}\\."))
              .collect(
                  joining(
                      "|",
                      "(snapshot\\.json|model|(audit|orders)\\.ndjson|restrictions\\.json|",
                      ")(\\.partial)?")));

  private final Path folder;
  private final FileChannel lock;

  private ExportReplacement(Path folder, FileChannel lock) {
    this.folder = folder;
    this.lock = lock;
  }

  /** Locks a folder that is new, empty or an export, and refuses any other. */
  public static ExportReplacement begin(Path folder) throws IOException {
    if (Files.exists(folder)) {
      requireNothingElse(folder);
    } else {
      restrict(DurableFiles.createFolder(folder), "rwx------");
    }
    ExportReplacement replacement = new ExportReplacement(folder, lock(folder));
    try {
      replacement.finishCommitted();
      restrict(Files.createDirectory(replacement.staging()), "rwx------");
      return replacement;
    } catch (IOException e) {
      replacement.close();
      throw e;
    }
  }

  private static void requireNothingElse(Path folder) throws IOException {
    if (!Files.isDirectory(folder) || !(contents(folder).isEmpty() || holdsOnlyAnExport(folder))) {
      throw new BadInputException(
          folder + " holds something other than an export; name a new folder.");
    }
  }

  private static boolean holdsOnlyAnExport(Path folder) throws IOException {
    try {
      new ExportFolder(folder).header();
    } catch (InvalidExportException e) {
      return false;
    }
    return contents(folder).stream()
        .allMatch(
            file ->
                EXPORTED.matcher(file.getFileName().toString()).matches()
                    && Files.isRegularFile(file, NOFOLLOW_LINKS));
  }

  /** A lock file that is not empty has been deleted since it was opened, and excludes nobody. */
  private static FileChannel lock(Path folder) throws IOException {
    FileChannel file = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
    boolean locked = false;
    try {
      locked = file.tryLock() != null && file.size() == 0;
    } catch (OverlappingFileLockException inThisProcess) {
      // Reported below.
    } finally {
      if (!locked) {
        file.close();
      }
    }
    if (!locked) {
      throw new IOException(
          "Another export is writing to " + folder + "; wait for it. Nothing was changed.");
    }
    return file;
  }

  /** Where to write the new export. */
  public Path staging() {
    return folder.resolve(PARTIAL);
  }

  /** Returns once the new export is on the disk, and the earlier one gone. */
  public void commit() throws IOException {
    for (Path file : contents(staging())) {
      restrict(file, "rw-------");
      DurableFiles.sync(file);
    }
    DurableFiles.sync(staging());
    Files.move(staging(), folder.resolve(WHOLE), ATOMIC_MOVE);
    finishCommitted();
  }

  /** Can be repeated from any point. Other programs see {@code snapshot.json} come last. */
  private void finishCommitted() throws IOException {
    DurableFiles.deleteTree(staging());
    Path whole = folder.resolve(WHOLE);
    if (!Files.isDirectory(whole)) {
      return;
    }
    Files.deleteIfExists(syncedFolder().resolve(ExportFolder.SNAPSHOT));
    for (Path file : contents(syncedFolder())) {
      Files.delete(file);
    }
    for (Path file : contents(whole)) {
      if (!file.endsWith(ExportFolder.SNAPSHOT)) {
        link(file, folder);
      }
    }
    link(whole.resolve(ExportFolder.SNAPSHOT), syncedFolder());
    Files.move(whole, syncedFolder().resolve(PARTIAL), ATOMIC_MOVE);
    DurableFiles.deleteTree(syncedFolder().resolve(PARTIAL));
  }

  /** The folder, once every change to its names so far is durable. */
  private Path syncedFolder() throws IOException {
    DurableFiles.sync(folder);
    return folder;
  }

  private static void link(Path file, Path into) throws IOException {
    Path target = into.resolve(file.getFileName());
    try {
      Files.createLink(target, file);
    } catch (FileSystemException | UnsupportedOperationException noLinks) {
      DurableFiles.sync(Files.copy(file, target, COPY_ATTRIBUTES));
    }
  }

  private static void restrict(Path path, String permissions) throws IOException {
    try {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
    } catch (FileSystemException | UnsupportedOperationException noPermissions) {
      // On FAT and SMB the options of the mount decide who may read.
    }
  }

  private static List<Path> contents(Path folder) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(file -> !BOOKKEEPING.contains(file.getFileName().toString())).toList();
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      DurableFiles.deleteTree(staging());
      Files.delete(folder.resolve(LOCK));
      lock.write(ByteBuffer.allocate(1));
    }
  }
}
