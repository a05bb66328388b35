package coref.workers.executor;

import coref.dataflow.Precomputations;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an attempt's {@link Precomputations}, from the end of this node's tasks of a stage until
 * the next order. It lasts through the attempt's views.
 */
final class IdleCores {
  private static final Logger LOG = LoggerFactory.getLogger(IdleCores.class);

  final Precomputations cache;
  private final Machine machine;
  private final AtomicInteger orders = new AtomicInteger();

  IdleCores(Machine machine, Precomputations cache) {
    this.machine = machine;
    this.cache = cache;
  }

  /** Stops the work, and takes it up again once these tasks are done. */
  void pauseFor(CompletableFuture<?> tasks) {
    int order = orders.incrementAndGet();
    var unused =
        tasks.thenRun(
            () -> {
              for (int core = 0; core < machine.coreCount() && cache.hasWork(); core++) {
                machine.idleThreads().execute(() -> computeUntilAfter(order));
              }
            });
  }

  private void computeUntilAfter(int order) {
    for (boolean more = true; more && orders.get() == order; ) {
      more = cache.computeNext();
    }
  }

  void end() {
    String hits = cache.describeHits();
    cache.close();
    if (!hits.isEmpty()) {
      LOG.info("Computed while waiting: {}", hits);
    }
  }
}
