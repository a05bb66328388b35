package coref.cluster.placement;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;

/** A cached view of the {@link Placement}, which the distributor keeps in ZooKeeper. */
public final class Placements implements AutoCloseable {
  static final String PATH = "/coref/placement";

  private static final ObjectMapper JSON = new ObjectMapper();

  private final CuratorCache cache;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Placement current = Placement.NONE;

  public Placements(CuratorFramework curator) {
    cache = CuratorCache.build(curator, PATH, CuratorCache.Options.SINGLE_NODE_CACHE);
    cache.listenable().addListener((type, before, after) -> changed(after));
    cache.start();
  }

  /** Costs nothing. {@link Placement#NONE} until one has been read. */
  public Placement current() {
    return current;
  }

  /** Calls the listener after each change, on Curator's thread: it must not block. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  private void changed(ChildData znode) {
    if (znode != null) {
      current = decode(znode.getData());
      listeners.forEach(Runnable::run);
    }
  }

  static Placement decode(byte[] bytes) {
    try {
      return bytes.length == 0 ? Placement.NONE : JSON.readValue(bytes, Placement.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] encode(Placement placement) throws IOException {
    return JSON.writeValueAsBytes(placement);
  }

  @Override
  public void close() {
    cache.close();
  }
}
