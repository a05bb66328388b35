package coref.store.lsm;

import coref.dataflow.RowReader;
import coref.dataflow.Table;
import coref.dataflow.codec.ChunkReader;
import coref.store.segment.Layer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * One shard of one snapshot. Thread-safe. While it is open, its files stay on this node. Reads that
 * are under way when it is closed finish; later ones throw {@link IllegalStateException}.
 */
public final class ShardView implements RowReader, AutoCloseable {
  private static final int CLOSED = 1 << 30;

  private final List<Layer> layers;
  private final LayerStack stack;
  private final Runnable release;

  /** How many reads are under way, and the {@link #CLOSED} bit. */
  private final AtomicInteger state = new AtomicInteger();

  ShardView(List<Layer> layers, Runnable release) {
    this.layers = List.copyOf(layers);
    this.stack = new LayerStack(layers);
    this.release = release;
  }

  /** One for each segment, oldest first. They must not be used once the view is closed. */
  public List<Layer> layers() {
    return layers;
  }

  @Override
  public byte[] get(Table table, long key) {
    enter();
    try {
      return stack.get(table, key);
    } finally {
      leave();
    }
  }

  @Override
  public <T> T parse(Table table, long key, Function<ChunkReader, T> parser) {
    enter();
    try {
      return stack.parse(table, key, parser);
    } finally {
      leave();
    }
  }

  @Override
  public void scan(Table table, long first, long last, Visitor visitor) {
    enter();
    try {
      stack.scan(table, first, last, visitor);
    } finally {
      leave();
    }
  }

  @Override
  public void close() {
    if (state.getAndUpdate(now -> now | CLOSED) == 0) {
      release.run();
    }
  }

  private void enter() {
    if (state.getAndUpdate(now -> now >= CLOSED ? now : now + 1) >= CLOSED) {
      throw new IllegalStateException("this view of a shard is closed");
    }
  }

  private void leave() {
    if (state.decrementAndGet() == CLOSED) {
      release.run();
    }
  }
}
