package coref.server.gateway.backend;

import coref.inference.schema.ResolutionState;
import coref.rpc.RpcCounts;
import coref.server.gateway.http.ApiResponse;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What Prometheus reads. No name, id or token is ever a label. */
public final class GatewayMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();

  private final Histogram requests =
      Histogram.builder()
          .name("coref_request_seconds")
          .help("Requests, from their head to the end of their reply")
          .labelNames("route", "status")
          .classicOnly()
          .classicUpperBounds(.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10)
          .withoutExemplars()
          .register(registry);

  private final Histogram epochWaits =
      Histogram.builder()
          .name("coref_epoch_wait_seconds")
          .help("Requests that had to wait to learn the newest epoch")
          .classicOnly()
          .classicUpperBounds(.005, .01, .025, .05, .1, .25, 1)
          .withoutExemplars()
          .register(registry);

  private final Counter acknowledged =
      Counter.builder()
          .name("coref_acknowledged_mentions_total")
          .help("Mentions that this gateway has acknowledged, repeats included")
          .withoutExemplars()
          .register(registry);

  private final Counter cacheHit =
      Counter.builder()
          .name("coref_remembered_replies_total")
          .help("Queries that had been answered before in the same epoch, and asked no shard")
          .withoutExemplars()
          .register(registry);

  private volatile DataLoss dataLoss = DataLoss.NONE;
  private volatile IdleSearchProgress idle = IdleSearchProgress.NONE;
  private volatile EpochAttempts attempts = EpochAttempts.NONE;
  private volatile boolean stalled;

  public void watch(Supplier<Manifest> snapshot, LongSupplier waiting) {
    Supplier<ResolutionState> resolution = () -> snapshot.get().resolution();
    gauge("epoch", "The newest epoch known here", () -> snapshot.get().epoch());
    gauge("mentions", "Mentions in that epoch", () -> resolution.get().mentions());
    gauge("entities", "Entities in that epoch", () -> resolution.get().entities());
    gauge("conflicts", "Conflicts in that epoch", () -> resolution.get().conflicts());
    gauge("decisions", "Decisions that stand in that epoch", () -> resolution.get().decisions());
    gauge(
        "contradicted_decisions",
        "Those of them that are contradicted",
        () -> resolution.get().contradicted());
    gauge(
        "quarantined_mentions",
        "Mentions in that epoch that are left alone, since epochs failed on them",
        () -> resolution.get().quarantine().mentions());
    Supplier<EpochHealth> health = () -> EpochHealth.of(attempts, snapshot.get(), stalled);
    gauge(
        "epoch_stalled",
        "1 if work waits, and nothing has moved for half a minute",
        () -> stalled ? 1 : 0);
    gauge(
        "epoch_retry_running",
        "1 if an attempt at the next epoch has failed, and another is under way",
        () -> health.get().running() ? 1 : 0);
    gauge(
        "settled",
        "1 if that epoch is settled, and the next is not failing",
        () -> resolution.get().hasNoWorkLeft() && !health.get().failing() ? 1 : 0);
    GaugeWithCallback.builder()
        .name("coref_epoch_failures")
        .help("Failed attempts at the next epoch, with the cause of the last")
        .labelNames("cause")
        .callback(
            gauge -> {
              EpochHealth now = health.get();
              gauge.call(now.failures(), now.failing() ? now.cause() : "");
            })
        .register(registry);
    GaugeWithCallback.builder()
        .name("coref_lost_ledgers")
        .help("Ledgers that are needed, and of which no copy can be read")
        .labelNames("kind")
        .callback(
            gauge -> {
              for (DataLoss.Kind kind : DataLoss.Kind.values()) {
                gauge.call((double) dataLoss.ifCurrentAt(snapshot.get()).count(kind), kind.label());
              }
            })
        .register(registry);
    gauge(
        "idle_search_passes",
        "Passes of the idle search over the corpus, with the fraction of one under way",
        () -> idle.passesDone());
    gauge("idle_search_gain", "What it has added to the score", () -> idle.gain());
    gauge("epoch_seconds", "How long it took", () -> snapshot.get().report().millis() / 1e3);
    gauge(
        "published_timestamp_seconds",
        "When it was published, by the distributor's clock",
        () -> snapshot.get().publishedAt() / 1e3);
    gauge("waiting_mentions", "Acknowledged here, and in no snapshot yet", waiting::getAsLong);
    Runtime jvm = Runtime.getRuntime();
    gauge("heap_bytes", "This process's heap in use", () -> jvm.totalMemory() - jvm.freeMemory());
    counter(
        "process_cpu_seconds_total", "CPU time of this process", () -> cpuTime().toMillis() / 1e3);
    counter("coref_peer_calls_total", "Its calls to other nodes", RpcCounts::calls);
    counter(
        "coref_peer_writes_total", "Its writes of calls and replies to them", RpcCounts::writes);
  }

  private void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(counter -> counter.call(value.getAsDouble()))
        .register(registry);
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  public void gauge(String name, String help, DoubleSupplier value) {
    optionalGauge(name, help, () -> OptionalDouble.of(value.getAsDouble()));
  }

  /** A value that is unknown is left out, since a zero would pass for a fact. */
  void optionalGauge(String name, String help, Supplier<OptionalDouble> value) {
    GaugeWithCallback.builder()
        .name("coref_" + name)
        .help(help)
        .callback(gauge -> value.get().ifPresent(gauge::call))
        .register(registry);
  }

  public void recordSnapshot(EpochAttempts latest, DataLoss found, IdleSearchProgress progress) {
    idle = progress;
    dataLoss = found;
    attempts = latest;
  }

  public void recordStalled(boolean now) {
    stalled = now;
  }

  public void answered(String route, int status, long nanos) {
    requests.labelValues(route, Integer.toString(status)).observe(nanos / 1e9);
  }

  void waitedForEpoch(long nanos) {
    epochWaits.observe(nanos / 1e9);
  }

  public void cacheHit() {
    cacheHit.inc();
  }

  public void acknowledged(long mentions) {
    acknowledged.inc(mentions);
  }

  public ApiResponse scrape() {
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      writer.write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ApiResponse.of(writer.getContentType(), text.toByteArray());
  }
}
