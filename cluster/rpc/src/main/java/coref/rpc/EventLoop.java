package coref.rpc;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One thread that does networking. What only it touches needs no locks. */
public final class EventLoop implements Executor, AutoCloseable {
  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setUseDaemonThread(true)
              .setMaxEventLoopExecuteTime(10)
              .setMaxEventLoopExecuteTimeUnit(TimeUnit.SECONDS)
              .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));

  private final Context context = vertx.getOrCreateContext();

  private final Thread thread = CompletableFuture.supplyAsync(Thread::currentThread, this).join();

  static {
    // Nodes find each other by the names that the rest of the JVM resolves.
    System.setProperty("vertx.disableDnsResolver", "true");
    // For LoginGuards, in a process that no node has started.
    System.setProperty("io.netty.bootstrap.extensions", "serviceload");
  }

  public Vertx vertx() {
    return vertx;
  }

  @Override
  public void execute(Runnable task) {
    context.runOnContext(nothing -> task.run());
  }

  /** Runs the task at once if this is the loop's thread, and otherwise hands it over. */
  public void runInlineOrSchedule(Runnable task) {
    if (Thread.currentThread() == thread) {
      task.run();
    } else {
      execute(task);
    }
  }

  /** Starts a server on the loop, and waits until it listens at the address. */
  public <T> T listen(String address, Function<Vertx, Future<T>> server) throws IOException {
    try {
      return CompletableFuture.supplyAsync(() -> server.apply(vertx), this)
          .thenCompose(Future::toCompletionStage)
          .join();
    } catch (CompletionException e) {
      throw new IOException("Cannot listen on " + address + ": " + e.getCause().getMessage(), e);
    }
  }

  /** Closes every server and connection. */
  @Override
  public void close() {
    vertx.close().toCompletionStage().toCompletableFuture().join();
  }
}
