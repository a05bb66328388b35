package coref.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.tools.bench.BenchQuery.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * What each kind of question costs a service that does nothing else, less what it uses when idle.
 * The counts are from the gateways' metrics, so the service's URLs have to be all of them.
 */
public final class QueryCosts {
  private static final long SPELL_MILLIS = 4000;
  private static final int MAX_IDLE_SPELLS = 75;
  private static final String CALLS = "coref_peer_calls_total";
  private static final String WRITES = "coref_peer_writes_total";
  private static final String SEARCHES =
      "coref_request_seconds_count{route=\"/v1/search\",status=\"200\"}";
  private static final String CPU = "process_cpu_seconds_total";

  /**
   * For one question.
   *
   * @param packets the gateways' and shard servers' writes to other nodes
   * @param cpuMillis of all processes if the nodes are local, and otherwise of the servers
   */
  public record Cost(
      String kind, double calls, double packets, double cpuMillis, Percentiles latency) {}

  private record Usage(
      double calls, double writes, double searches, double cpuSeconds, long nanoTime) {
    Usage since(Usage start) {
      return new Usage(
          calls - start.calls,
          writes - start.writes,
          searches - start.searches,
          cpuSeconds - start.cpuSeconds,
          nanoTime - start.nanoTime);
    }
  }

  private final ServiceUnderTest service;
  private final QueryLoadGenerator load;
  private Usage idle;

  QueryCosts(ServiceUnderTest service, QueryLoadGenerator load) {
    this.service = service;
    this.load = load;
  }

  /** The first row is for the mix. */
  List<Cost> measure(QueryMix mix) throws IOException, InterruptedException {
    // A new server warms itself up with searches whenever nobody else asks.
    for (int spell = 0; idle == null || idle.searches > 0; spell++) {
      if (spell == MAX_IDLE_SPELLS) {
        throw new IOException("the cost of a query cannot be measured while others search");
      }
      Usage start = usage();
      Thread.sleep(SPELL_MILLIS);
      idle = usage().since(start);
    }
    List<Cost> costs = new ArrayList<>(List.of(measure("the mix", mix::get)));
    for (Kind kind : Kind.values()) {
      costs.add(measure(kind.label(), number -> mix.get(kind, number)));
    }
    return costs;
  }

  private Cost measure(String label, LongFunction<BenchQuery> questions)
      throws IOException, InterruptedException {
    Usage start = usage();
    load.start(questions);
    Thread.sleep(SPELL_MILLIS);
    Percentiles latency = load.stop().get("all");
    Usage used = usage().since(start);
    double idleShare = (double) used.nanoTime / (double) idle.nanoTime;
    return new Cost(
        label,
        (used.calls - idleShare * idle.calls) / latency.count(),
        (used.writes - idleShare * idle.writes) / latency.count(),
        1000 * (used.cpuSeconds - idleShare * idle.cpuSeconds) / latency.count(),
        latency);
  }

  private Usage usage() throws IOException {
    Map<String, Double> sums = new HashMap<>();
    for (URI url : service.urls()) {
      try (InputStream metrics = url.resolve("/metrics").toURL().openStream()) {
        new String(metrics.readAllBytes(), UTF_8)
            .lines()
            .map(line -> line.split(" ", -1))
            .filter(fields -> List.of(CALLS, WRITES, SEARCHES, CPU).contains(fields[0]))
            .forEach(fields -> sums.merge(fields[0], Double.valueOf(fields[1]), Double::sum));
      }
    }
    double localCpu = service.cpu().get().toMillis() / 1e3;
    return new Usage(
        sums.getOrDefault(CALLS, Double.NaN),
        sums.getOrDefault(WRITES, Double.NaN),
        sums.getOrDefault(SEARCHES, 0.0),
        localCpu > 0 ? localCpu : sums.getOrDefault(CPU, Double.NaN),
        System.nanoTime());
  }
}
