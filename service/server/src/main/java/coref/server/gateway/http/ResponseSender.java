package coref.server.gateway.http;

import coref.common.BadInputException;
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

  /** A reply is written so much at a time, which shows whether its client is reading. */
  private static final int SLICE_BYTES = 64 << 10;

  /** A shorter reply is never refused. A connection has only one at a time. */
  private static final int MIN_REFUSED_BYTES = 8 << 10;

  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final ConnectionLimiter connections;
  private final Context loop = Vertx.currentContext();
  private final Promise<Integer> finished = Promise.promise();

  private final GatewayMemory budget;
  private GatewayMemory.Share memory;

  /** Whether the request changes nothing, so that a refusal may take the place of its reply. */
  private boolean repeatable;

  public ResponseSender(
      HttpServerRequest request, ConnectionLimiter connections, GatewayMemory budget) {
    this.budget = budget;
    this.memory = budget.open(null);
    this.connections = connections;
    this.request = request;
    this.response = request.response();
  }

  /** Opens the request's share of the memory, which lasts until its reply is sent. */
  public GatewayMemory.Share chargeTo(Caller caller, Route route) {
    repeatable = route.method().equals("GET") || route.right() == Right.READ;
    memory = budget.open(caller);
    return memory;
  }

  /** Succeeds with the status once there is nothing more to send, or no one to send it to. */
  public Future<Integer> finished() {
    return finished.future();
  }

  public Future<Integer> send(CompletableFuture<ApiResponse> reply) {
    Future.fromCompletionStage(reply.exceptionally(e -> explain(e).toReply()), loop)
        .map(this::admit)
        .onSuccess(this::begin);
    return finished();
  }

  private ApiResponse admit(ApiResponse reply) {
    int bytes = reply.body().length;
    try {
      memory.holdOnly(bytes, repeatable && bytes >= MIN_REFUSED_BYTES);
      return reply;
    } catch (ProblemException refusal) {
      return refusal.toReply();
    }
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
    if (request.method().equals(HttpMethod.HEAD)) {
      end(reply, 0);
      return;
    }
    if (reply.rest() != null) {
      response.setChunked(true);
    } else if (reply.body().length > SLICE_BYTES) {
      response.putHeader("Content-Length", Integer.toString(reply.body().length));
    }
    write(reply, 0);
  }

  /** One part is held at a time, so a slow reader costs little. */
  private void write(ApiResponse part, int from) {
    int to = Math.min(part.body().length, from + SLICE_BYTES);
    if (to == part.body().length && part.rest() == null) {
      end(part, from);
      return;
    }
    Future<Void> sent = watched(part, response.write(slice(part, from, to)));
    if (to < part.body().length) {
      sent.onComplete(done -> write(part, to), this::abort);
    } else {
      sent.compose(done -> Future.fromCompletionStage(part.rest().get(), loop))
          .onComplete(this::writeNext, this::abort);
    }
  }

  private void writeNext(ApiResponse part) {
    memory.holdOnly(part.body().length, /* refusable= */ false);
    write(part, 0);
  }

  private void end(ApiResponse last, int from) {
    if (response.closed()) {
      finish(response.getStatusCode());
      return;
    }
    watched(last, response.end(slice(last, from, last.body().length)))
        .onComplete(
            sent -> {
              if (last.status() == 408) {
                request.connection().close();
              }
              finish(response.getStatusCode());
            });
  }

  private static Buffer slice(ApiResponse part, int from, int to) {
    return Buffer.buffer(to - from).appendBytes(part.body(), from, to - from);
  }

  private Future<Void> watched(ApiResponse part, Future<Void> write) {
    return connections.watch(request.connection(), part.body().length, write);
  }

  private void finish(int status) {
    memory.close();
    finished.complete(status);
  }

  /** Without its last chunk, no client can take the stream for a whole one. */
  private void abort(Throwable cause) {
    LOG.info("Broke off {}: {}", request.path(), cause.toString());
    request.connection().close();
    finish(response.isChunked() ? 503 : response.getStatusCode());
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
