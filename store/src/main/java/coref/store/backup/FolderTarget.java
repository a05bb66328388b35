package coref.store.backup;

import coref.store.DurableFiles;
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

  /** It never makes the root, which may be missing because its disk is not mounted. */
  private void write(String name, DurableFiles.Content content) throws IOException {
    Path folder = root;
    for (Path part : Path.of(name).getParent()) {
      folder = createFolder(folder.resolve(part));
    }
    DurableFiles.writeAtomically(root.resolve(name), content, PRIVATE_FILE);
    DurableFiles.sync(folder);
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
    DurableFiles.createFolder(root.getParent());
    Path written = createFolder(root).resolve(name + "." + UUID.randomUUID());
    try {
      DurableFiles.writeAtomically(written, out -> out.write(bytes), PRIVATE_FILE);
      linkOrMove(written, root.resolve(name));
      DurableFiles.sync(root);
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
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            return visitor.visit(root.relativize(file).toString(), attributes.size())
                ? FileVisitResult.CONTINUE
                : FileVisitResult.TERMINATE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException || file.endsWith(LOST_AND_FOUND)) {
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
