package coref.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.tools.evaluation.FileEvaluation;
import coref.tools.evaluation.QualityScores.PrecisionRecall;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class ResolveCommandTest {
  private static final String GOOD = "{\"id\":\"a\",\"type\":\"person\",\"name\":\"Ann Lee\"}\n";

  @TempDir Path folder;

  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"ordinary", "skewed"})
  void resolvesARegisterAccurately(String profile) {
    Path assignment = folder.resolve("out.tsv");
    assertThat(run("resolve", generate(profile, 20_000), "--out", assignment)).isZero();
    PrecisionRecall quality =
        FileEvaluation.score(folder.resolve("truth.tsv"), assignment, false).bCubed();
    assertThat(quality.precision()).isGreaterThan(0.95);
    assertThat(quality.recall()).isGreaterThan(0.8);
  }

  @Test
  void aSavedModelGivesTheSameAnswer() {
    Path base = generate("ordinary", 2000);
    Path model = folder.resolve("model");
    Path first = folder.resolve("first.tsv");
    Path second = folder.resolve("second.tsv");
    assertThat(run("resolve", base, "--out", first, "--save-model", model, "--threads=1")).isZero();
    assertThat(run("resolve", base, base, "--out", second, "--model", model)).isZero();
    assertThat(second).hasSameBinaryContentAs(first);

    assertThat(run("resolve", base, "--out", second, "--model", first)).isEqualTo(2);
    assertThat(err.toString()).contains(first + ": ");
  }

  @Test
  void anOutputIsNeitherAnInputNorAnotherOutputByAnyName() throws IOException {
    Path input = Files.writeString(folder.resolve("in"), GOOD);
    Path link = Files.createSymbolicLink(folder.resolve("today"), folder);
    Path result = folder.resolve("out");
    Path model = folder.resolve("model");
    assertThat(run("resolve", input, "--out", result, "--save-model", model)).isZero();
    assertThat(run("resolve", input, "--out", link.resolve("in"))).isEqualTo(2);
    assertThat(run("resolve", input, "--out", model, "--model", model)).isEqualTo(2);
    assertThat(run("resolve", input, "--out", result, "--report", link.resolve("out")))
        .isEqualTo(2);
    assertThat(input).content().isEqualTo(GOOD);
  }

  @Test
  void theReportListsABodyThatLostAConflict() throws IOException {
    Path input = Files.writeString(folder.resolve("in"), GOOD.replace("Ann", "Bob") + GOOD);
    Path report = folder.resolve("report.json");
    assertThat(run("resolve", input, "--out", folder.resolve("out"), "--report", report)).isZero();
    JsonNode json = new ObjectMapper().readTree(report.toFile());
    assertThat(json.fieldNames())
        .toIterable()
        .contains(
            "entities", "score", "rounds", "proposals", "accepted", "moved_mentions", "suspects");
    assertThat(json.get("mentions").asLong()).isOne();
    assertThat(json.at("/conflicts/0/name").asText()).isEqualTo("Bob Lee");
  }

  @Test
  void tablesWhoseIdsOverlapAreRefusedUntilTheUserSaysWhatThatMeans() throws IOException {
    Path crm = Files.writeString(folder.resolve("crm.csv"), "id,name\n0,Ann Lee\n1,Bo Day\n");
    Path bills = Files.writeString(folder.resolve("bills.csv"), "id,name\n0,Cy Fox\n1,Bo Day\n");
    Path result = folder.resolve("out.tsv");
    assertThat(run("resolve", crm, bills, "--type=person", "--out", result)).isEqualTo(2);
    assertThat(err.toString())
        .contains("1 rows", "\"0\" in " + crm + " and " + bills, "--id-prefix");
    assertThat(result).doesNotExist();

    assertThat(run("resolve", crm, bills, "--type=person", "--out", result, "--id-prefix"))
        .isZero();
    assertThat(Files.readAllLines(result))
        .map(line -> line.substring(0, line.indexOf('\t')))
        .containsExactlyInAnyOrder("crm.csv:0", "crm.csv:1", "bills.csv:0", "bills.csv:1");

    assertThat(run("resolve", crm, bills, "--type=person", "--out", result, "--shared-ids"))
        .as("a row has lost, and no report lists it")
        .isOne();
    assertThat(Files.readAllLines(result)).hasSize(2);
  }

  @Test
  void aSourceIsInTheIdsOfTablesAndOfLines() throws IOException {
    Path table = Files.writeString(folder.resolve("t.csv"), "id,type,name\n0,person,Bo Day\n");
    Path lines =
        Files.writeString(
            folder.resolve("lines"), "{\"id\":\"1\",\"type\":\"person\",\"name\":\"Ann\"}");
    Path result = folder.resolve("out.tsv");
    assertThat(run("resolve", table, lines, "--source=crm", "--out", result)).isZero();
    assertThat(Files.readAllLines(result))
        .map(line -> line.substring(0, line.indexOf('\t')))
        .containsExactlyInAnyOrder("crm:0", "crm:1");
  }

  static Stream<Arguments> badInput() {
    return Stream.of(
        Arguments.of("", ":1: the file is empty"),
        Arguments.of(GOOD.repeat(500) + "{\"id\":\"b\",\n" + "[]\n", ":501: broken JSON"),
        Arguments.of(
            GOOD + "\n" + GOOD.replace("Ann", "An\u00ff"), ":3: the line is not valid UTF-8"),
        Arguments.of(GOOD + "{\"id\":\"b\",\"type\":\"person\"}", ":2: \"name\" is missing"),
        Arguments.of(GOOD.replace("person", "vessel"), ":1: \"type\" is \"vessel\"; expected"),
        Arguments.of(GOOD.replace("\"a\"", "\"a\\tb\""), ":1: \"id\" has a control character"),
        Arguments.of(GOOD + GOOD.replace("Ann", "n".repeat(3 << 20)), ":2: the line is over"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("badInput")
  void badInputGetsItsLineAndLeavesNoOutput(String bytes, String message) throws IOException {
    Path input = Files.writeString(folder.resolve("in.ndjson"), bytes, ISO_8859_1);
    assertThat(run("resolve", input, "--out", folder.resolve("out.tsv"))).isEqualTo(2);
    assertThat(err.toString()).contains(input + message).doesNotContain("Exception");
    assertThat(folder.toFile().list()).containsExactly("in.ndjson");
  }

  @Test
  void uniformProposalsFallFarShortOfInformedOnes() {
    Path base = generate("ordinary", 5000);
    Path truth = folder.resolve("truth.tsv");
    assertThat(run("ablate", base, truth, "--baselines=standard,paper", "--seconds=1e-9")).isZero();
    List<String> rows = out.toString().lines().toList();
    assertThat(score(rows.get(rows.size() - 1))).isLessThan(score(rows.get(1)) * 3 / 4);
  }

  private static long score(String row) {
    return Long.parseLong(row.split(",", -1)[6]);
  }

  private Path generate(String profile, int mentions) {
    assertThat(
            run(
                "generate",
                "--mentions",
                mentions,
                "--days=0",
                "--profile",
                profile,
                "--out",
                folder))
        .isZero();
    out.getBuffer().setLength(0);
    return folder.resolve("base.ndjson");
  }

  @Test
  void thePlanIsPrintedButTheHelpLeavesOutCommandsForDevelopers() {
    assertThat(run("--help")).isZero();
    assertThat(out.toString())
        .contains("resolve")
        .doesNotContain("ablate", "search-loss", " plan ");

    assertThat(run("plan", "feed")).isZero();
    assertThat(out.toString())
        .containsOnlyOnce("SampleSuperEntitiesStage")
        .doesNotContain("repeat");
    assertThat(run("plan")).isZero();
    assertThat(out.toString())
        .containsSubsequence(
            "day:", "repeat the round:", "SampleSuperEntitiesStage", "base:", "idle:");
    assertThat(run("plan", "week")).isEqualTo(2);
  }

  private int run(Object... args) {
    return Main.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(Arrays.stream(args).map(Object::toString).toArray(String[]::new));
  }
}
