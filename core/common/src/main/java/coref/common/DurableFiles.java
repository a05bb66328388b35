package coref.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * File operations that outlast a power cut. A new name is durable only once its folder is synced.
 */
public final class DurableFiles {
  private static final String CHECKSUM = "crc32=";
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private DurableFiles() {}

  /** What to write into a file. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  /**
   * After a crash the file has its old contents or the new ones, and after this call the new ones.
   * Only its owner can read it. Nothing is written if the file has these contents already, so the
   * call then works on a full disk.
   */
  public static void replace(Path file, byte[] contents) throws IOException {
    Path folder = createFolder(file.toAbsolutePath().getParent());
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), contents)) {
      writeAtomically(file, out -> out.write(contents), OWNER_ONLY);
    }
    // Even if nothing was written: an earlier call may have failed just before this step.
    sync(folder);
  }

  /** The file appears whole or not at all. Its name is not yet durable. */
  public static void writeAtomically(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    Path temporary = temporaryBeside(file);
    try {
      writeAndMove(Files.createFile(temporary, attributes), content, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** The same, and no part of it stays if the process is told to stop. For a command's output. */
  public static void writeOutput(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    try (ScratchPath temporary =
        ScratchPath.of(() -> Files.createFile(temporaryBeside(file), attributes))) {
      writeAndMove(temporary.path(), content, file);
    }
  }

  private static Path temporaryBeside(Path file) {
    return file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID() + ".tmp");
  }

  private static void writeAndMove(Path temporary, Content content, Path file) throws IOException {
    try (OutputStream out =
        new BufferedOutputStream(Files.newOutputStream(temporary, WRITE), 1 << 16)) {
      content.writeTo(out);
    }
    sync(temporary);
    Files.move(temporary, file, ATOMIC_MOVE);
  }

  /** As {@link #replace}, for lines of text, followed by a line with their checksum. */
  public static void replaceChecked(Path file, String lines) throws IOException {
    replace(file, (lines + checksumLine(lines)).getBytes(UTF_8));
  }

  /** What {@link #replaceChecked} wrote, unless the file is absent or damaged. */
  public static Optional<String> readChecked(Path file) throws IOException {
    try {
      String text = new String(Files.readAllBytes(file), UTF_8);
      String lines = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM)));
      return text.equals(lines + checksumLine(lines)) ? Optional.of(lines) : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  private static String checksumLine(String lines) {
    CRC32 crc = new CRC32();
    crc.update(lines.getBytes(UTF_8));
    return CHECKSUM + crc.getValue() + "\n";
  }

  /** Forces a file's contents, or a folder's list of names, to the disk. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** Does nothing if the folder is not there. */
  public static void deleteTree(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> tree = Files.walk(folder)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** Makes the folder and any missing parents, and syncs their names. */
  public static Path createFolder(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (!Files.isDirectory(folder)) {
      createFolder(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  /** The same, and no other account can enter it, even if it was there before. */
  public static Path createPrivateFolder(Path folder) throws IOException {
    return Files.setPosixFilePermissions(
        createFolder(folder), PosixFilePermissions.fromString("rwx------"));
  }

  /** Text that changes whenever the file is written, replaced, deleted or put back. */
  public static String versionOf(Path file) {
    try {
      BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
      return found.fileKey() + " " + found.size() + " " + found.lastModifiedTime();
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** The names in a folder that match a pattern. */
  public static List<String> names(Path folder, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(pattern))
          .toList();
    }
  }

  /** The numbers N of the files called N.extension, in ascending order. */
  public static long[] numbers(Path folder, String extension) throws IOException {
    return names(folder, "[0-9]+\\." + extension).stream()
        .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
        .sorted()
        .toArray();
  }
}
