package coref.inference.batch;

import coref.common.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A file or a pipe on this machine. */
public record LocalFile(String path, String shortName, boolean inFolder, long size)
    implements InputFile {

  /** The file, or all files below it if it is a folder. */
  public static List<InputFile> list(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(of(path));
    }
    requireOutsideVersionedTable(path.toRealPath());
    List<InputFile> files = new ArrayList<>();
    try (Stream<Path> all = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : all.filter(it -> !Files.isDirectory(it)).sorted().toList()) {
        String name = path.relativize(file).toString();
        InputFile.requirePlainFolder(path.toString(), name);
        if (!InputFile.isHidden(name) && !Files.isRegularFile(file)) {
          throw new BadInputException(
              file + ": is a pipe, or a link that leads nowhere; mend it, or move it away");
        }
        if (!InputFile.isHidden(name) && Files.size(file) > 0) {
          files.add(new LocalFile(file.toString(), name, true, Files.size(file)));
        }
      }
    }
    if (files.isEmpty()) {
      throw new BadInputException(path + ": the folder holds no files; check the path");
    }
    return files;
  }

  /** A partition of such a table, or Iceberg's "data", has its deleted rows too. */
  private static void requireOutsideVersionedTable(Path folder) throws IOException {
    for (Path part = folder;
        part.getParent() != null && part.getFileName().toString().matches("data|.+=.*");
        part = part.getParent()) {
      Path table = part.getParent();
      for (String log : List.of("_delta_log", ".hoodie", "metadata")) {
        if (Files.isDirectory(table.resolve(log))) {
          try (Stream<Path> files = Files.list(table.resolve(log))) {
            files.forEach(
                file ->
                    InputFile.requirePlainFolder(table.toString(), log + "/" + file.getFileName()));
          }
        }
      }
    }
  }

  public static LocalFile of(Path file) {
    if (Files.isDirectory(file) || !Files.isReadable(file)) {
      throw new BadInputException(file + ": no such file, or not readable; check the path");
    }
    long size = Files.isRegularFile(file) ? file.toFile().length() : UNKNOWN_SIZE;
    return new LocalFile(file.toString(), file.getFileName().toString(), false, size);
  }

  @Override
  public String version() {
    return Long.toString(writtenAt());
  }

  /** In milliseconds since 1970. */
  public long writtenAt() {
    return Path.of(path).toFile().lastModified();
  }

  @Override
  public InputStream open(long position) throws IOException {
    return position == 0
        ? Files.newInputStream(Path.of(path))
        : Channels.newInputStream(Files.newByteChannel(Path.of(path)).position(position));
  }

  @Override
  public String toString() {
    return path;
  }
}
