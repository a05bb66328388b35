package coref.cli;

import static coref.batch.output.SpreadsheetCells.inert;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EvaluateLabelsTest {
  private static final String PREDICTED =
      "a\tx\nb\tx\nc\tx\né\ty\nu\tx\nv\tz\n 7\tz\n8\tz\n8 \tz\n-5\tz\n@k;+1\tz\n'=q\tz\n";
  private static final String CLEAN = "id,entity\na,1\nb,1\nc,2\né,2\n";

  @TempDir Path folder;

  private record Outcome(int code, String out, String err) {}

  @Test
  void onlyTheLabelledMentionsCount() throws IOException {
    assertThat(evaluate(CLEAN).out.lines())
        .containsExactly(
            "4 labelled mentions",
            "          precision    recall        F1",
            "pairwise     0.3333    0.5000    0.4000",
            "B-cubed      0.6667    0.7500    0.7059",
            "false merges: 1",
            "  a\tc",
            "missed merges: 1",
            "  c\té");
  }

  @Test
  void aScoreWithoutPairsIsNoNumber() throws IOException {
    assertThat(evaluate("id,entity\na,1\nv,2\n").out)
        .contains("pairwise        n/a       n/a       n/a", "B-cubed      1.0000");
    assertThat(evaluate("first_id,second_id,same\na,v,no\n", "--json").out)
        .contains("{\"precision\":null,\"recall\":null,\"f1\":null}");
    assertThat(evaluate("first_id,second_id,same\na,v,yes\n", "--json").out)
        .contains("{\"precision\":null,\"recall\":0.0,\"f1\":0.0}");
  }

  @Test
  void answersThatPandasHasSavedAsFloatsAreRead() throws IOException {
    assertThat(evaluate("first_id,second_id,same\na,b,1.0\na,c,0.0\na,v,\n"))
        .isEqualTo(evaluate("first_id,second_id,same\na,b,yes\na,c,no\n"));
  }

  @Test
  void pairsAreScoredOnceEachInEitherOrder() throws IOException {
    String pairs =
        "same,first_id,second_id\nYes,a,b\nTRUE,b,a\n0,c,a\ny,é,c\nno,a,v\n,a,unanswered\n";
    assertThat(evaluate(pairs, "--json").out.strip())
        .isEqualTo(
            """
            {"epoch":null,"pairs":4,"pairwise":{"precision":0.5,"recall":0.5,"f1":0.5},\
            "false_merges":[["a","c"]],"missed_merges":[["c","é"]],"missing":[]}\
            """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFID;Entity\r\na;1\r\nb;1\r\nc;2\r\né;2\r\n;\r\n",
        "sep=;\nid;entity\na;1\nb;1\nc;2\né;2",
        "entity\tnote\tid\n2\t\té\n2\tsure, I think\tc\n1\t\tb\n1\t\ta\n\n",
        "Checked in May\n\nid, entity\na , 1\nb, 1 \nc, 2\né, 2\na, 1\n",
        "\"\",\"id\",\"entity\"\n\"1\",\"a\",1\n\"2\",\"b\",1\n\"3\",\"c\",2\n\"4\",\"é\",2\n\"5\",\"u\",NA\n\"6\",\"v\",NA\n",
        "id,entity\ra,1\rb,1\rc,2\ré,2\ru,\rv\r"
      })
  void labelsAsPeopleSaveThemGiveTheSameReport(String saved) throws IOException {
    assertThat(evaluate(saved)).isEqualTo(evaluate(CLEAN));
  }

  @Test
  void anIdWithSpacesAroundItIsFoundUnlessAnotherDiffersOnlyByThem() throws IOException {
    assertThat(evaluate("id,entity\n 7,1\nv,2\n", "--json").out).contains("[[\" 7\",\"v\"]]");
    assertThat(evaluate("id,entity\n8,1\n").err).contains("both \"8\" and \"8 \"");
  }

  @Test
  void idsThatATableOfQuestionsKeepsFromBeingFormulasAreFound() throws IOException {
    String written =
        "first_id,second_id,same\n%s,%s,no\n%s,v,no\n"
            .formatted(inert("-5"), inert("@k;+1"), inert("'=q"));
    assertThat(evaluate(written, "--json").out).contains("[[\"-5\",\"@k;+1\"],[\"'=q\",\"v\"]]");
  }

  @Test
  void anotherEncodingIsReadOrAskedFor() throws IOException {
    Outcome clean = evaluate(CLEAN);
    assertThat(evaluate(CLEAN.getBytes(UTF_16))).isEqualTo(clean);
    assertThat(evaluate(CLEAN.getBytes(ISO_8859_1)).err).contains("--encoding");
    assertThat(evaluate(CLEAN.getBytes(ISO_8859_1), "--encoding=windows-1252")).isEqualTo(clean);
  }

  @Test
  void aMentionThatTheAssignmentLacksIsLeftOutOnlyOnRequest() throws IOException {
    assertThat(evaluate(CLEAN + "gone,1\n").err).contains("lacks 1 of the 5", "\"gone\"");
    assertThat(evaluate(CLEAN + "gone,1\n", "--subset").out)
        .startsWith(evaluate(CLEAN).out)
        .contains("lacks them: 1", "  gone");
    assertThat(evaluate("id,entity\ngone,1\n", "--subset").code).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,1/b,1                               | expected a header with the columns
          id,entity/a,                          | no row has a label
          id,entity,Entity/a,1,2                | two columns are named entity
          id,entity/a,1/a,2                     | csv:3: an earlier row gives "a" another entity
          id,entity/a,1/,2                      | csv:3: the row has a label, but lacks an id
          id,entity/a,1/b,1/a,b,1               | csv:4: more values than columns
          first_id,second_id,same/a,b,maybe     | csv:2: "same" is "maybe"
          first_id,second_id,same/a,a,yes       | csv:2: "a" is paired with itself
          first_id,second_id,same/a,b,y/b,a,n   | csv:3: an earlier row has the opposite answer
          """)
  void faultyLabelsAreRefusedAtTheirLine(String labels, String message) throws IOException {
    Outcome outcome = evaluate(labels.replace('/', '\n'));
    assertThat(outcome.code).isEqualTo(2);
    assertThat(outcome.err).contains(message).hasLineCount(1);
    assertThat(outcome.out).isEmpty();
  }

  private Outcome evaluate(String labels, String... options) throws IOException {
    return evaluate(labels.getBytes(UTF_8), options);
  }

  private Outcome evaluate(byte[] labels, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("evaluate", "--labels"));
    arguments.add(Files.write(folder.resolve("labels.csv"), labels).toString());
    arguments.add(Files.writeString(folder.resolve("ours.tsv"), PREDICTED).toString());
    arguments.addAll(List.of(options));
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int code =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(arguments.toArray(String[]::new));
    return new Outcome(code, out.toString(), err.toString());
  }
}
