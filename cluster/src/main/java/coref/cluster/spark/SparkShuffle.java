package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;

import coref.cluster.spark.Block.Holder;
import coref.store.DiskReserve;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockId;
import scala.Option;

/**
 * Spark's shuffle files and its transfer service, with one request for each other executor. Each
 * block ends in a CRC-32C: a mention's text passes through here, and what is stored then replaces
 * the log's copy.
 */
final class SparkShuffle implements Shuffle {
  private static final int BUFFER_BYTES = 64 << 10;

  /** A block's bytes, or why there are none. */
  private record Arrival(String name, byte[] bytes, Throwable failure) {}

  private final BlockManager blocks;
  private final IndexShuffleBlockResolver resolver;
  private final Holder holder;
  private final List<Long> tasks = new ArrayList<>();
  private int current = -1;

  SparkShuffle(SparkEnv spark) {
    blocks = spark.blockManager();
    resolver = (IndexShuffleBlockResolver) spark.blockingShuffleManager().shuffleBlockResolver();
    BlockManagerId id = blocks.blockManagerId();
    holder = new Holder(id.executorId(), id.host(), id.port());
  }

  @Override
  public Holder holder() {
    return holder;
  }

  /** If this shuffle is newer than the last, deletes that one's files and says so. */
  synchronized boolean advanceTo(int shuffle) {
    if (shuffle <= current) {
      return false;
    }
    tasks.forEach(task -> resolver.removeDataByMap(current, task));
    tasks.clear();
    current = shuffle;
    return true;
  }

  @Override
  public void write(int shuffle, long task, SortedMap<Integer, List<byte[]>> partitions)
      throws IOException {
    long[] lengths = new long[partitions.lastKey() + 1];
    long total = 0;
    for (var partition : partitions.entrySet()) {
      lengths[partition.getKey()] =
          partition.getValue().stream().mapToLong(p -> p.length).sum() + Integer.BYTES;
      total += lengths[partition.getKey()];
    }
    File file = resolver.createTempFile(resolver.getDataFile(shuffle, task));
    try {
      DiskReserve.require(file.toPath().getParent(), total);
      try (OutputStream out = new BufferedOutputStream(new FileOutputStream(file), BUFFER_BYTES)) {
        for (List<byte[]> pieces : partitions.values()) {
          writeBlock(pieces, out);
        }
      }
      commit(shuffle, task, lengths, file);
    } finally {
      Files.deleteIfExists(file.toPath());
    }
  }

  private synchronized void commit(int shuffle, long task, long[] lengths, File file)
      throws IOException {
    if (shuffle != current) {
      throw new IOException("The task has outlived its epoch");
    }
    tasks.add(task);
    resolver.writeMetadataFileAndCommit(shuffle, task, lengths, new long[0], file);
  }

  @Override
  public void fetch(
      int shuffle, Collection<Block> wanted, Duration patience, BiConsumer<Block, byte[]> reader)
      throws IOException, InterruptedException {
    Map<Holder, List<Block>> byHolder = wanted.stream().collect(groupingBy(Block::holder));
    List<Block> own = byHolder.containsKey(holder) ? byHolder.remove(holder) : List.of();
    Map<String, Block> awaited = new HashMap<>();
    Listener listener = new Listener();
    for (var from : byHolder.entrySet()) {
      List<String> names = new ArrayList<>();
      for (Block block : from.getValue()) {
        names.add(idOf(shuffle, block).name());
        awaited.put(names.get(names.size() - 1), block);
      }
      // Connecting can take seconds, so a task does not try one dead executor after another.
      if (!listener.hasFailed) {
        request(from.getKey(), names, listener);
      }
    }
    for (Block block : own) {
      reader.accept(block, bytesOf(resolver.getBlockData(idOf(shuffle, block), Option.empty())));
    }
    while (!awaited.isEmpty()) {
      Arrival arrival = listener.arrivals.poll(patience.toMillis(), MILLISECONDS);
      if (arrival == null) {
        throw new UndeliveredException(
            awaited.values().iterator().next(), "no block came for " + patience.toSeconds() + " s");
      }
      if (arrival.failure != null) {
        throw new UndeliveredException(awaited.get(arrival.name), arrival.failure.toString());
      }
      reader.accept(awaited.remove(arrival.name), arrival.bytes);
    }
  }

  private void request(Holder from, List<String> names, Listener listener) {
    blocks
        .blockTransferService()
        .fetchBlocks(
            from.host(),
            from.port(),
            from.executor(),
            names.toArray(String[]::new),
            listener,
            null);
  }

  private static ShuffleBlockId idOf(int shuffle, Block block) {
    return new ShuffleBlockId(shuffle, block.task(), block.partition());
  }

  static void writeBlock(List<byte[]> pieces, OutputStream out) throws IOException {
    CRC32C checksum = new CRC32C();
    for (byte[] piece : pieces) {
      checksum.update(piece);
      out.write(piece);
    }
    new DataOutputStream(out).writeInt((int) checksum.getValue());
  }

  static byte[] bytesOf(ManagedBuffer buffer) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(Math.max(0, buffer.size() - Integer.BYTES))];
    try (DataInputStream in = new DataInputStream(buffer.createInputStream())) {
      in.readFully(bytes);
      CRC32C checksum = new CRC32C();
      checksum.update(bytes);
      if (in.readInt() != (int) checksum.getValue()) {
        throw new IOException("A block of " + bytes.length + " bytes is damaged");
      }
    }
    return bytes;
  }

  private static final class Listener implements BlockFetchingListener {
    final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    volatile boolean hasFailed;

    @Override
    public void onBlockFetchSuccess(String name, ManagedBuffer buffer) {
      try {
        arrivals.add(new Arrival(name, bytesOf(buffer), null));
      } catch (IOException e) {
        onBlockFetchFailure(name, e);
      }
    }

    @Override
    public void onBlockFetchFailure(String name, Throwable failure) {
      arrivals.add(new Arrival(name, null, failure));
      hasFailed = true;
    }
  }
}
