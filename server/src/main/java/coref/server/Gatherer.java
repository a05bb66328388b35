package coref.server;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Hands on together what is added before the event loop gets to it. Nothing waits for company: an
 * idle loop takes an item at once, and a busy one takes more at a time. Thread-safe.
 */
public final class Gatherer<T> {
  private final EventLoop loop;
  private final Consumer<List<T>> consumer;
  private List<T> gathered = new ArrayList<>();

  /** The consumer is called on the loop, with the items in the order of their coming. */
  public Gatherer(EventLoop loop, Consumer<List<T>> consumer) {
    this.loop = loop;
    this.consumer = consumer;
  }

  public synchronized void add(T item) {
    if (gathered.isEmpty()) {
      loop.execute(() -> consumer.accept(take()));
    }
    gathered.add(item);
  }

  private synchronized List<T> take() {
    List<T> taken = gathered;
    gathered = new ArrayList<>();
    return taken;
  }
}
