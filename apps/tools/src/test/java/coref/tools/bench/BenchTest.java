package coref.tools.bench;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.ParallelTasks;
import coref.common.BadInputException;
import coref.server.gateway.http.ListenAddress;
import coref.server.local.LocalService;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.SearchLoss;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class BenchTest {
  private static final String TOKEN = "a-token-for-the-benchmark-s-own-test";
  private static final CorpusSpec RECIPE =
      CorpusSpec.of(CorpusProfile.SKEWED, 1, 3000).withDays(2, 90);

  @TempDir Path folder;

  @Test
  void timesTheDaysChecksTheAnswersAndGoesOnWhereTheLastRunEnded() throws Exception {
    ListenAddress listener = new ListenAddress("127.0.0.1", 0, null, null);
    try (LocalService running =
        new LocalService(
            folder.resolve("service"), listener, TOKEN, LocalService.Settings.DEFAULT)) {
      ServiceUnderTest service =
          new ServiceUnderTest(List.of(running.url()), TOKEN, 2, () -> Duration.ZERO);

      BenchResult first =
          run(
              service,
              new MainJobBenchmark.Settings(RECIPE, CorpusPart.WHOLE, 200, 1, 50, 2, true, false));
      assertThat(first.failures()).isEmpty();
      assertThat(first.passed())
          .anyMatch(finding -> finding.contains("each of 3,360 mentions once"));
      assertThat(first.passed())
          .anyMatch(finding -> finding.matches(".* and [1-9].* mentions in them compared .*"));
      assertThat(first.total().mentions()).isEqualTo(180);
      assertThat(first.epochs().counts()).containsEntry("added", 180L);
      assertThat(first.paced().freshness().count()).isEqualTo(20);
      assertThat(first.paced().queries()).containsKeys("search", "hottest_name", "largest_entity");

      BenchResult second =
          run(
              service,
              new MainJobBenchmark.Settings(RECIPE, CorpusPart.WHOLE, 0, 0, 0, 1, true, true));
      assertThat(second.base()).isNull();
      assertThat(second.quality()).allMatch(row -> row.scratchF1() > 0.5);
      // So small a corpus is drawn whole, but for its giant.
      SearchLoss loss = second.searchLoss();
      assertThat(loss.mentions()).isBetween(3000L, 3540L);
      assertThat(loss.recall()).isCloseTo(second.quality().get(0).recall(), within(0.02));
      assertThat(loss.precision()).isCloseTo(second.quality().get(0).precision(), within(0.02));
      StringWriter text = new StringWriter();
      new BenchResultPrinter(new PrintWriter(text)).print(second);
      assertThat(text.toString())
          .contains("day 5", "day 6", "WriteSegmentsStage", "changed their id");

      CorpusSpec other = CorpusSpec.of(CorpusProfile.SKEWED, 2, 3000);
      assertThatThrownBy(
              () ->
                  run(
                      service,
                      new MainJobBenchmark.Settings(
                          other, CorpusPart.WHOLE, 0, 0, 0, 1, true, false)))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("another corpus");
    }
  }

  @Test
  void theAnalystsMixAsksEveryKindWithAPersonalToken() throws Exception {
    ListenAddress listener = new ListenAddress("127.0.0.1", 0, null, null);
    try (LocalService running =
        new LocalService(
            folder.resolve("service"), listener, TOKEN, LocalService.Settings.DEFAULT)) {
      ServiceUnderTest service =
          new ServiceUnderTest(List.of(running.url()), TOKEN, 2, () -> Duration.ZERO);

      BenchResult result =
          run(
              service,
              new MainJobBenchmark.Settings(
                  RECIPE.withDays(1, 90),
                  CorpusPart.WHOLE,
                  100,
                  1,
                  50,
                  2,
                  false,
                  false,
                  QueryMix.Name.ANALYSTS,
                  null,
                  false,
                  true,
                  null));

      assertThat(result.failures()).isEmpty();
      assertThat(result.paced().queries())
          .containsKeys("similar_search", "misspelt_search", "unknown_search", "profile", "links");
      assertThat(service.client().get("/v1/users").toString()).contains("bench-analyst");
    }
  }

  @Test
  void questionsPassOverAGatewayThatHasGoneSilent() throws Exception {
    ListenAddress listener = new ListenAddress("127.0.0.1", 0, null, null);
    try (LocalService running =
            new LocalService(
                folder.resolve("service"), listener, TOKEN, LocalService.Settings.DEFAULT);
        ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket first = new Socket();
        Socket second = new Socket()) {
      // With its queue full, the kernel drops further connections, as a lost machine does.
      first.connect(silent.getLocalSocketAddress());
      second.connect(silent.getLocalSocketAddress());
      URI lost = URI.create("http://127.0.0.1:" + silent.getLocalPort());
      ServiceUnderTest service =
          new ServiceUnderTest(List.of(running.url(), lost), TOKEN, 2, () -> Duration.ZERO);
      MainJobBenchmark.Settings settings =
          new MainJobBenchmark.Settings(RECIPE, CorpusPart.WHOLE, 100, 1, 0, 1, false, false);

      Percentiles afterWarmUp = run(service, settings).queries().get("all");

      assertThat(afterWarmUp.count()).isGreaterThan(1);
      assertThat(afterWarmUp.errors()).isZero();
    }
  }

  @Test
  void twoClientsShareTheBaseEachDayAndTheFeed() throws Exception {
    ListenAddress listener = new ListenAddress("127.0.0.1", 0, null, null);
    try (LocalService running =
            new LocalService(
                folder.resolve("service"), listener, TOKEN, LocalService.Settings.DEFAULT);
        ParallelTasks clients = new ParallelTasks(2)) {
      ServiceUnderTest service =
          new ServiceUnderTest(List.of(running.url()), TOKEN, 2, () -> Duration.ZERO);
      CorpusSpec oneDay = RECIPE.withDays(1, 90);
      // Both have seen the empty service before either sends, as if started together.
      List<MainJobBenchmark> jobs = new ArrayList<>();
      for (int part = 0; part < 2; part++) {
        jobs.add(
            job(
                service,
                new MainJobBenchmark.Settings(
                    oneDay, new CorpusPart(part, 2), 0, 0, 25, 1, false, false)));
      }
      for (MainJobBenchmark job : jobs) {
        clients.start(() -> assertThat(job.run().failures()).isEmpty());
      }
      clients.awaitAll();

      assertThat(service.client().latest().get("mentions").asLong()).isEqualTo(3180);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aStandInFinishesThePartOfAClientThatWasLostBeforeThisDay(int day) throws Exception {
    ListenAddress listener = new ListenAddress("127.0.0.1", 0, null, null);
    try (LocalService running =
            new LocalService(
                folder.resolve("service"), listener, TOKEN, LocalService.Settings.DEFAULT);
        ParallelTasks clients = new ParallelTasks(2)) {
      ServiceUnderTest service =
          new ServiceUnderTest(List.of(running.url()), TOKEN, 2, () -> Duration.ZERO);
      CorpusSpec twoDays = RECIPE.withDays(2, 90);
      MainJobBenchmark survivor = job(service, halfOf(twoDays, 0, null));
      MainJobBenchmark lost = job(service, halfOf(twoDays, 1, null));
      List<BenchResult> saved = new CopyOnWriteArrayList<>();
      clients.start(() -> assertThat(survivor.run(saved::add).failures()).isEmpty());
      if (day > 0) {
        MainJobBenchmark.Progress dying =
            soFar -> {
              if (soFar.days().size() == day - 1) {
                throw new IOException("the machine is lost");
              }
            };
        assertThatThrownBy(() -> lost.run(dying)).hasMessage("the machine is lost");
      }
      long wholeDays = day == 0 ? 0 : 3000 + 90 * (day - 1);
      for (JsonNode held = service.client().latest();
          held.get("mentions").asLong() <= wholeDays; ) {
        held = service.client().latestAfter(held.get("epoch").asLong());
      }

      assertThat(run(service, halfOf(twoDays, 1, 0L)).failures()).isEmpty();
      clients.awaitAll();

      assertThat(service.client().latest().get("mentions").asLong()).isEqualTo(3270);
      assertThat(saved).extracting(soFar -> soFar.days().size()).startsWith(0, 1, 2);
    }
  }

  private static MainJobBenchmark.Settings halfOf(CorpusSpec recipe, int part, Long standInSince) {
    return new MainJobBenchmark.Settings(
        recipe,
        new CorpusPart(part, 2),
        0,
        0,
        25,
        1,
        false,
        false,
        QueryMix.Name.BASIC,
        null,
        false,
        false,
        standInSince);
  }

  @Test
  void noClientBeginsBeforeTheLastIsReady() throws Exception {
    ListenAddress listener = new ListenAddress("127.0.0.1", 0, null, null);
    try (LocalService running =
            new LocalService(
                folder.resolve("service"), listener, TOKEN, LocalService.Settings.DEFAULT);
        ParallelTasks early = new ParallelTasks(1)) {
      CorefClient client =
          new ServiceUnderTest(List.of(running.url()), TOKEN, 2, () -> Duration.ZERO).client();
      client.note("parts", "bench.0", "90.2", /* replaces= */ true); // Of an earlier run.
      CountDownLatch begun = new CountDownLatch(1);
      early.start(
          () -> {
            new StartBarrier(client, new CorpusPart(1, 2), line -> {}).await(100);
            begun.countDown();
          });
      assertThat(begun.await(1, SECONDS)).isFalse();

      new StartBarrier(client, new CorpusPart(0, 2), line -> {}).await(100);
      assertThat(begun.await(1, MINUTES)).isTrue();
    }
  }

  private BenchResult run(ServiceUnderTest service, MainJobBenchmark.Settings settings)
      throws Exception {
    return job(service, settings).run();
  }

  private MainJobBenchmark job(ServiceUnderTest service, MainJobBenchmark.Settings settings)
      throws Exception {
    return new MainJobBenchmark(
        service, settings, Files.createTempDirectory(folder, "run"), line -> {});
  }
}
