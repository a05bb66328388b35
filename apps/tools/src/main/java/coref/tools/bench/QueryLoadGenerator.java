package coref.tools.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.rpc.EventLoop;
import io.vertx.core.AsyncResult;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.net.URI;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;

/**
 * An open-loop load: questions are due at a fixed rate, go to the gateways in turn, and are never
 * repeated. Each is timed from when it was due, so a stall is charged to every question that it
 * held up. Answers are checked on another thread, off the clock.
 */
final class QueryLoadGenerator implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final int CONNECTIONS = 256;
  private static final long HEALTH_CHECK_MILLIS = 2_000;

  private record QueryReply(int status, String epoch, byte[] body) {}

  private final ServiceUnderTest service;
  private final QueryMix queryMix;
  private final AnswerChecker checker;
  private final int rate;
  private final EventLoop loop = new EventLoop();
  private final ExecutorService checkerThread = Executors.newSingleThreadExecutor();
  private final HttpClient http;

  // Only the loop touches these.
  private final Set<URI> down = new HashSet<>();
  private long next;
  private long newestEpoch;
  private MeasurementWindow window;
  private LongFunction<BenchQuery> questions;

  /** The questions between a start and a stop. */
  private static final class MeasurementWindow {
    final long start = System.nanoTime();
    final Map<BenchQuery.Kind, DoubleList> millis = new EnumMap<>(BenchQuery.Kind.class);
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    long timer = -1;
    long asked;
    long answered;
    boolean stopped;

    void endIfAnswered() {
      if (stopped && answered == asked) {
        ended.complete(null);
      }
    }
  }

  QueryLoadGenerator(ServiceUnderTest service, QueryMix queryMix, AnswerChecker checker, int rate) {
    this.service = service;
    this.queryMix = queryMix;
    this.checker = checker;
    this.rate = rate;
    this.http =
        loop.vertx()
            .createHttpClient(
                new HttpClientOptions(), new PoolOptions().setHttp1MaxSize(CONNECTIONS));
  }

  void skip(long queries) {
    loop.execute(() -> next += queries);
  }

  void start() {
    start(queryMix::get);
  }

  void start(LongFunction<BenchQuery> questions) {
    loop.execute(
        () -> {
          window = new MeasurementWindow();
          this.questions = questions;
          sendDueQueries();
        });
  }

  /** Waits for the answers under way, and returns the latencies since the start, by kind. */
  Map<String, Percentiles> stop() {
    MeasurementWindow done = CompletableFuture.supplyAsync(this::stopSending, loop).join();
    done.ended.join();
    CompletableFuture.runAsync(() -> {}, checkerThread).join();
    DoubleList all = new DoubleArrayList();
    done.millis.values().forEach(all::addAll);
    Map<String, Percentiles> latencies = new LinkedHashMap<>();
    if (!all.isEmpty()) {
      latencies.put("all", Percentiles.of(all));
    }
    done.millis.forEach((kind, millis) -> latencies.put(kind.label(), Percentiles.of(millis)));
    return latencies;
  }

  private MeasurementWindow stopSending() {
    sendDueQueries();
    loop.vertx().cancelTimer(window.timer);
    window.stopped = true;
    window.endIfAnswered();
    return window;
  }

  private void sendDueQueries() {
    long now = System.nanoTime();
    while (rate > 0) {
      long due = window.start + (long) (window.asked * 1e9 / rate);
      if (due - now > 0) {
        loop.vertx().cancelTimer(window.timer);
        long millis = Math.max(1, Duration.ofNanos(due - System.nanoTime()).toMillis());
        window.timer = loop.vertx().setTimer(millis, timer -> sendDueQueries());
        return;
      }
      window.asked++;
      send(next++, due);
    }
  }

  private void send(long number, long due) {
    BenchQuery query = questions.apply(number);
    URI gateway = gatewayFor(number);
    long floor = newestEpoch;
    http.request(request(gateway, query.path()))
        .onFailure(
            notConnected -> {
              if (down.add(gateway)) {
                checkHealthLater(gateway);
              }
            })
        .compose(HttpClientRequest::send)
        .compose(
            response ->
                response
                    .body()
                    .map(
                        body ->
                            new QueryReply(
                                response.statusCode(),
                                response.getHeader("Coref-Epoch"),
                                body.getBytes())))
        .onComplete(result -> record(query, due, floor, result));
  }

  private RequestOptions request(URI gateway, String path) {
    return new RequestOptions()
        .setAbsoluteURI(gateway.resolve("/").toString())
        .setURI(path)
        .setConnectTimeout(TIMEOUT_MILLIS)
        .setIdleTimeout(TIMEOUT_MILLIS)
        .putHeader("Authorization", "Bearer " + service.token());
  }

  private void checkHealthLater(URI gateway) {
    loop.vertx().setTimer(HEALTH_CHECK_MILLIS, timer -> checkHealth(gateway));
  }

  private void checkHealth(URI gateway) {
    http.request(request(gateway, "/readyz"))
        .compose(HttpClientRequest::send)
        .onComplete(
            result -> {
              if (result.succeeded() && result.result().statusCode() == 200) {
                down.remove(gateway);
              } else {
                checkHealthLater(gateway);
              }
            });
  }

  /**
   * Like a load balancer, it passes over a gateway that it could not connect to, until that is
   * ready again. The questions that were sent there meanwhile count as errors.
   */
  private URI gatewayFor(long number) {
    List<URI> urls = service.urls();
    if (!down.isEmpty() && down.size() < Set.copyOf(urls).size()) {
      urls = urls.stream().filter(url -> !down.contains(url)).toList();
    }
    // The mix repeats every hundred questions, which should not tie a kind to one gateway.
    return urls.get((int) ((number + number / 100) % urls.size()));
  }

  private void record(BenchQuery query, long due, long floor, AsyncResult<QueryReply> result) {
    QueryReply reply = result.result();
    boolean served = result.succeeded() && reply.status != 429 && reply.status != 503;
    double millis = (double) (System.nanoTime() - due) / MILLISECONDS.toNanos(1);
    window
        .millis
        .computeIfAbsent(query.kind(), kind -> new DoubleArrayList())
        .add(served && reply.status == 200 ? millis : Percentiles.ERROR);
    if (served) {
      long epoch =
          reply.epoch != null && reply.epoch.matches("\\d{1,18}")
              ? Long.parseLong(reply.epoch)
              : -1;
      newestEpoch = Math.max(newestEpoch, epoch);
      checkerThread.execute(
          () ->
              checker
                  .check(
                      query,
                      new AnswerChecker.ReceivedAnswer(reply.status, epoch, floor, reply.body))
                  .ifPresent(queryMix::found));
    }
    window.answered++;
    window.endIfAnswered();
  }

  @Override
  public void close() {
    loop.close();
    checkerThread.shutdownNow();
  }
}
