package coref.batch.output;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A file that appears whole or not at all. */
public final class AtomicOutputFile {

  private static final int MAX_LINKS = 40;

  private AtomicOutputFile() {}

  /** Finds out before the work, not after it, that a file cannot or must not be written. */
  public static void check(List<Path> outputs, List<Path> inputs) throws IOException {
    Set<Path> targets = new HashSet<>();
    for (Path file : outputs) {
      Path target = target(file);
      if (Files.isDirectory(target) || !Files.isDirectory(target.getParent())) {
        throw new BadInputException(
            file + ": cannot be written; name a file in a folder that exists");
      }
      for (Path input : inputs) {
        if (Files.isRegularFile(file) && Files.isSameFile(file, input)) {
          throw new BadInputException(
              file + ": is also an input; name another file for the output");
        }
      }
      if (!isStream(target) && !targets.add(target)) {
        throw new BadInputException(file + ": is named for two outputs; give each its own file");
      }
    }
  }

  /** Where a name leads. The links of /proc, and so /dev/stdout, stand for open files. */
  public static Path target(Path file) throws IOException {
    Path path = file.toAbsolutePath();
    for (int i = 0; i < MAX_LINKS; i++) {
      if (path.getParent() == null || !Files.isDirectory(path.getParent())) {
        return path;
      }
      path = path.getParent().toRealPath().resolve(path.getFileName());
      if (path.startsWith("/proc") || !Files.isSymbolicLink(path)) {
        return path;
      }
      path = path.resolveSibling(Files.readSymbolicLink(path));
    }
    throw new BadInputException(file + ": its links lead in a circle; name another file");
  }

  /** Whether a {@link #target} is a device, a pipe or an open file, which must not be replaced. */
  public static boolean isStream(Path target) {
    return Files.exists(target)
        && !Files.isDirectory(target)
        && !Files.isRegularFile(target, LinkOption.NOFOLLOW_LINKS);
  }

  /** For a file with mentions in it, which only its owner may read. */
  public static void writePrivate(Path file, DurableFiles.Content content) throws IOException {
    write(
        file,
        content,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  public static void write(Path file, DurableFiles.Content content, FileAttribute<?>... attributes)
      throws IOException {
    Path target = target(file);
    if (isStream(target)) {
      try (OutputStream out =
          new BufferedOutputStream(
              Files.newOutputStream(target, StandardOpenOption.APPEND), 1 << 16)) {
        content.writeTo(out);
      }
    } else {
      DurableFiles.writeOutput(target, content, attributes);
      DurableFiles.sync(target.getParent());
    }
  }
}
