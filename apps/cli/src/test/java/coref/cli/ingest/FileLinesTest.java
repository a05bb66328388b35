package coref.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.batch.options.InputOptions;
import coref.client.LineKind;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The files are long enough to be converted by several threads. */
final class FileLinesTest {
  private static final int LINES = 20_000;

  @TempDir Path folder;
  private final List<InputFile> files = new ArrayList<>();
  private InputOptions input;

  @Test
  void whatTheCheckHasConvertedIsSentWithoutReadingTheFilesAgain() throws Exception {
    write("a.csv", "id,type,name\n", i -> i + ",person,Ann " + i);
    write("b.csv", "id,type,name,revision\n", i -> "b" + i + ",person,Bo,2");
    write("c.ndjson", "", FileLinesTest::filing);
    try (LineSpool spool = new LineSpool(Long.MAX_VALUE)) {
      FileLines checking = lines(null);
      checking.keepIn(spool);
      List<String> checked = read(checking);
      assertThat(checked).hasSize(4 * LINES);
      assertThat(checked.get(LINES - 1)).startsWith(LINES + 1 + " {\"id\":\"" + LINES + '"');

      FileLines sending = lines(null);
      for (InputFile file : files) {
        Files.delete(Path.of(file.toString()));
      }
      sending.replayFrom(spool);
      assertThat(read(sending)).isEqualTo(checked);
      assertThat(files.stream().map(sending::kindOf))
          .containsExactly(LineKind.ROWS, LineKind.ROWS_WITH_REVISIONS, LineKind.MENTIONS);
    }
  }

  @Test
  void withoutRoomTheFilesAreReadAgain() throws Exception {
    write("a.csv", "id,type,name\n", i -> i + ",person,Ann");
    write("b.ndjson", "", FileLinesTest::filing);
    try (LineSpool spool = new LineSpool(100L * LINES)) {
      FileLines checking = lines(null);
      checking.keepIn(spool);
      List<String> checked = read(checking);
      assertThat(files).allMatch(file -> spool.kindOf(file).isEmpty());

      FileLines sending = lines(null);
      sending.replayFrom(spool);
      assertThat(read(sending)).isEqualTo(checked);
    }
  }

  @Test
  void plainLinesStayInOrderAmongFilings() throws Exception {
    write("a.ndjson", "", i -> i % 5000 == 7 ? filing(i) : mention(i, "person"));
    assertThat(
            read(lines(null)).stream().map(line -> Integer.valueOf(line.split(" ", 2)[0])).toList())
        .hasSize(LINES + 4)
        .isSorted();
  }

  @Test
  void theFirstBadLineIsNamedThoughLaterOnesWereReadAhead() throws Exception {
    write(
        "a.csv",
        "id,type,name\n",
        i -> i + (i == 9000 ? ",ship,A" : i == 9001 ? ",\"a\"\"" : ",person,A"));
    assertThatThrownBy(() -> read(lines(null))).hasMessageContaining("a.csv:9001: \"type\"");
  }

  @Test
  void rejectsKeepTheirNumbersAndTheirOrder() throws Exception {
    write("a.csv", "id,type,name\n", i -> i + (i % 1000 == 0 ? ",person," : ",person,Ann"));
    write("b.ndjson", "", i -> mention(i, i % 1000 == 0 ? "ship" : "person"));
    List<Long> rejected = new ArrayList<>();
    FileLines lines = lines((source, number, reason, text) -> rejected.add(number));
    input.leaveOutBadRows();

    assertThat(read(lines)).hasSize(2 * LINES - 40);
    assertThat(rejected)
        .isEqualTo(
            IntStream.range(0, 40).mapToObj(i -> (i % 20 + 1) * 1000L + (i < 20 ? 1 : 0)).toList());
  }

  private static String mention(int id, String type) {
    return "{\"id\":%d,\"type\":\"%s\",\"name\":\"Ann\"}".formatted(id, type);
  }

  private static String filing(int doc) {
    String party = "{\"type\":\"person\",\"name\":\"Ann\"}";
    return "{\"doc\":\"f%d\",\"mentions\":[%s,%s]}".formatted(doc, party, party);
  }

  private void write(String name, String header, IntFunction<String> line) throws Exception {
    String text =
        IntStream.rangeClosed(1, LINES).mapToObj(line).collect(joining("\n", header, "\n"));
    files.add(LocalFile.of(Files.writeString(folder.resolve(name), text)));
  }

  private FileLines lines(Rejects rejects) throws Exception {
    input = CommandLine.populateCommand(new InputOptions());
    input.check(files);
    return new FileLines(input, null, rejects, note -> {}, null, InputObserver.NONE);
  }

  private List<String> read(FileLines lines) throws Exception {
    List<String> all = new ArrayList<>();
    for (InputFile file : files) {
      lines.read(file, (line, number) -> all.add(number + " " + new String(line, UTF_8)));
    }
    return all;
  }
}
