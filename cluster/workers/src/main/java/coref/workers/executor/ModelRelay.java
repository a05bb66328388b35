package coref.workers.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import coref.common.ThreadPools;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.store.worker.BlobModelStore;
import coref.workers.protocol.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Passes a model from worker to worker along a row, so that not all read it from its three disks.
 * The address holds the model's hash. Whoever gets other bytes, or none, reads the storage instead.
 */
final class ModelRelay implements BlobModelStore.Source {
  /** It also ends the wait of two workers that ask each other, since their views differ. */
  private static final long TIMEOUT_SECONDS = 10;

  private final Transport transport;
  private final BlobModelStore.Source storage;
  private final Executor threads = Executors.newCachedThreadPool(ThreadPools.daemons("model"));
  private final Cache<String, byte[]> recent =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(2)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();
  private volatile Optional<PeerAddress> parent = Optional.empty();

  ModelRelay(Transport transport, BlobModelStore.Source storage) {
    this.transport = transport;
    this.storage = storage;
  }

  void setParent(Optional<PeerAddress> parent) {
    this.parent = parent;
  }

  CompletableFuture<byte[]> answer(byte[] address) {
    return CompletableFuture.supplyAsync(
        () -> recent.get(new String(address, UTF_8), this::fetch), threads);
  }

  @Override
  public byte[] read(String address) throws IOException {
    try {
      return recent.get(address, this::fetch);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private byte[] fetch(String address) {
    Optional<byte[]> passed =
        parent.map(peer -> ask(peer, address)).filter(bytes -> BlobModelStore.isAt(address, bytes));
    try {
      return passed.isPresent() ? passed.get() : storage.read(address);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] ask(PeerAddress peer, String address) {
    return transport
        .call(peer, RpcMethod.MODEL, address.getBytes(UTF_8))
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .exceptionally(failure -> null)
        .join();
  }
}
