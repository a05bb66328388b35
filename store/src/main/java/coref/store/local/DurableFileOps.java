package coref.store.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * File operations that outlast a power cut. A new name is durable only once its folder is synced.
 */
final class DurableFileOps {
  private DurableFileOps() {}

  /** Syncs a file or a folder. */
  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static Path createFolder(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (!Files.isDirectory(folder)) {
      createFolder(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  /** After a crash the file has its old contents or the new ones. One writer at a time. */
  static void replace(Path file, byte[] bytes) throws IOException {
    Path temporary = file.resolveSibling("next.tmp");
    Files.write(temporary, bytes);
    sync(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.getParent());
  }

  /** The names in a folder that match a pattern. */
  static List<String> names(Path folder, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(pattern))
          .toList();
    }
  }

  /** The numbers N of the files called N.extension, in ascending order. */
  static long[] numbers(Path folder, String extension) throws IOException {
    return names(folder, "[0-9]+\\." + extension).stream()
        .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
        .sorted()
        .toArray();
  }
}
