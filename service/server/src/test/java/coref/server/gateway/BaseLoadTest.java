package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static coref.server.gateway.GatewayFixture.await;
import static coref.server.gateway.GatewayFixture.mentions;
import static coref.server.gateway.QueryEndpointsTest.problem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.client.BaseClient;
import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.client.IngestClient.LineFormat;
import coref.inference.batch.LocalFile;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.BlobStore;
import coref.store.base.NameOrder;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first load of a service, sorted by name and with its model fitted first. */
final class BaseLoadTest {
  private static final int COMPANIES = 1000;

  private GatewayFixture fixture;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
  }

  @AfterEach
  void close() throws Exception {
    fixture.close();
  }

  @Test
  void aBaseThatComesInManyEpochsKeepsTheModelOfTheWhole() throws Exception {
    List<Mention> base = register(0, 4);
    dieAfterSurvey(base, 0, 1);
    List<Mention> sorted = base.stream().sorted(Comparator.comparing(NameOrder::keyOf)).toList();

    for (int from = 0; from < sorted.size(); from += 500) {
      fixture.resolve(lines(sorted.subList(from, from + 500)));
      // An epoch of repeats, as a client brings that starts again.
      fixture.resolve(lines(sorted.subList(0, 1)));
      assertThat(held().model().version()).isEqualTo(modelOf(base));
    }

    assertThat(held().entities()).isEqualTo(COMPANIES);
    assertThat(held().generation()).isZero();
    assertThat(fixture.get("/v1/changes/mentions?from=1").status())
        .as("a base is not logged")
        .isEqualTo(410);
    assertThat(fixture.get("/v1/changes/mentions?from=0").response().body().lines())
        .hasSameSizeAs(base);
  }

  @Test
  void aPartWhoseClientDiedIsSentAgainAndItsSourceIsKnown() throws Exception {
    List<Mention> register = register(0, 3);
    List<Mention> press =
        IntStream.range(0, COMPANIES)
            .mapToObj(
                i ->
                    new Mention(
                        "p" + i,
                        null,
                        Mention.Type.COMPANY,
                        word(COMPANIES + i / 2) + " Ltd",
                        Map.of("desk", word(i % 7), "paper", word(i % 5)),
                        "It was said of %s that ".formatted(word(i)).repeat(12)))
            .toList();
    dieAfterSurvey(press, 1, 2);

    load(register, 0, 2, step -> {});
    String first = held().model().version();
    load(press, 1, 2, step -> {});

    Model model = BlobModelStore.load(fixture.files.blobs(), held().model().address());
    assertThat(model.sources().count()).isEqualTo(2);
    assertThat(model.version()).isEqualTo(first);
    assertThat(held().mentions()).isEqualTo(4 * COMPANIES).isEqualTo(model.corpusSize());
  }

  @Test
  void aPartThatIsNeverSurveyedIsTakenToBeLikeTheOthers() throws Exception {
    List<Mention> part = register(0, 2);
    // So large a base has its words counted too.
    dieAfterSurvey(part, 0, 2000);

    fixture.resolve(lines(part.stream().sorted(Comparator.comparing(NameOrder::keyOf)).toList()));

    assertThat(held().model().corpusSize()).isEqualTo(2000L * part.size());
  }

  @Test
  void aFeedDuringAPauseLeavesTheModelOfTheWholeButNotForEver() throws Exception {
    List<Mention> base = register(0, 4);
    dieAfterSurvey(base, 0, 1);
    fixture.resolve(
        lines(base.stream().sorted(Comparator.comparing(NameOrder::keyOf)).limit(500).toList()));

    fixture.resolve(lines(register(4, 5).subList(0, 1)));

    assertThat(held().settled()).isTrue();
    assertThat(held().model().version()).isEqualTo(modelOf(base));

    for (Mention more : register(4, 5).subList(1, 8)) {
      fixture.resolve(lines(List.of(more)));
    }
    assertThat(held().model().corpusSize()).isLessThan(600);
  }

  @Test
  void aMentionThatIsInTheFilesThreeTimesCountsOnce() throws Exception {
    load(
        Collections.nCopies(3, register(0, 2)).stream().flatMap(List::stream).toList(),
        0,
        1,
        step -> {});
    assertThat(held().model().corpusSize()).isEqualTo(2 * COMPANIES);
  }

  @Test
  void otherMentionsDoNotGetTheModelOfAnAbandonedSurvey() throws Exception {
    dieAfterSurvey(register(0, 2), 0, 1);

    fixture.resolve(mentions(0, 1500));

    Manifest first = fixture.files.pointer().at(1).orElseThrow();
    assertThat(first.resolution().model().corpusSize()).isEqualTo(first.resolution().mentions());
  }

  @Test
  void aBaseMayBeginWithNothingButOneName() throws Exception {
    dieAfterSurvey(register(0, 2), 0, 1);

    fixture.resolve(
        IntStream.range(0, 300)
            .mapToObj(i -> GatewayFixture.mention("m" + i, "Ann Lee"))
            .collect(Collectors.joining()));

    Manifest first = fixture.files.pointer().at(1).orElseThrow();
    assertThat(first.resolution().model().corpusSize()).isEqualTo(2 * COMPANIES);
  }

  @Test
  void aSurveyThatCannotBeReadHoldsUpNoEpoch() throws Exception {
    long garbage = fixture.files.blobs().write(new byte[] {1, 2, 3}, BlobStore.STAGED);
    String survey =
        "{\"part\":0,\"parts\":1,\"sampleBlobs\":[%d],\"sourceBlobs\":[],\"wordBlobs\":[]}";
    fixture.client().post("/v1/base/surveys", survey.formatted(garbage));

    fixture.resolve(
        lines(register(0, 1).stream().sorted(Comparator.comparing(NameOrder::keyOf)).toList()));

    assertThat(held().entities()).isEqualTo(COMPANIES);
    assertThat(held().quarantine().mentions()).isZero();
  }

  @Test
  void aServiceThatIsNotEmptyTakesAnyPartButNoSurvey() throws Exception {
    load(register(0, 2), 0, 1, step -> {});
    load(register(0, 2), 0, 1, step -> {});

    assertThat(BaseClient.isAdvisable(fixture.client())).isFalse();
    load(register(2, 3), 1, 2, step -> {});
    assertThat(held().mentions()).isEqualTo(3 * COMPANIES);
    assertThat(held().entities()).isEqualTo(COMPANIES);
    problem(post("/v1/base/chunks", TokenRole.ADMIN), 409);
  }

  @Test
  void aFeedsTokenCannotSendASurvey() throws Exception {
    problem(post("/v1/base/chunks", TokenRole.WRITE), 403);
    problem(post("/v1/base/surveys", TokenRole.WRITE), 403);
    problem(post("/v1/base/surveys", TokenRole.ADMIN), 400);
    CorefClient feed =
        new CorefClient(List.of(fixture.url), TOKENS.of(TokenRole.WRITE), Duration.ofSeconds(9));

    assertThat(BaseClient.isAdvisable(feed)).isFalse();
    assertThat(BaseClient.isAdvisable(fixture.client())).isTrue();
  }

  private GatewayFixture.TestResponse post(String path, TokenRole role) throws Exception {
    return GatewayFixture.send(
        fixture.request(path, TOKENS.of(role)).POST(BodyPublishers.ofString("{}")));
  }

  private void dieAfterSurvey(List<Mention> mentions, int part, int parts) {
    Consumer<String> dying =
        step -> {
          if (step.startsWith("the samples of")) {
            throw new IllegalStateException("killed");
          }
        };
    assertThatThrownBy(() -> load(mentions, part, parts, dying)).hasMessage("killed");
  }

  private void load(List<Mention> mentions, int part, int parts, Consumer<String> progress)
      throws Exception {
    LineFormat format =
        (file, lines) -> {
          for (int i = 0; i < mentions.size(); i++) {
            lines.accept(MentionJson.toBytes(mentions.get(i)), i + 1);
          }
        };
    IngestClient ingest = new IngestClient(fixture.client(), 2);
    try (BaseClient base = new BaseClient(fixture.client(), ingest, part, parts, progress)) {
      base.read(List.of(new LocalFile("base", "base", false, 0)), format);
      base.send();
    }
    await(() -> fixture.waiting() == 0 && held().settled());
  }

  private ResolutionState held() throws IOException {
    return fixture.files.pointer().latest().resolution();
  }

  private static String modelOf(List<Mention> mentions) {
    TrainingSample all = new TrainingSample(1);
    mentions.forEach(all::offer);
    return ModelFitter.fit(new TrainingSampleBySource(all.sources(), List.of(all))).version();
  }

  /** One mention of each company for each of these years. */
  private static List<Mention> register(int fromYear, int toYear) {
    List<Mention> mentions = new ArrayList<>();
    for (int year = fromYear; year < toYear; year++) {
      for (int i = 0; i < COMPANIES; i++) {
        Map<String, String> attrs = Map.of("identifier", "" + (10_000_000 + 7919 * i));
        mentions.add(
            new Mention(year + "-" + i, null, Mention.Type.COMPANY, word(i) + " Ltd", attrs, null));
      }
    }
    return mentions;
  }

  private static String word(int seed) {
    return new SplittableRandom(seed)
        .ints(9, 'a', 'z' + 1)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private static String lines(List<Mention> mentions) {
    return mentions.stream()
        .map(it -> new String(MentionJson.toBytes(it), StandardCharsets.UTF_8) + "\n")
        .collect(Collectors.joining());
  }
}
