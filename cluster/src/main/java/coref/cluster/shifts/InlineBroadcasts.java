package coref.cluster.shifts;

import java.lang.reflect.Field;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkConf;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.broadcast.BroadcastFactory;
import org.apache.spark.broadcast.BroadcastManager;
import scala.reflect.ClassTag;

/**
 * Sends a job's code along with each shift. Spark would have an executor that joins look it up and
 * fetch it from any other, even one that is cut off.
 */
final class InlineBroadcasts implements BroadcastFactory {
  private static final int MAX_BYTES = 32 << 10;

  private final BroadcastFactory torrents;
  private final Set<Long> inlined = ConcurrentHashMap.newKeySet();

  private InlineBroadcasts(BroadcastFactory torrents) {
    this.torrents = torrents;
  }

  /** Spark has no setting for this. */
  static void install(BroadcastManager manager) {
    try {
      Field factory = BroadcastManager.class.getDeclaredField("broadcastFactory");
      factory.setAccessible(true);
      factory.set(manager, new InlineBroadcasts((BroadcastFactory) factory.get(manager)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("This version of Spark broadcasts in another way", e);
    }
  }

  @Override
  public <T> Broadcast<T> newBroadcast(
      T value, boolean isLocal, long id, boolean serializedOnly, ClassTag<T> type) {
    if (value instanceof byte[] bytes && bytes.length <= MAX_BYTES) {
      inlined.add(id);
      return new Inline<>(id, value, type);
    }
    return torrents.newBroadcast(value, isLocal, id, serializedOnly, type);
  }

  @Override
  public void unbroadcast(long id, boolean removeFromDriver, boolean blocking) {
    if (!inlined.remove(id)) {
      torrents.unbroadcast(id, removeFromDriver, blocking);
    }
  }

  @Override
  public void initialize(boolean isDriver, SparkConf settings) {}

  @Override
  public void stop() {
    torrents.stop();
  }

  private static final class Inline<T> extends Broadcast<T> {
    private static final long serialVersionUID = 1L;

    private final T value;

    Inline(long id, T value, ClassTag<T> type) {
      super(id, type);
      this.value = value;
    }

    @Override
    public T getValue() {
      return value;
    }

    @Override
    public void doUnpersist(boolean blocking) {}

    @Override
    public void doDestroy(boolean blocking) {}
  }
}
