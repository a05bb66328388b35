package coref.tools.bench;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/** Reads downloaded assignments, and gives each mention's id with that of its entity. */
final class AssignmentReader {
  private AssignmentReader() {}

  static void read(Path file, BiConsumer<String, String> consumer) throws IOException {
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line; (line = lines.readLine()) != null; ) {
        int tab = line.indexOf('\t');
        consumer.accept(line.substring(0, tab), line.substring(tab + 1));
      }
    }
  }

  static void readExport(Path folder, BiConsumer<String, String> consumer) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "assignments*.tsv")) {
      for (Path file : files) {
        read(file, consumer);
      }
    }
  }
}
