package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorpusCommandsTest {
  @TempDir Path folder;

  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void evaluateMatchesAnIdThatBeginsLikeAByteOrderMarkOnAnyLine() throws IOException {
    assertThat(run("evaluate", file("truth", "\uFEFFa 1;b 1"), file("ours", "b x;\uFEFFa x")))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "export --out gs://bucket/backup",
    "generate --mentions=10 --out gs://bucket/corpus",
    "verify file:/backup",
    "resolve ../../docs/officers.csv --out hdfs:///entities.tsv"
  })
  void aUrlIsNotTakenForALocalPath(String command) {
    assertThat(run((Object[]) command.split(" ", -1))).isEqualTo(2);
    assertThat(err.toString()).contains("is a URL");
  }

  @Test
  void evaluatePrintsBothMeasures() throws IOException {
    assertThat(run("evaluate", file("truth", "a 1;b 1;c 2"), file("ours", "c x;b x;a x"))).isZero();
    assertThat(out.toString())
        .contains("3 mentions, 2 true entities, 1 predicted")
        .containsPattern("pairwise +0.3333 +1.0000 +0.5000")
        .containsPattern("B-cubed +0.5556 +1.0000 +0.7143")
        .contains("worst false merge: 3 mentions of 2 true entities, 1 outside the largest");
  }

  @Test
  void evaluateFailsForACrowdThoughAnotherEntityHasMoreMisplacedMentions() throws IOException {
    Path truth = file("truth", "a 1;b 1;c 1;d 2;e 2;f 2;g 3;h 4;i 5");
    Path ours = file("ours", "a x;b x;c x;d x;e x;f x;g y;h y;i y");
    assertThat(run("evaluate", "--max-true-entities", 3, truth, ours)).isZero();
    assertThat(out.toString()).contains("most true entities in one: 3, with 3 mentions");

    assertThat(run("evaluate", "--max-true-entities", 2, truth, ours)).isOne();
    assertThat(err.toString()).contains("One entity holds 3 true entities");
  }

  @Test
  void aSubsetIsScoredOnlyWhenAskedFor() throws IOException {
    Path truth = file("truth", "a 1;b 1;c 2;d 2");
    assertThat(run("evaluate", "--subset", "--json", truth, file("ours", "a x;b x;c y"))).isZero();
    assertThat(out.toString())
        .startsWith("{\"mentions\":3,")
        .contains("\"f1\":1.000000},\"worst_false_merge\":{\"mentions\":0,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a 1;b 1     | a x           | truth:2: mention "b" is missing from
          a 1;b 1     | a x;z x;b x   | ours:2: mention "z" is missing from
          a 1;b 1     | a x;b x;a x   | ours:3: mention "a" is repeated
          a 1;a 2;b 1 | a x;b x       | truth:2: mention "a" is repeated
          a 1;b 1     | a x;b         | ours:2: expected a mention id, one tab
          a 1;b 1     | ''            | ours:1: the file is empty
          """)
  void evaluateNamesTheLineThatIsAtFault(String truth, String ours, String message)
      throws IOException {
    assertThat(run("evaluate", file("truth", truth), file("ours", ours))).isEqualTo(2);
    assertThat(err.toString()).contains(message).hasLineCount(1);
    assertThat(out.toString()).isEmpty();
  }

  @Test
  void aGeneratedCorpusIsScoredSliceBySlice() {
    assertThat(run("generate", "--mentions=4000", "--days=1", "--profile=skewed", "--out", folder))
        .isZero();
    Path truth = folder.resolve("truth.tsv");
    assertThat(run("evaluate", "--day=1", truth, truth)).isZero();
    assertThat(out.toString())
        .contains(
            "overall: 4120 mentions", "day: 120 mentions", "revised: 6 mentions", "hot_name:");
  }

  @ParameterizedTest
  @CsvSource({
    "--mentions=0,--days=1,--mentions is 0",
    "--mentions=9,--giant-share=2,--giant-share is 2.0",
    "--mentions=9,--part=1,--parts"
  })
  void generateRefusesBadOptionsAndWritesNothing(String first, String second, String message) {
    assertThat(run("generate", first, second, "--out", folder.resolve("corpus"))).isEqualTo(2);
    assertThat(err.toString()).contains(message);
    assertThat(folder).isEmptyDirectory();
  }

  private Path file(String name, String lines) throws IOException {
    return Files.writeString(folder.resolve(name), lines.replace(' ', '\t').replace(';', '\n'));
  }

  private int run(Object... arguments) {
    return Main.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
  }
}
