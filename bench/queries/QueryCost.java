package coref.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.client.CorefClient;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * What the analysts of {@code coref bench} cost the servers of a service that holds a generated
 * base. One mention is sent every few seconds, so that epochs pass as they do in a catch-up.
 */
final class QueryCost {
  private static final int EPOCH_SECONDS = 5;
  private static final int EPOCHS_IN_A_SPELL = 3;

  private QueryCost() {}

  /** The arguments are URL[,URL...], the base's mentions, queries a second, and spells. */
  public static void main(String[] args) throws Exception {
    List<URI> urls = Arrays.stream(args[0].split(",")).map(URI::create).toList();
    SyntheticCorpus corpus =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 1, Long.parseLong(args[1])));
    int rate = Integer.parseInt(args[2]);
    ServiceUnderTest service =
        new ServiceUnderTest(urls, System.getenv("COREF_TOKEN"), 1, () -> Duration.ZERO);
    CorefClient client = service.client();
    QueryMix queryMix = new QueryMix(corpus, client);
    try (QueryLoadGenerator queryLoad =
        new QueryLoadGenerator(service, queryMix, new AnswerChecker(new CheckResults()), rate)) {
      for (int spell = 0; spell < Integer.parseInt(args[3]); spell++) {
        double cpu = sum(urls, "process_cpu_seconds_total");
        double remembered = sum(urls, "coref_remembered_replies_total");
        queryLoad.start();
        for (int epoch = 0; epoch < EPOCHS_IN_A_SPELL; epoch++) {
          String mention = "{\"id\":\"tick-%d\",\"type\":\"person\",\"name\":\"Tick\"}\n";
          client.ingest(mention.formatted(System.currentTimeMillis()).getBytes(UTF_8));
          Thread.sleep(EPOCH_SECONDS * 1000L);
        }
        Map<String, Percentiles> latencies = queryLoad.stop();
        double queries = latencies.get("all").count();
        System.out.printf(
            "%.3f ms of CPU a query, %.0f%% remembered, %s%n",
            1000 * (sum(urls, "process_cpu_seconds_total") - cpu) / queries,
            100 * (sum(urls, "coref_remembered_replies_total") - remembered) / queries,
            latencies.get("all"));
      }
    }
  }

  private static double sum(List<URI> urls, String metric) throws IOException {
    double sum = 0;
    for (URI url : urls) {
      try (var text = url.resolve("/metrics").toURL().openStream()) {
        sum +=
            new String(text.readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.startsWith(metric + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
                .sum();
      }
    }
    return sum;
  }
}
