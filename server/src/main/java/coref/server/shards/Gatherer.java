package coref.server.shards;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.server.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Hands items on in groups, with a pause between one group and the next. An item that comes after
 * the pause waits only until the event loop gets to it. Thread-safe.
 */
final class Gatherer<T> {
  private final EventLoop loop;
  private final LongSupplier clock;
  private final LongSupplier pause;
  private final Consumer<List<T>> consumer;
  private List<T> gathered = new ArrayList<>();
  private long handedOnAt;

  /** All three are called on the loop. A group's items are in the order of their coming. */
  Gatherer(
      EventLoop loop, LongSupplier nanoClock, LongSupplier pauseNanos, Consumer<List<T>> consumer) {
    this.loop = loop;
    this.clock = nanoClock;
    this.pause = pauseNanos;
    this.consumer = consumer;
    handedOnAt = clock.getAsLong();
  }

  synchronized void add(T item) {
    if (gathered.isEmpty()) {
      loop.execute(this::handOnAfterPause);
    }
    gathered.add(item);
  }

  private void handOnAfterPause() {
    long millis = NANOSECONDS.toMillis(handedOnAt + pause.getAsLong() - clock.getAsLong());
    if (millis < 1) {
      handOn();
    } else {
      loop.vertx().setTimer(millis, timer -> handOn());
    }
  }

  private void handOn() {
    handedOnAt = clock.getAsLong();
    consumer.accept(take());
  }

  private synchronized List<T> take() {
    List<T> taken = gathered;
    gathered = new ArrayList<>();
    return taken;
  }
}
