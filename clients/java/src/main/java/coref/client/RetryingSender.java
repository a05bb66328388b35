package coref.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.BadInputException;
import coref.store.ExponentialBackoff;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sends a request to any of several gateways. Every request of the API is idempotent, so each is
 * retried: after a 429 for as long as it takes, and after a 503 or no answer until the client's
 * timeout has passed and every gateway has had a try. Thread-safe.
 */
final class RetryingSender {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  /**
   * The kernel takes megabytes at once, so a body this large may be on its way while all is silent.
   */
  private static final int LARGE_BODY_BYTES = 16 << 10;

  private static final ExponentialBackoff SLOW_READ_TIMEOUT =
      new ExponentialBackoff(READ_TIMEOUT, 4);
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(Duration.ofMillis(50), 4);

  /** A feed that is ahead of the epochs sends its bodies again and again, so it slows down. */
  private static final int REFUSALS_PER_BACKOFF_STEP = 3;

  private static final int MAX_BACKOFF_STEPS = 4;

  /**
   * A lone URL that has never answered is more likely wrong than down. Several are not all wrong.
   */
  private static final Duration FIRST_CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final HttpClient http;
  private final GatewayBalancer gateways;
  private final String token;
  private final Duration retryTimeout;
  private final RefusalNotice refusalNotice;
  private final Semaphore slowUploads = new Semaphore(1, true);
  private volatile boolean areUrlsTrusted;

  RetryingSender(List<URI> urls, String token, Duration timeout, Consumer<String> user) {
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

  private RetryingSender(
      HttpClient http, List<URI> urls, String token, Duration timeout, Consumer<String> user) {
    this.refusalNotice = new RefusalNotice(user, System::nanoTime);
    this.http = http;
    this.gateways =
        new GatewayBalancer(urls.stream().map(RetryingSender::checked).toList(), System::nanoTime);
    this.token = token;
    this.retryTimeout = timeout;
    this.areUrlsTrusted = urls.size() > 1;
  }

  private static URI checked(URI url) {
    if (url.getHost() == null || !List.of("http", "https").contains("" + url.getScheme())) {
      throw new BadInputException(
          "The URL is \"" + url + "\"; expected one such as http://127.0.0.1:7700");
    }
    return URI.create(url.toString().replaceAll("/+$", ""));
  }

  RetryingSender pinnedTo(URI url) {
    return new RetryingSender(http, List.of(url), token, Duration.ZERO, notice -> {});
  }

  void setNearest(URI url) {
    gateways.setNearest(checked(url));
  }

  void trustUrls() {
    areUrlsTrusted = true;
  }

  /** Returns a success. */
  HttpResponse<byte[]> send(String path, HttpRequest.Builder request, ResponseReceiver receiver)
      throws IOException, InterruptedException {
    request.header("Authorization", "Bearer " + token);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    request.setHeader(
        ApiConstants.IDEMPOTENCY_KEY_HEADER,
        new UUID(random.nextLong(), random.nextLong()).toString());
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
        gateways.answered(gateway);
        if (response.statusCode() != 429) {
          return response;
        }
        refusalNotice.refused(
            firstSentAt,
            ErrorResponseException.message(gateway, 429, ClientJson.parse(response.body())));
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
          slowTries++;
        }
        pause = BACKOFF.after(failures - 1).toMillis();
      } finally {
        gateways.done(gateway);
      }
      Thread.sleep(pause + random.nextLong(pause / 4 + 1));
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
      return attempt(gateway, path, request, receiver, SLOW_READ_TIMEOUT.after(slowTries));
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
        || (!areUrlsTrusted && waited.compareTo(FIRST_CONNECT_TIMEOUT) >= 0);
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
        http.sendAsync(request.uri(URI.create(gateway + path)).build(), receiver.handler());
    HttpResponse<byte[]> response;
    try {
      response = await(exchange, receiver.progress(), silence);
    } catch (TimeoutException e) {
      throw new IOException(gateway + " was silent for " + silence.toSeconds() + " s.", e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ConnectException
          ? new IOException(gateway + " cannot be reached; check the URL, and that it runs.", e)
          : new IOException("The request to " + gateway + " failed: " + e.getCause(), e);
    } finally {
      exchange.cancel(true);
    }
    trustUrls();
    if (response.statusCode() / 100 != 2 && response.statusCode() != 429) {
      throw new ErrorResponseException(
          gateway, response.statusCode(), ClientJson.parse(response.body()));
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
}
