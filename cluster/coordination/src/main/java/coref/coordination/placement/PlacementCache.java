package coref.coordination.placement;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;

/** A cached view of the {@link ShardPlacement}, which the distributor keeps in ZooKeeper. */
public final class PlacementCache implements AutoCloseable {
  static final String PATH = "/coref/placement";

  /** Has the {@link PlacementChanges}. A whole placement is written together with none. */
  static final String CHANGES = "/coref/placement-changes";

  /** A longer one is compressed: three processes on every node read it whenever it changes. */
  private static final int MAX_PLAIN_BYTES = 16 << 10;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<CuratorCache> caches = new ArrayList<>();
  private final Map<String, byte[]> znodes =
      new HashMap<>(Map.of(PATH, new byte[0], CHANGES, new byte[0]));
  private volatile ShardPlacement current = ShardPlacement.NONE;

  public PlacementCache(CuratorFramework curator) {
    for (String path : List.of(CHANGES, PATH)) {
      CuratorCache cache =
          CuratorCache.build(curator, path, CuratorCache.Options.SINGLE_NODE_CACHE);
      cache.listenable().addListener((type, before, after) -> changed(after));
      cache.start();
      caches.add(cache);
    }
  }

  /** Costs nothing. {@link ShardPlacement#NONE} until one has been read. */
  public ShardPlacement current() {
    return current;
  }

  private synchronized void changed(ChildData znode) {
    if (znode != null) {
      znodes.put(znode.getPath(), znode.getData());
      try {
        current = PlacementChanges.apply(znodes.get(CHANGES), znodes.get(PATH)).orElse(current);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static ShardPlacement decode(byte[] bytes) {
    try {
      if (bytes.length == 0) {
        return ShardPlacement.NONE;
      }
      InputStream in = new ByteArrayInputStream(bytes);
      return JSON.readValue(bytes[0] == '{' ? in : new GZIPInputStream(in), ShardPlacement.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] encode(ShardPlacement placement) throws IOException {
    byte[] json = JSON.writeValueAsBytes(placement);
    if (json.length <= MAX_PLAIN_BYTES) {
      return json;
    }
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(json);
    }
    return packed.toByteArray();
  }

  @Override
  public void close() {
    caches.forEach(CuratorCache::close);
  }
}
