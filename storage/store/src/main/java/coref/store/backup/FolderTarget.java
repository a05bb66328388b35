package coref.store.backup;

import coref.common.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * A folder, which in a cluster all nodes have to share. Only its owner can read what is put there.
 */
record FolderTarget(Path root) implements BackupTarget {
  private static final FileAttribute<?> PRIVATE_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  private static final FileAttribute<?> PRIVATE_FOLDER =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  /** The root of a file system has it, and only root may read it. */
  private static final String LOST_AND_FOUND = "lost+found";

  @Override
  public void put(String name, Path file) throws IOException {
    write(name, out -> Files.copy(file, out));
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    write(name, out -> out.write(bytes));
  }

  private void write(String name, DurableFiles.Content content) throws IOException {
    Path folder = createFolderOf(name);
    DurableFiles.writeAtomically(root.resolve(name), content, PRIVATE_FILE);
    DurableFiles.sync(folder);
  }

  /** It never makes the root, which may be missing because its disk is not mounted. */
  private Path createFolderOf(String name) throws IOException {
    Path file = Path.of(name);
    Path folder = root;
    for (int at = 0; at < file.getNameCount() - 1; at++) {
      folder = createFolder(folder.resolve(file.getName(at)));
    }
    return folder;
  }

  private static Path createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      try {
        Files.createDirectory(folder, PRIVATE_FOLDER);
      } catch (FileAlreadyExistsException e) {
        // Another node came first.
      }
      DurableFiles.sync(folder.getParent());
    }
    return folder;
  }

  @Override
  public void putFirst(String name, byte[] bytes) throws IOException {
    if (name.equals(Backup.MARKER)) {
      DurableFiles.createFolder(root.getParent());
      createFolder(root);
    }
    Path folder = createFolderOf(name);
    Path written =
        folder.resolve("." + Path.of(name).getFileName() + "." + UUID.randomUUID() + ".tmp");
    try {
      DurableFiles.writeAtomically(written, out -> out.write(bytes), PRIVATE_FILE);
      linkOrMove(written, root.resolve(name));
      DurableFiles.sync(folder);
    } catch (FileAlreadyExistsException e) {
      // The first one stays.
    } finally {
      Files.deleteIfExists(written);
    }
  }

  /**
   * Both fail if the name is taken. Only a link checks that atomically, but not every share has
   * links.
   */
  private static void linkOrMove(Path from, Path to) throws IOException {
    try {
      Files.createLink(to, from);
    } catch (FileSystemException e) {
      Files.move(from, to);
    }
  }

  @Override
  public InputStream get(String name) throws IOException {
    if (Files.isRegularFile(root)) {
      throw new BackupRefusedException(root + " is a file; expected a folder.");
    }
    return Files.newInputStream(root.resolve(name));
  }

  @Override
  public void list(String folder, BackupTarget.FileVisitor visitor) throws IOException {
    Files.walkFileTree(
        root.resolve(folder),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path below, BasicFileAttributes attributes) {
            return isWanted(below) ? FileVisitResult.CONTINUE : FileVisitResult.SKIP_SUBTREE;
          }

          /** Somebody else's folder in one of the backup's may be huge, unreadable, or a loop. */
          private boolean isWanted(Path below) {
            String name = root.relativize(below).toString();
            return folder.isEmpty()
                || BackupFiles.isOwnFolder(name)
                || BackupFiles.ownName(name).isPresent();
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            return visitor.visit(root.relativize(file).toString(), attributes.size())
                ? FileVisitResult.CONTINUE
                : FileVisitResult.TERMINATE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException
                || file.endsWith(LOST_AND_FOUND)
                || !isWanted(file)) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
  }

  @Override
  public void delete(List<String> names) throws IOException {
    Set<Path> folders = new HashSet<>();
    for (String name : names) {
      if (Files.deleteIfExists(root.resolve(name))) {
        folders.add(root.resolve(name).getParent());
      }
    }
    for (Path folder : folders) {
      DurableFiles.sync(folder);
    }
  }
}
