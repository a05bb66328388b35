package coref.server.gateway.access;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Hands the entries of logged reads to one gateway, which makes one write at a time. So the reads
 * of all nodes share writes, however many nodes there are.
 *
 * <p>If that gateway fails or is late, this one stores the entry itself. The trail may then have it
 * twice, with one id.
 */
public final class AuditForwarder {
  /** After a failure, so that few reads wait for a silent writer. */
  static final Duration BACKOFF = Duration.ofSeconds(10);

  /** Sends an entry to the gateway that stores it. */
  public interface Writer {
    /** Completes once the entry is durable, or fails soon. Empty if there is no such gateway. */
    Optional<CompletableFuture<Void>> send(byte[] entry);
  }

  private final Writer writer;
  private final LongSupplier nanoTime;
  private volatile long resumeNanos;

  AuditForwarder(Writer writer, LongSupplier nanoTime) {
    this.writer = writer;
    this.nanoTime = nanoTime;
    this.resumeNanos = nanoTime.getAsLong();
  }

  /** Completes once the entry is durable. */
  CompletableFuture<Void> forward(
      byte[] entry, Function<byte[], CompletableFuture<Void>> storeHere) {
    Optional<CompletableFuture<Void>> sent =
        nanoTime.getAsLong() - resumeNanos < 0 ? Optional.empty() : writer.send(entry);
    if (sent.isEmpty()) {
      return storeHere.apply(entry);
    }
    return sent.get()
        .exceptionallyCompose(
            failure -> {
              resumeNanos = nanoTime.getAsLong() + BACKOFF.toNanos();
              return storeHere.apply(entry);
            });
  }
}
