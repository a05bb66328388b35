package coref.store.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Sharding;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Decision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.TrainingSample;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mentions m0 to m2 are entity e0, m3 to m5 are e1, and so on. The last is a company, alone. */
final class ExportVerifierTest {
  private static final int MENTIONS = 301;
  private static final List<Mention> CORPUS =
      IntStream.range(0, MENTIONS).mapToObj(ExportVerifierTest::mention).toList();
  private static Model model;
  private static SnapshotClaim claim;

  @TempDir Path folder;
  private ExportVerifier verifier;
  private Path export;

  private static Mention mention(int i) {
    Mention.Type type = i == MENTIONS - 1 ? Mention.Type.COMPANY : Mention.Type.PERSON;
    String name = "Maria Oka" + (char) ('a' + i / 3 % 26) + (char) ('a' + i / 78) + "for";
    return new Mention(
        "m" + i, null, type, name, Map.of("identifier", "P-" + 7919 * (i / 3)), null);
  }

  @BeforeAll
  static void fit() {
    TrainingSample sample = new TrainingSample(1);
    CORPUS.forEach(sample::offer);
    model = ModelFitter.fit(sample);
    long score = 0;
    for (int first = 0; first < MENTIONS; first += 3) {
      Summary entity = model.empty();
      CORPUS
          .subList(first, Math.min(first + 3, MENTIONS))
          .forEach(m -> entity.add(model.summarize(m)));
      score += entity.score();
    }
    claim = new SnapshotClaim(7, MENTIONS, 101, score, model.version());
  }

  @BeforeEach
  void exportAll() throws IOException {
    // So little memory that it takes many buckets.
    verifier = new ExportVerifier(Files.createDirectory(folder.resolve("spill")), 2, 50_000);
    export = export(0, 1);
  }

  private Path export(int part, int parts) throws IOException {
    Path slice = Files.createDirectory(folder.resolve(part + "-of-" + parts));
    List<String> mentions = new ArrayList<>();
    List<String> assignments = new ArrayList<>();
    for (int i = 0; i < MENTIONS; i++) {
      if (new Sharding(parts).shardOf(ShardLookup.keyOf("m" + i)) == part) {
        mentions.add(new String(MentionJson.toBytes(CORPUS.get(i)), UTF_8));
        assignments.add("m" + i + "\te" + i / 3);
      }
    }
    Collections.reverse(assignments);
    Files.write(slice.resolve("mentions-0.ndjson"), mentions);
    Files.write(slice.resolve("assignments-0.tsv"), assignments);
    Files.write(slice.resolve("model"), model.toBytes());
    new ExportFolder(slice).complete(ExportFolder.JSON.writeValueAsBytes(claim), part, parts);
    return slice;
  }

  @Test
  void workThatWasGivenUpIsLeftToDoAfterARestore() throws IOException {
    Path header = export.resolve(ExportFolder.SNAPSHOT);
    String whole = Files.readString(header);

    Files.writeString(header, "{\"refit_given_up\":null," + whole.substring(1));
    assertThat(new ExportFolder(export).header().settled()).isTrue();
    Files.writeString(header, "{\"refit_given_up\":\"killed\"," + whole.substring(1));
    assertThat(new ExportFolder(export).header().settled()).isFalse();
  }

  @Test
  void anIdThatBeginsLikeAByteOrderMarkIsReadBackFromTheFirstLine() throws IOException {
    Path file = Files.writeString(folder.resolve("assignments.tsv"), "\uFEFFA1\te1\n");
    List<String> ids = new ArrayList<>();
    ExportFolder.readAssignments(file, (mention, entity) -> ids.add(mention));
    assertThat(ids).containsExactly("\uFEFFA1");
  }

  /** The limit on a decision's notes is judged by a snapshot, so more may be acknowledged. */
  @Test
  void aLineMayBeFarLongerThanAnyMention() throws IOException {
    byte[] line = "x".repeat(20 << 20).getBytes(StandardCharsets.UTF_8);
    assertThat(ExportFolder.lines(new ByteArrayInputStream(line)).next()).isTrue();
  }

  private static void edit(Path file, UnaryOperator<String> edit) throws IOException {
    String before = Files.readString(file);
    assertThat(edit.apply(before)).isNotEqualTo(before);
    Files.writeString(file, edit.apply(before));
  }

  private void requireCaught(String file, UnaryOperator<String> edit, String message)
      throws IOException {
    byte[] intact = Files.readAllBytes(export.resolve(file));
    edit(export.resolve(file), edit);
    requireInvalid(List.of(export), message);
    Files.write(export.resolve(file), intact);
  }

  private void requireInvalid(List<Path> folders, String message) {
    assertThatThrownBy(() -> verifier.verify(folders))
        .isInstanceOf(InvalidExportException.class)
        .hasMessageContaining(message);
    assertThat(verifier.temporary()).isEmptyDirectory();
  }

  @Test
  void anHonestExportPasses() throws IOException {
    assertThat(verifier.verify(List.of(export))).isEqualTo(claim);
  }

  @Test
  void anEmptySnapshotNeedsNoModel() throws IOException {
    Path empty = Files.createDirectory(folder.resolve("empty"));
    SnapshotClaim nothing = new SnapshotClaim(0, 0, 0, 0, null);
    new ExportFolder(empty).complete(ExportFolder.JSON.writeValueAsBytes(nothing), 0, 1);
    assertThat(verifier.verify(List.of(empty))).isEqualTo(nothing);
  }

  @Test
  void tamperedAssignmentsAreCaught() throws IOException {
    String file = "assignments-0.tsv";
    requireCaught(file, text -> text.replace("m4\te1\n", ""), "\"m4\" is assigned to no entity");
    requireCaught(file, text -> text + "m4\te1\n", "\"m4\" is assigned more than once");
    requireCaught(file, text -> text + "ghost\te1\n", "\"ghost\" is assigned, but is not among");
    requireCaught(file, text -> text.replace("m4\te1\n", "m4\te2\n"), "\"score\"");
    requireCaught(
        file,
        text -> text.replace("m4\te1\n", "m4\tnew\n"),
        "\"entities\": 101, but the files give 102");
    requireCaught(
        file, text -> text.replace("m300\te100\n", "m300\te1\n"), "e1 mixes persons and companies");
    requireCaught(file, text -> text.replace("m300\te100\n", "m300\trenamed\n"), "digest");
    requireCaught(file, text -> text + "no tab\n", file + ":302");
  }

  @Test
  void tamperedMentionsAreCaught() throws IOException {
    String file = "mentions-0.ndjson";
    requireCaught(
        file,
        text -> text.substring(text.indexOf('\n') + 1),
        "\"m0\" is assigned, but is not among");
    requireCaught(
        file,
        text -> text + text.substring(0, text.indexOf('\n')),
        "\"m0\" appears more than once");
    requireCaught(file, text -> text.replaceFirst("Maria Okaaafor", "Li Wei"), "\"score\"");
    requireCaught(file, text -> text.replace("P-791900", "P-1"), "digest");
    requireCaught(file, text -> text.substring(0, text.length() - 9), file + ":301");
  }

  @Test
  void falseClaimsAreCaught() throws IOException {
    String file = "snapshot.json";
    requireCaught(
        file,
        text -> text.replace(": " + claim.score() + ",", ": " + (claim.score() + 1) + ","),
        "\"score\"");
    requireCaught(
        file,
        text -> text.replace(": 301,", ": 300,"),
        "\"mentions\": 300, but the files give 301");
    requireCaught(
        file, text -> text.replace(model.version(), "other"), "the snapshot's model is other");
    requireCaught(file, text -> text.replace("\"score\"", "\"s\""), "\"score\" is missing");
  }

  @Test
  void aTamperedOrMissingModelIsCaught() throws IOException {
    byte[] bytes = model.toBytes();
    bytes[bytes.length - 1] ^= 1;
    Files.write(export.resolve("model"), bytes);
    requireInvalid(List.of(export), "model");
    Files.delete(export.resolve("model"));
    requireInvalid(List.of(export), "model is missing");
  }

  @Test
  void slicesPassOnlyAllTogether() throws IOException {
    List<Path> slices = List.of(export(2, 3), export(0, 3), export(1, 3));
    assertThat(verifier.verify(slices)).isEqualTo(claim);
    requireInvalid(slices.subList(0, 2), "each of 3 slices once");
  }

  private List<Path> scoreShares(Path exchange) throws IOException {
    List<Path> totals = new ArrayList<>();
    for (int share = 0; share < 3; share++) {
      String json = verifier.score(exchange.resolve("share-" + share)).toJson();
      totals.add(Files.writeString(folder.resolve(share + ".json"), json));
    }
    return totals;
  }

  @Test
  void theThreeStepsAcrossMachinesGiveTheSameVerdict() throws IOException {
    Path exchange = folder.resolve("exchange");
    List<Path> slices = List.of(export(0, 3), export(1, 3), export(2, 3));
    for (Path slice : slices) {
      assertThatThrownBy(() -> scoreShares(exchange))
          .hasMessageMatching(".*(no such folder|each of 3 slices once).*");
      verifier.split(slice, exchange);
    }
    List<Path> totals = scoreShares(exchange);
    assertThat(ExportVerifier.add(totals)).isEqualTo(claim);
    assertThatThrownBy(() -> ExportVerifier.add(totals.subList(0, 2)))
        .hasMessageContaining("each of 3 shares once");

    // A forger who seals the slice again gets past the digest, but not past the score.
    edit(
        slices.get(1).resolve("assignments-0.tsv"),
        text -> text.replaceFirst("\te[0-9]{2}\n", "\te0\n"));
    new ExportFolder(slices.get(1)).complete(ExportFolder.JSON.writeValueAsBytes(claim), 1, 3);
    verifier.split(slices.get(1), exchange);
    assertThatThrownBy(() -> ExportVerifier.add(scoreShares(exchange)))
        .hasMessageContaining("\"score\"");
  }

  /** A "same" that is broken changes no score. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "5, true", "5, false"})
  void aBrokenSameIsCaughtIfItIsListedAsInForce(long epoch, boolean inForce) throws IOException {
    Decision same =
        epoch == 0
            ? new Decision(Decision.Kind.SAME, "m0", "m3")
            : new Decision(Decision.Kind.SAME, "e000000001", "e000000002", epoch);
    var made = new DecisionEvent.Attribution(1, 0, "", "");
    DecisionState state =
        new DecisionState(same, made, 1, DecisionEvent.Attribution.NONE, inForce, List.of())
            .with(new DecisionState.Extent(2, 0, List.of(), false));
    Path exchange = folder.resolve("exchange");
    List<Path> slices = List.of(export(0, 3), export(1, 3), export(2, 3));
    for (int part = 0; part < 3; part++) {
      Path slice = slices.get(part);
      if (part == 0 || !same.isOnEntities()) {
        Files.write(slice.resolve("decisions-0.ndjson"), DecisionJson.toLine(state));
      }
      for (String id : List.of("m0", "m3")) {
        if (same.isOnEntities() && new Sharding(3).shardOf(ShardLookup.keyOf(id)) == part) {
          Files.write(
              slice.resolve("bindings-" + id + ".tsv"),
              new BindingLine(id, new long[] {same.number()}).toBytes());
        }
      }
      new ExportFolder(slice).complete(ExportFolder.JSON.writeValueAsBytes(claim), part, 3);
      verifier.split(slice, exchange);
    }

    verifier.verifyForRestore(slices, true);
    if (inForce) {
      requireInvalid(slices, "listed as in force");
      assertThatThrownBy(() -> scoreShares(exchange)).hasMessageContaining("listed as in force");
    } else {
      assertThat(verifier.verify(slices)).isEqualTo(ExportVerifier.add(scoreShares(exchange)));
    }
  }

  @Test
  void aMentionInTheWrongSliceIsCaught() throws IOException {
    Path slice = export(0, 3);
    new ExportFolder(slice).complete(ExportFolder.JSON.writeValueAsBytes(claim), 1, 3);
    assertThatThrownBy(() -> verifier.split(slice, folder.resolve("exchange")))
        .hasMessageContaining("does not belong to slice 1");
  }
}
