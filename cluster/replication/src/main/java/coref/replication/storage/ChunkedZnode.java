package coref.replication.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import coref.coordination.register.RegisterValue;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.store.AccessStore.Versioned;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * One version of a document in ZooKeeper that is large, and changes a little at a time. A voter
 * keeps its last transactions in memory, so a change must not write all of it.
 *
 * <p>The document is cut where its content says so, as in rsync or FastCDC, so that an insertion
 * changes only the chunks around it. Each chunk is a child that is named by its hash, and the znode
 * lists them. An older version of coref stored it as the znode's data.
 *
 * <p>A write that is lost with two disks leaves its version number to the next. So each version has
 * a <em>stamp</em>: an empty chunk with a random name, which only it has.
 */
record ChunkedZnode(String path, Versioned document, Map<String, byte[]> chunks) {
  private static final String LIST = "chunks\n";
  private static final String STAMP = "stamp-";
  static final int CHUNKS_PER_REQUEST = 32;
  private static final int MIN_CHUNK_BYTES = 2 << 10;
  private static final int MAX_CHUNK_BYTES = 32 << 10;

  /** A cut is as likely as this many bits being zero. */
  private static final int CUT_BITS = 13;

  private static final long[] GEAR = new Random(0).longs(256).toArray();

  static ChunkedZnode absent(String path) {
    return new ChunkedZnode(path, Versioned.NONE, Map.of());
  }

  boolean exists() {
    return document.version() >= 0;
  }

  /** If this version {@link #exists}, the check passes only while it is the present one. */
  Op check() {
    return chunks.keySet().stream()
        .filter(name -> name.startsWith(STAMP))
        .findAny()
        .map(stamp -> Op.check(path + "/" + stamp, -1))
        .orElse(Op.check(path, Math.max(0, document.version())));
  }

  /** The transaction fails unless this version is the present one. */
  List<Op> replaceBy(byte[] bytes) {
    Map<String, byte[]> next = new HashMap<>();
    byte[] data = cutInto(next, bytes);
    List<Op> ops = new ArrayList<>();
    int version = document.version();
    ops.add(version < 0 ? ZooKeeperClients.create(path, data) : Op.setData(path, data, version));
    next.keySet().stream()
        .filter(name -> !chunks.containsKey(name))
        .forEach(name -> ops.add(ZooKeeperClients.create(path + "/" + name, next.get(name))));
    chunks.keySet().stream()
        .filter(name -> !next.containsKey(name))
        .forEach(name -> ops.add(Op.delete(path + "/" + name, -1)));
    return ops;
  }

  /** Returns the list. */
  private static byte[] cutInto(Map<String, byte[]> chunks, byte[] bytes) {
    String stamp = STAMP + UUID.randomUUID();
    chunks.put(stamp, new byte[0]);
    StringBuilder list = new StringBuilder(LIST).append(stamp).append('\n');
    long hash = 0;
    for (int start = 0, end = 1; end <= bytes.length; end++) {
      hash = (hash << 1) + GEAR[Byte.toUnsignedInt(bytes[end - 1])];
      boolean cuts = end - start >= MIN_CHUNK_BYTES && hash >>> (Long.SIZE - CUT_BITS) == 0;
      if (cuts || end - start == MAX_CHUNK_BYTES || end == bytes.length) {
        byte[] chunk = Arrays.copyOfRange(bytes, start, end);
        String name = Hashing.sha256().hashBytes(chunk).toString().substring(0, 32);
        chunks.put(name, chunk);
        list.append(name).append('\n');
        start = end;
      }
    }
    return list.toString().getBytes(US_ASCII);
  }

  /** The znodes of the chunks, in order, given the data of the document's own. */
  static List<String> chunkZnodes(String path, byte[] data) {
    String text = new String(data, US_ASCII);
    return text.startsWith(LIST)
        ? text.lines().skip(1).map(name -> path + "/" + name).toList()
        : List.of();
  }

  /** The name under which a register has the znode's version. */
  static String versionPart(String path) {
    return "version of " + path;
  }

  /** The version that the session sees, and its znode's stat. It fetches only the new chunks. */
  ChunkedZnode reread(ZooKeeper session, Stat stat) throws IOException {
    while (true) {
      byte[] list =
          ZooKeeperClients.call(
              () ->
                  session.exists(path, false) == null ? null : session.getData(path, false, stat));
      if (list == null) {
        return absent(path);
      }
      List<String> names = new String(list, US_ASCII).lines().skip(1).toList();
      if (chunks.containsKey(names.get(0))) {
        return this; // It has the same stamp.
      }
      Map<String, byte[]> next = fetch(session, names);
      // A change may have deleted a chunk meanwhile.
      if (next.keySet().containsAll(names)) {
        byte[] bytes = Bytes.concat(names.stream().map(next::get).toArray(byte[][]::new));
        return new ChunkedZnode(path, new Versioned(stat.getVersion(), bytes), next);
      }
    }
  }

  private Map<String, byte[]> fetch(ZooKeeper session, List<String> names) throws IOException {
    Map<String, byte[]> found = new HashMap<>(chunks);
    found.keySet().retainAll(Set.copyOf(names));
    List<String> missing = names.stream().filter(name -> !found.containsKey(name)).toList();
    List<OpResult> results =
        ZooKeeperClients.readAll(
            session,
            missing.stream().map(name -> Op.getData(path + "/" + name)).toList(),
            CHUNKS_PER_REQUEST);
    for (int i = 0; i < missing.size(); i++) {
      if (results.get(i) instanceof OpResult.GetDataResult chunk) {
        found.put(missing.get(i), chunk.getData());
      }
    }
    return found;
  }

  static ChunkedZnode in(RegisterValue value, String path) {
    Optional<byte[]> data = value.part(path);
    if (data.isEmpty()) {
      return absent(path);
    }
    Map<String, byte[]> chunks = new HashMap<>();
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    for (String znode : chunkZnodes(path, data.get())) {
      byte[] chunk = value.part(znode).orElseThrow();
      chunks.put(znode.substring(path.length() + 1), chunk);
      joined.writeBytes(chunk);
    }
    int version = Ints.fromByteArray(value.part(versionPart(path)).orElseThrow());
    byte[] bytes = chunks.isEmpty() ? data.get() : joined.toByteArray();
    return new ChunkedZnode(path, new Versioned(version, bytes), chunks);
  }
}
