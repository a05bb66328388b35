package coref.server.gateway.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Enumeration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Receives request bodies in bounded memory. A body is charged for the bytes that have come, not
 * for those it announced, and when memory runs out a slow sender loses its place before a quick one
 * does. A refused body is still read and thrown away, since many clients would not see the reply
 * otherwise. Used on the event loop only.
 */
public final class RequestBodyReceiver {
  private static final Duration SLOW_UPLOAD_TIME = Duration.ofSeconds(2);
  private static final int PIECE_BYTES = 32 << 10;

  /** What one caller's small bodies may hold. They wait whole, and cannot be evicted then. */
  private static final int SMALL_BYTES_PER_ACCOUNT = 8 << 20;

  /** A small body is kept in its parsed form, which takes about so many times as much. */
  private static final int PARSED_SIZE_FACTOR = 4;

  /** What a body expands to is copied once more on its way to the log. */
  private static final int EXPANSION_FACTOR = 2;

  private final GatewayLimits limits;
  private final GatewayMemory budget;
  private final Set<Upload> arriving = new LinkedHashSet<>();
  private final Multiset<String> smallBytesByAccount = HashMultiset.create();
  private long held;

  public RequestBodyReceiver(GatewayLimits limits, GatewayMemory budget) {
    this.budget = budget;
    this.limits = limits;
  }

  /** Succeeds with the whole body, which the caller has to release. */
  public Future<Upload> receive(ApiRequest request) {
    return receiveIfAllowed(
        request, new Upload(limits.requestBytes(), null, budget.open(request.caller())));
  }

  /**
   * The whole of a body that is short enough to be read on the event loop. It is charged until the
   * request is answered.
   */
  public CompletableFuture<byte[]> receiveSmall(ApiRequest request, int most) {
    return receiveIfAllowed(request, new Upload(most, request.caller().account(), request.memory()))
        .onSuccess(upload -> request.finished().onComplete(sent -> upload.release()))
        .map(Upload::drain)
        .toCompletionStage()
        .toCompletableFuture();
  }

  /** The sender may have lost the right while holding the body back. */
  private Future<Upload> receiveIfAllowed(ApiRequest request, Upload empty) {
    Context loop = Vertx.currentContext();
    return receive(request.http(), empty)
        .compose(
            upload ->
                Future.fromCompletionStage(request.standing().stillAllowed(), loop)
                    .onFailure(refusal -> upload.release())
                    .map(upload));
  }

  private Future<Upload> receive(HttpServerRequest request, Upload upload) {
    String length = request.getHeader("Content-Length");
    if (length != null && Long.parseLong(length) > upload.maxBytes) {
      throw tooLarge(upload.maxBytes);
    }
    String encoding = request.getHeader("Content-Encoding");
    if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      throw new ProblemException(415, "The body is encoded; send it as it is. Nothing was stored.");
    }
    arriving.add(upload);
    if (request.isEnded()) { // An empty body comes with the head, before the caller is known.
      upload.complete();
      return upload.received.future();
    }
    request.handler(upload::add);
    request.endHandler(end -> upload.complete());
    request.exceptionHandler(
        failure ->
            upload.refuse(new ProblemException(400, "The body broke off. Nothing was stored.")));
    if ("100-continue".equalsIgnoreCase(request.getHeader("Expect"))) {
      request.response().writeContinue();
    }
    return upload.received.future();
  }

  public void refuseOverdue() {
    for (Upload upload : List.copyOf(arriving)) {
      if (upload.isOlderThan(limits.idleTimeout())) {
        upload.refuse(
            new ProblemException(408, "The body took too long; send less. Nothing was stored."));
      }
    }
  }

  private static ProblemException tooLarge(long most) {
    return new ProblemException(
        413,
        "The body is over %d bytes; send it in several requests. Nothing was stored."
            .formatted(most));
  }

  private void evictSlowUploads(Upload growing) {
    while (held > limits.bytesInFlight() && arriving.contains(growing)) {
      Upload oldest = arriving.iterator().next();
      (oldest.isOlderThan(SLOW_UPLOAD_TIME) ? oldest : growing).refuse(tooManyBytes());
    }
  }

  private static ProblemException tooManyBytes() {
    return ProblemException.overloaded(
        "Too many bytes are on their way in; send this again shortly. Nothing was stored.");
  }

  /** One body. */
  public final class Upload {
    private final long began = System.nanoTime();
    private final Promise<Upload> received = Promise.promise();
    private final Deque<byte[]> pieces = new ArrayDeque<>();
    private Buffer last = Buffer.buffer();
    private final long maxBytes;

    /** Null unless the body is a small one. */
    private final String account;

    private final GatewayMemory.Share memory;
    private long bytes;

    private Upload(long maxBytes, String account, GatewayMemory.Share memory) {
      this.memory = memory;
      this.account = account;
      this.maxBytes = maxBytes;
    }

    private void add(Buffer more) {
      if (!arriving.contains(this)) {
        return;
      }
      // Bytes that come one by one must not cost an array each.
      if (last.appendBuffer(more).length() >= PIECE_BYTES) {
        pieces.add(last.getBytes());
        last = Buffer.buffer();
      }
      bytes += more.length();
      held += more.length();
      if (account != null) {
        smallBytesByAccount.add(account, more.length());
      }
      if (bytes > maxBytes) {
        refuse(tooLarge(maxBytes));
      } else if (smallBytesByAccount.count(account) > SMALL_BYTES_PER_ACCOUNT) {
        refuse(tooManyBytes());
      }
      evictSlowUploads(this);
      try {
        memory.chargeBody((long) more.length() * (account == null ? 1 : PARSED_SIZE_FACTOR));
      } catch (ProblemException refusal) {
        refuse(refusal);
      }
    }

    /**
     * Is told of the bytes that are made of the body, on any one thread, and throws if they do not
     * fit. Up to the body's own size they are free, since it is let go of as it is read.
     */
    public LongConsumer expansion() {
      AtomicLong excess = new AtomicLong(-bytes);
      return more ->
          memory.chargeExpansion(
              EXPANSION_FACTOR * Longs.constrainToRange(excess.addAndGet(more), 0, more));
    }

    private void complete() {
      if (arriving.remove(this)) {
        pieces.add(last.getBytes());
        received.complete(this);
      }
    }

    private void refuse(ProblemException problem) {
      if (arriving.remove(this)) {
        release();
        received.fail(problem);
      }
    }

    private boolean isOlderThan(Duration age) {
      return System.nanoTime() - began > age.toNanos();
    }

    /** The body, which can be read once, on any thread, and is let go of as it is read. */
    @SuppressWarnings("JdkObsolete")
    public // SequenceInputStream takes nothing else.
    InputStream read() {
      return new SequenceInputStream(
          new Enumeration<InputStream>() {
            @Override
            public boolean hasMoreElements() {
              return !pieces.isEmpty();
            }

            @Override
            public InputStream nextElement() {
              return new ByteArrayInputStream(pieces.remove());
            }
          });
    }

    private byte[] drain() {
      Buffer all = Buffer.buffer();
      pieces.forEach(all::appendBytes);
      pieces.clear();
      last = Buffer.buffer();
      return all.getBytes();
    }

    public void release() {
      memory.close();
      held -= bytes;
      smallBytesByAccount.remove(account, (int) bytes);
      bytes = 0;
      pieces.clear();
    }
  }
}
