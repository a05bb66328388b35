package coref.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.MissingNode;
import coref.model.mentions.BadInputException;
import coref.model.mentions.MentionJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Calls the API at any of several gateways. Every request of the API is idempotent, so each is
 * retried: after a 429 for as long as it takes, and after a 503 or no answer until the client's
 * timeout has passed and every gateway has had a try. Thread-safe.
 */
public final class CorefClient {
  private static final ObjectMapper JSON = new ObjectMapper(MentionJson.factoryForAnswers());

  /** A double would change the numbers in a mention's unknown fields. */
  private static final ObjectReader EXACT =
      JSON.reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  /**
   * The kernel takes megabytes at once, so a body this large may be on its way while all is silent.
   */
  private static final int LARGE_BODY_BYTES = 16 << 10;

  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** A feed that is ahead of the epochs sends its bodies again and again, so it slows down. */
  private static final int REFUSALS_PER_BACKOFF_STEP = 3;

  private static final int MAX_BACKOFF_STEPS = 4;

  /** A URL that has never answered is more likely wrong than down. */
  private static final Duration FIRST_CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** Who acknowledged a request: the URL, and which run of the gateway behind it. */
  public record AcknowledgingGateway(URI url, String gateway) {}

  /**
   * @param erased how many of the sample's ids are erased
   */
  public record Load(long number, long erased) {}

  /** What a stream's pace and a body's destination are, for one kind of request. */
  private record ResponseReceiver(BodyHandler<byte[]> handler, LongSupplier progress) {
    static ResponseReceiver inMemory() {
      AtomicLong received = new AtomicLong();
      return new ResponseReceiver(
          head -> {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            Consumer<byte[]> keep =
                part -> {
                  body.writeBytes(part);
                  received.addAndGet(part.length);
                };
            return BodySubscribers.mapping(
                BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(keep)),
                done -> body.toByteArray());
          },
          received::get);
    }
  }

  private final HttpClient http;
  private final GatewayBalancer gateways;
  private final String token;
  private final Duration retryTimeout;
  private final RefusalNotice refusalNotice;
  private final Semaphore slowUploads = new Semaphore(1, true);
  private volatile boolean reached;

  public CorefClient(List<URI> urls, String token, Duration timeout) {
    this(urls, token, timeout, notice -> {});
  }

  /** A client that tells {@code user} why it waits, when a request gets 429 for minutes. */
  public CorefClient(List<URI> urls, String token, Duration timeout, Consumer<String> user) {
    this(
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .build(),
        urls,
        token,
        timeout,
        user);
  }

  private CorefClient(
      HttpClient http, List<URI> urls, String token, Duration timeout, Consumer<String> user) {
    this.refusalNotice = new RefusalNotice(user, System::nanoTime);
    this.http = http;
    this.gateways = new GatewayBalancer(urls.stream().map(CorefClient::checked).toList());
    this.token = token;
    this.retryTimeout = timeout;
  }

  private static URI checked(URI url) {
    if (url.getHost() == null || !List.of("http", "https").contains("" + url.getScheme())) {
      throw new BadInputException(
          "The URL is \"" + url + "\"; expected one such as http://127.0.0.1:7700");
    }
    return URI.create(url.toString().replaceAll("/+$", ""));
  }

  /** A client that asks this gateway alone, and does not wait for it. */
  CorefClient pinnedTo(URI url) {
    return new CorefClient(http, List.of(url), token, Duration.ZERO, notice -> {});
  }

  /** Text as one segment of a path, or as the value of a parameter. */
  public static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  /** The answer to a path with its query, such as {@code /v1/snapshots/latest}. */
  public JsonNode get(String path) throws IOException, InterruptedException {
    return call(path, HttpRequest.newBuilder());
  }

  /** The same, if it has this field. A proxy's maintenance page would pass for an empty answer. */
  public JsonNode get(String path, String field) throws IOException, InterruptedException {
    JsonNode answer = get(path);
    if (!answer.has(field)) {
      throw new IOException("The answer was none of coref's; check the URL.");
    }
    return answer;
  }

  /** The same, or empty for a 404. */
  public Optional<JsonNode> find(String path, String field)
      throws IOException, InterruptedException {
    try {
      return Optional.of(get(path, field));
    } catch (ErrorResponseException e) {
      if (e.is(404)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  public JsonNode latest() throws IOException, InterruptedException {
    return get("/v1/snapshots/latest", "epoch");
  }

  /** Waits until what any gateway has acknowledged so far can be read. */
  public void awaitBacklog(EpochFailureMonitor failures) throws IOException, InterruptedException {
    long certain = latest().path("epoch").asLong() + 2;
    while (hasBacklog() && latest().path("epoch").asLong() < certain) {
      failures.check();
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private boolean hasBacklog() throws IOException, InterruptedException {
    return get("/v1/backlog?all=true", "waiting").path("waiting").asLong() > 0;
  }

  /** Fails with a 409 if the sample's ids mostly name other people already. */
  public Load beginLoad(TableSample sample) throws IOException, InterruptedException {
    JsonNode answer = post("/v1/loads", sample.body());
    return new Load(confirm(answer, "load").asLong(), answer.path("erased").asLong());
  }

  /** Returns once these lines of NDJSON are acknowledged. */
  public AcknowledgingGateway ingest(byte[] lines) throws IOException, InterruptedException {
    return ingest(lines, 0);
  }

  /** The same for the rows of a load, or of none (0). */
  public AcknowledgingGateway ingest(byte[] lines, long load)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-ndjson")
            .POST(BodyPublishers.ofByteArray(lines));
    String path = load == 0 ? "/v1/mentions" : "/v1/mentions?load=" + load;
    HttpResponse<byte[]> response = send(path, request, ResponseReceiver.inMemory());
    String url = response.uri().toString();
    URI gateway = URI.create(url.substring(0, url.length() - path.length()));
    if (!parse(response.body()).has("acknowledged")) {
      throw new ErrorResponseException(gateway, response.statusCode(), MissingNode.getInstance());
    }
    return new AcknowledgingGateway(
        gateway, response.headers().firstValue("Coref-Gateway").orElse(""));
  }

  /** Returns once the mention's erasure is acknowledged. */
  public void erase(String id) throws IOException, InterruptedException {
    erase(id, null);
  }

  /** The same, with a case number for the audit trail, or null. */
  public void erase(String id, String reference) throws IOException, InterruptedException {
    String query = reference == null ? "" : "?reference=" + encode(reference);
    confirm(delete("/v1/mentions/" + encode(id) + query), "status", "pending", "erased");
  }

  /** Whether the newest snapshot has the id as erased. */
  public boolean isErased(String id) throws IOException, InterruptedException {
    try {
      find("/v1/mentions/" + encode(id), "mention");
      return false;
    } catch (ErrorResponseException e) {
      if (e.is(410)) {
        return true;
      }
      throw e;
    }
  }

  public void requestRefit() throws IOException, InterruptedException {
    request("/v1/refit");
  }

  /** Asks for work that the service does later, such as a purge. */
  public void request(String path) throws IOException, InterruptedException {
    confirm(post(path, ""), "status", "requested");
  }

  public void revokeToken(String id) throws IOException, InterruptedException {
    confirm(delete("/v1/tokens/" + encode(id)), "status", "revoked");
  }

  /**
   * Returns the field by which the service confirms a change. A proxy's maintenance page can be
   * JSON too.
   *
   * @param values what it may be, if not anything
   */
  public static JsonNode confirm(JsonNode answer, String field, String... values)
      throws IOException {
    if (!answer.has(field)
        || (values.length > 0 && !List.of(values).contains(answer.get(field).asText()))) {
      throw new IOException("The change was not confirmed as coref does it; check the URL.");
    }
    return answer.get(field);
  }

  /** Sends a request that may safely be repeated. */
  public JsonNode post(String path, String body) throws IOException, InterruptedException {
    return post(path, body.getBytes(UTF_8));
  }

  JsonNode post(String path, byte[] body) throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder().POST(BodyPublishers.ofByteArray(body));
    return call(path, request);
  }

  /** Sends lines of NDJSON to be answered from a snapshot, and returns the answer's lines. */
  List<JsonNode> postLines(String path, byte[] lines) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-ndjson")
            .POST(BodyPublishers.ofByteArray(lines));
    HttpResponse<byte[]> response = send(path, request, ResponseReceiver.inMemory());
    if (response.headers().firstValue(ApiConstants.EPOCH_HEADER).isEmpty()) {
      throw notOurs(response);
    }
    return EXACT.forType(JsonNode.class).<JsonNode>readValues(response.body()).readAll();
  }

  public JsonNode put(String path, Map<String, ?> body) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder().PUT(BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)));
    return call(path, request);
  }

  /** A change of users or settings that undoes no later one, however late a try of it arrives. */
  public JsonNode putInOrder(String path, Map<String, ?> body)
      throws IOException, InterruptedException {
    long ticket = confirm(post("/v1/tickets/users", ""), "ticket").asLong();
    JsonNode answer = put(path + "?ticket=" + ticket, body);
    for (String field : body.keySet()) {
      confirm(answer, field);
    }
    return answer;
  }

  public JsonNode delete(String path) throws IOException, InterruptedException {
    return call(path, HttpRequest.newBuilder().DELETE());
  }

  /** A success that is not JSON, such as a proxy's maintenance page, confirms nothing. */
  private JsonNode call(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = send(path, request, ResponseReceiver.inMemory());
    JsonNode answer = parse(response.body());
    if (!answer.isObject()) {
      throw notOurs(response);
    }
    return answer;
  }

  private static ErrorResponseException notOurs(HttpResponse<?> response) {
    return new ErrorResponseException(
        response.uri().resolve("/"), response.statusCode(), MissingNode.getInstance());
  }

  /** Saves an answer in a file. A stream that breaks is fetched again from its start. */
  public void download(String path, Path file) throws IOException, InterruptedException {
    BodyHandler<byte[]> toFile =
        head ->
            head.statusCode() == 200
                ? BodySubscribers.mapping(
                    BodySubscribers.ofFile(file, CREATE, WRITE, TRUNCATE_EXISTING),
                    f -> new byte[0])
                : BodySubscribers.ofByteArray();
    download(path, new ResponseReceiver(toFile, file.toFile()::length));
  }

  /** The length of an answer, of which nothing is kept. */
  public long sizeOf(String path) throws IOException, InterruptedException {
    AtomicLong received = new AtomicLong();
    BodyHandler<byte[]> counting =
        head -> {
          received.set(0);
          return head.statusCode() == 200
              ? BodySubscribers.mapping(
                  BodySubscribers.ofByteArrayConsumer(
                      part -> part.ifPresent(bytes -> received.addAndGet(bytes.length))),
                  done -> new byte[0])
              : BodySubscribers.ofByteArray();
        };
    download(path, new ResponseReceiver(counting, received::get));
    return received.get();
  }

  private void download(String path, ResponseReceiver receiver)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = send(path, HttpRequest.newBuilder(), receiver);
    boolean ours =
        path.startsWith("/v1/snapshots/") || path.startsWith("/v1/changes/")
            ? response.headers().firstValue(ApiConstants.EPOCH_HEADER).isPresent()
            : !response.headers().firstValue("Content-Type").orElse("").startsWith("text/html");
    if (!ours) {
      throw notOurs(response);
    }
  }

  private HttpResponse<byte[]> send(
      String path, HttpRequest.Builder request, ResponseReceiver receiver)
      throws IOException, InterruptedException {
    request.header("Authorization", "Bearer " + token);
    long firstSentAt = System.nanoTime();
    long failingSince = 0;
    int refusals = 0;
    int slowTries = 0;
    Set<URI> untried = new HashSet<>(gateways.all());
    for (int failures = 0; ; ) {
      URI gateway = gateways.choose(failures == 0 ? Set.of() : untried);
      untried.remove(gateway);
      long pause;
      try {
        HttpResponse<byte[]> response =
            slowTries == 0
                ? attempt(gateway, path, request, receiver, READ_TIMEOUT)
                : attemptAlone(gateway, path, request, receiver, slowTries);
        if (response.statusCode() != 429) {
          return response;
        }
        refusalNotice.refused(
            firstSentAt, ErrorResponseException.message(gateway, 429, parse(response.body())));
        failures = 0;
        pause = 1000 * response.headers().firstValueAsLong("Retry-After").orElse(1);
        pause *= Math.min(1 + refusals++ / REFUSALS_PER_BACKOFF_STEP, MAX_BACKOFF_STEPS);
      } catch (IOException e) {
        failingSince = failures++ == 0 ? System.nanoTime() : failingSince;
        Duration waited = Duration.ofNanos(System.nanoTime() - failingSince);
        if (isFinal(e) || (untried.isEmpty() && hasWaitedEnough(waited))) {
          throw e;
        }
        gateways.failed(gateway);
        if (isTimeout(e) && bodyBytes(request.uri(gateway)) >= LARGE_BODY_BYTES) {
          slowTries = Math.min(slowTries + 1, MAX_TIMEOUT_DOUBLINGS);
        }
        pause = 25L << Math.min(failures, 5);
      } finally {
        gateways.done(gateway);
      }
      Thread.sleep(pause + ThreadLocalRandom.current().nextLong(pause / 4 + 1));
    }
  }

  private static boolean isTimeout(IOException failure) {
    return failure.getCause() instanceof TimeoutException
        || (failure instanceof ErrorResponseException refused && refused.status() == 408);
  }

  private static long bodyBytes(HttpRequest.Builder request) {
    return request.build().bodyPublisher().map(HttpRequest.BodyPublisher::contentLength).orElse(0L);
  }

  /**
   * An upload that has timed out may share a slow link, so such uploads take turns, and more time.
   */
  private HttpResponse<byte[]> attemptAlone(
      URI gateway,
      String path,
      HttpRequest.Builder request,
      ResponseReceiver receiver,
      int slowTries)
      throws IOException, InterruptedException {
    slowUploads.acquire();
    try {
      return attempt(gateway, path, request, receiver, READ_TIMEOUT.multipliedBy(1L << slowTries));
    } finally {
      slowUploads.release();
    }
  }

  private static boolean isFinal(IOException failure) {
    return failure instanceof ErrorResponseException refused
        && refused.status() < 500
        && refused.status() != 408;
  }

  private boolean hasWaitedEnough(Duration waited) {
    return waited.compareTo(retryTimeout) >= 0
        || (!reached && waited.compareTo(FIRST_CONNECT_TIMEOUT) >= 0);
  }

  /** Returns a success or a 429. */
  private HttpResponse<byte[]> attempt(
      URI gateway,
      String path,
      HttpRequest.Builder request,
      ResponseReceiver receiver,
      Duration silence)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<byte[]>> exchange =
        http.sendAsync(request.uri(URI.create(gateway + path)).build(), receiver.handler);
    HttpResponse<byte[]> response;
    try {
      response = await(exchange, receiver.progress, silence);
    } catch (TimeoutException e) {
      throw new IOException(gateway + " was silent for " + silence.toSeconds() + " s.", e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ConnectException
          ? new IOException(gateway + " cannot be reached; check the URL, and that it runs.", e)
          : new IOException("The request to " + gateway + " failed: " + e.getCause(), e);
    } finally {
      exchange.cancel(true);
    }
    reached = true;
    if (response.statusCode() / 100 != 2 && response.statusCode() != 429) {
      throw new ErrorResponseException(gateway, response.statusCode(), parse(response.body()));
    }
    return response;
  }

  private static <T> T await(CompletableFuture<T> exchange, LongSupplier progress, Duration silence)
      throws InterruptedException, ExecutionException, TimeoutException {
    while (true) {
      long before = progress.getAsLong();
      try {
        return exchange.get(silence.toMillis(), MILLISECONDS);
      } catch (TimeoutException e) {
        if (progress.getAsLong() == before) {
          throw e;
        }
      }
    }
  }

  private static JsonNode parse(byte[] body) {
    try {
      try {
        return EXACT.readTree(body);
      } catch (IOException | NumberFormatException beyondDecimals) {
        return JSON.readTree(body);
      }
    } catch (IOException notJson) {
      return MissingNode.getInstance();
    }
  }
}
