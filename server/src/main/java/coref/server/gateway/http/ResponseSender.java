package coref.server.gateway.http;

import coref.model.mentions.BadInputException;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one reply, whole or in parts, from the event loop. */
public final class ResponseSender {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseSender.class);

  /** About what a write that waits costs beside its body. */
  private static final int HEAD_BYTES = 1024;

  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final ConnectionLimiter connections;
  private final Context loop = Vertx.currentContext();
  private final Promise<Integer> finished = Promise.promise();

  public ResponseSender(HttpServerRequest request, ConnectionLimiter connections) {
    this.connections = connections;
    this.request = request;
    this.response = request.response();
  }

  /** Succeeds with the status once there is nothing more to send, or no one to send it to. */
  public Future<Integer> finished() {
    return finished.future();
  }

  public Future<Integer> send(CompletableFuture<ApiResponse> reply) {
    Future.fromCompletionStage(reply.exceptionally(e -> explain(e).toReply()), loop)
        .onSuccess(this::begin);
    return finished();
  }

  private void begin(ApiResponse reply) {
    response.setStatusCode(reply.status()).putHeader("Content-Type", reply.contentType());
    // A cache that answered in a gateway's place could go back in time.
    response.putHeader("Cache-Control", "no-store");
    reply.headers().forEach(response::putHeader);
    if (!request.isEnded() && (request.headers().contains("Expect") || reply.status() == 408)) {
      // The client will not send the body that the connection still waits for.
      response.putHeader("Connection", "close");
    }
    if (reply.rest() == null || request.method().equals(HttpMethod.HEAD)) {
      end(reply);
    } else {
      response.setChunked(true);
      write(reply);
    }
  }

  /** One part is held at a time, so a slow reader costs little. */
  private void write(ApiResponse part) {
    if (part.rest() == null) {
      end(part);
      return;
    }
    counted(part, response.write(Buffer.buffer(part.body())))
        .compose(sent -> Future.fromCompletionStage(part.rest().get(), loop))
        .onComplete(this::write, this::abort);
  }

  private void end(ApiResponse last) {
    if (!response.closed()) {
      Future<Void> sent = counted(last, response.end(Buffer.buffer(last.body())));
      if (last.status() == 408) {
        sent.onComplete(done -> request.connection().close());
      }
    }
    finished.complete(response.getStatusCode());
  }

  private Future<Void> counted(ApiResponse part, Future<Void> left) {
    return connections.written(request.connection(), HEAD_BYTES + part.body().length, left);
  }

  /** Without its last chunk, no client can take the stream for a whole one. */
  private void abort(Throwable cause) {
    LOG.info("Broke off {}: {}", request.path(), cause.toString());
    request.connection().close();
    finished.complete(503);
  }

  /** What the client is told of a failure. */
  static ProblemException explain(Throwable failure) {
    if (failure instanceof CompletionException || failure instanceof UncheckedIOException) {
      return explain(failure.getCause());
    }
    if (failure instanceof ProblemException problem) {
      return problem;
    }
    if (failure instanceof BadInputException) {
      return new ProblemException(400, failure.getMessage());
    }
    if (failure instanceof IOException) {
      return ProblemException.unavailable(
          failure.getMessage() + "; try again, here or at another node.");
    }
    if (failure instanceof TimeoutException || failure instanceof RejectedExecutionException) {
      return ProblemException.unavailable(
          "There was no answer in time; try again, or ask another node.");
    }
    LOG.error("A request failed", failure);
    return new ProblemException(500, "This is a bug in coref; the server's log has the details.");
  }
}
