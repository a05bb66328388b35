package coref.cluster.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.Hashing;
import coref.store.AccessStore.Versioned;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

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
  private static final int MIN_CHUNK_BYTES = 2 << 10;
  private static final int MAX_CHUNK_BYTES = 32 << 10;

  /** A cut is as likely as this many bits being zero. */
  private static final int CUT_BITS = 13;

  private static final long[] GEAR = new Random(0).longs(256).toArray();

  /** A transaction that makes the next version, and that version. */
  record Replacement(List<Op> ops, ChunkedZnode next) {}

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
  Replacement replaceBy(byte[] bytes) {
    Map<String, byte[]> next = new HashMap<>();
    byte[] data = cutInto(next, bytes);
    List<Op> ops = new ArrayList<>();
    int version = document.version();
    ops.add(version < 0 ? EpochPointerReader.create(path, data) : Op.setData(path, data, version));
    next.keySet().stream()
        .filter(name -> !chunks.containsKey(name))
        .forEach(name -> ops.add(EpochPointerReader.create(path + "/" + name, next.get(name))));
    chunks.keySet().stream()
        .filter(name -> !next.containsKey(name))
        .forEach(name -> ops.add(Op.delete(path + "/" + name, -1)));
    return new Replacement(ops, new ChunkedZnode(path, new Versioned(version + 1, bytes), next));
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

  /** The version that the session's voter has. Only the chunks that this one lacks are fetched. */
  CompletableFuture<ChunkedZnode> fetch(ZooKeeper session) {
    return get(session, path)
        .handle(
            (znode, failure) -> {
              if (failure instanceof KeeperException.NoNodeException) {
                return completedFuture(absent(path));
              }
              return failure == null
                  ? assemble(session, znode)
                  : CompletableFuture.<ChunkedZnode>failedFuture(failure);
            })
        .thenCompose(fetched -> fetched);
  }

  private CompletableFuture<ChunkedZnode> assemble(ZooKeeper session, Versioned znode) {
    String text = new String(znode.bytes(), US_ASCII);
    if (!text.startsWith(LIST)) {
      return completedFuture(new ChunkedZnode(path, znode, Map.of()));
    }
    List<String> names = text.lines().skip(1).toList();
    List<CompletableFuture<byte[]>> parts =
        names.stream().map(name -> chunk(session, name)).toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(
            all -> {
              Map<String, byte[]> found = new HashMap<>();
              ByteArrayOutputStream bytes = new ByteArrayOutputStream();
              for (int i = 0; i < names.size(); i++) {
                found.put(names.get(i), parts.get(i).join());
                bytes.writeBytes(parts.get(i).join());
              }
              return new ChunkedZnode(
                  path, new Versioned(znode.version(), bytes.toByteArray()), found);
            })
        .exceptionallyCompose(
            // A change may have deleted a chunk meanwhile.
            failure ->
                get(session, path)
                    .thenCompose(
                        now ->
                            now.isSameAs(znode)
                                ? failedFuture(failure)
                                : withFetched(names, parts).assemble(session, now)));
  }

  /** So that a reader catches up with a run of changes. */
  private ChunkedZnode withFetched(List<String> names, List<CompletableFuture<byte[]>> parts) {
    Map<String, byte[]> fetched = new HashMap<>();
    for (int i = 0; i < names.size(); i++) {
      if (!parts.get(i).isCompletedExceptionally()) {
        fetched.put(names.get(i), parts.get(i).join());
      }
    }
    return new ChunkedZnode(path, document, fetched);
  }

  private CompletableFuture<byte[]> chunk(ZooKeeper session, String name) {
    return chunks.containsKey(name)
        ? completedFuture(chunks.get(name))
        : get(session, path + "/" + name).thenApply(Versioned::bytes);
  }

  private static CompletableFuture<Versioned> get(ZooKeeper session, String znode) {
    CompletableFuture<Versioned> result = new CompletableFuture<>();
    session.getData(
        znode,
        false,
        (code, path, context, bytes, stat) -> {
          if (Code.get(code) == Code.OK) {
            result.complete(new Versioned(stat.getVersion(), bytes));
          } else {
            result.completeExceptionally(KeeperException.create(Code.get(code), path));
          }
        },
        null);
    return result;
  }
}
