package coref.inference.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileMentionInputTest {
  @TempDir Path folder;

  @Test
  void eachLineOfAFolderIsReadOnceWhereverTheCutsFall() throws IOException {
    Files.writeString(folder.resolve("a"), line("a") + "\n\n" + line("bb") + "\r\n" + line("c"));
    Files.writeString(folder.resolve("blank"), "\n");
    Files.writeString(folder.resolve("_SUCCESS"), "no mention");
    Files.writeString(
        Files.createDirectory(folder.resolve("sub")).resolve("d"), "\uFEFF" + line("d") + "\n");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("e.gz")))) {
      out.write(line("e").getBytes(UTF_8));
    }
    FileMentionInput source = new FileMentionInput(LocalFile.list(folder));
    // With more parts than bytes, a cut falls at every position.
    for (int parts : new int[] {1, 2, 3, 7, 300}) {
      List<String> ids = new ArrayList<>();
      for (int part = 0; part < parts; part++) {
        source.read(part, parts, mention -> ids.add(mention.id()));
      }
      assertThat(ids).as("%d parts", parts).containsExactlyInAnyOrder("a", "bb", "c", "d", "e");
    }
  }

  private static String line(String id) {
    return "{\"id\":\"%s\",\"type\":\"person\",\"name\":\"Ann Lee\"}".formatted(id);
  }
}
