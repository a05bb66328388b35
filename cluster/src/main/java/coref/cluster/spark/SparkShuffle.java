package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import coref.cluster.spark.Block.Holder;
import coref.store.DiskReserve;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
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
import org.apache.spark.SparkEnv;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import scala.Option;

/** Spark's shuffle files and its transfer service, with one request for each other executor. */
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
    long total = partitions.values().stream().flatMap(List::stream).mapToLong(p -> p.length).sum();
    File file = resolver.createTempFile(resolver.getDataFile(shuffle, task));
    try {
      DiskReserve.require(file.toPath().getParent(), total);
      try (OutputStream out = new BufferedOutputStream(new FileOutputStream(file), BUFFER_BYTES)) {
        Frames frames = new Frames(out);
        for (var partition : partitions.entrySet()) {
          lengths[partition.getKey()] = frames.write(partition.getKey(), partition.getValue());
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
    for (List<Block> request : requests(byHolder.values())) {
      request.forEach(block -> awaited.put(idOf(shuffle, block).name(), block));
      // Connecting can take seconds, so a task does not try one dead executor after another.
      if (!listener.hasFailed) {
        request(
            request.get(0).holder(),
            Lists.transform(request, block -> idOf(shuffle, block).name()),
            listener);
      }
    }
    for (Block block : own) {
      byte[] frames = bytesOf(resolver.getBlockData(idOf(shuffle, block), Option.empty()));
      Frames.read(block, frames, partition -> reader.accept(block, partition));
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
      Block block = awaited.remove(arrival.name);
      try {
        Frames.read(block, arrival.bytes, partition -> reader.accept(block, partition));
      } catch (IOException e) {
        throw new UndeliveredException(block, e.getMessage());
      }
    }
  }

  /** One for each holder, as a rule. But Spark takes only one block of a file in a request. */
  private static Collection<List<Block>> requests(Collection<List<Block>> byHolder) {
    List<List<Block>> requests = new ArrayList<>();
    for (List<Block> blocks : byHolder) {
      Multiset<Long> files = HashMultiset.create();
      requests.addAll(
          blocks.stream().collect(groupingBy(block -> files.add(block.task(), 1))).values());
    }
    return requests;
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

  private static BlockId idOf(int shuffle, Block block) {
    return new ShuffleBlockBatchId(shuffle, block.task(), block.first(), block.last() + 1);
  }

  private static byte[] bytesOf(ManagedBuffer buffer) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(buffer.size())];
    try (DataInputStream in = new DataInputStream(buffer.createInputStream())) {
      in.readFully(bytes);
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
