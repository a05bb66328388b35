package coref.feeds.s3;

import coref.common.Periodic;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.apache.hc.core5.http.NoHttpResponseException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.utils.ThreadFactoryBuilder;

/**
 * Ends the two waits for which the SDK's client has no timeout: an upload that the store has
 * stopped reading, and the rest of a large download, which it would read in order to close it.
 */
final class AbortingHttpClient implements SdkHttpClient {
  /** Reading so much is cheaper than a new connection. */
  private static final int MAX_DRAINED_BYTES = 1 << 16;

  private final SdkHttpClient client;
  private final Duration timeout;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, new ThreadFactoryBuilder().threadNamePrefix("s3-timeout").daemonThreads(true).build());

  /**
   * @param timeout how long a request may make no progress
   */
  AbortingHttpClient(SdkHttpClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
    timer.setRemoveOnCancelPolicy(true);
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new WatchedRequest(request);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }

  private final class WatchedRequest implements ExecutableHttpRequest {
    private final HttpExecuteRequest prepared;
    private volatile ExecutableHttpRequest request;
    private volatile long lastProgress = System.nanoTime();
    private volatile boolean stalled;

    WatchedRequest(HttpExecuteRequest plain) {
      HttpExecuteRequest.Builder watched =
          HttpExecuteRequest.builder().request(plain.httpRequest());
      plain
          .contentStreamProvider()
          .ifPresent(body -> watched.contentStreamProvider(() -> watch(body.newStream())));
      prepared = watched.build();
      request = client.prepareRequest(prepared);
    }

    private InputStream watch(InputStream upload) {
      return new FilterInputStream(upload) {
        @Override
        public int read(byte[] bytes, int from, int length) throws IOException {
          lastProgress = System.nanoTime();
          return in.read(bytes, from, length);
        }
      };
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      ScheduledFuture<?> check =
          Periodic.schedule(
              timer, Duration.ofSeconds(1), Duration.ofSeconds(1), this::abortIfStalled);
      try {
        HttpExecuteResponse answer = callOnLiveConnection();
        return HttpExecuteResponse.builder()
            .response(answer.httpResponse())
            .responseBody(answer.responseBody().map(this::abortedOnClose).orElse(null))
            .build();
      } catch (IOException e) {
        throw stalled
            ? new IOException("the store took no data for " + timeout.toSeconds() + " s", e)
            : e;
      } finally {
        check.cancel(false);
      }
    }

    /** A pooled connection that the store has closed must not use up one of the SDK's few tries. */
    private HttpExecuteResponse callOnLiveConnection() throws IOException {
      try {
        return request.call();
      } catch (NoHttpResponseException | SocketException e) {
        if (stalled) {
          throw e;
        }
        request = client.prepareRequest(prepared);
        return request.call();
      }
    }

    private void abortIfStalled() {
      if (System.nanoTime() - lastProgress > timeout.toNanos()) {
        stalled = true;
        abort();
      }
    }

    private AbortableInputStream abortedOnClose(AbortableInputStream download) {
      InputStream closing =
          new FilterInputStream(download) {
            @Override
            public void close() {
              try {
                if (in.readNBytes(MAX_DRAINED_BYTES).length < MAX_DRAINED_BYTES) {
                  in.close();
                  return;
                }
              } catch (IOException broken) {
                // The reader did not want the rest.
              }
              download.abort();
            }
          };
      return AbortableInputStream.create(closing, download);
    }

    @Override
    public void abort() {
      request.abort();
    }
  }
}
