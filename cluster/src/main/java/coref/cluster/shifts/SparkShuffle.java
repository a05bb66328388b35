package coref.cluster.shifts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import coref.cluster.shifts.Block.Holder;
import coref.store.DiskReserve;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.StreamCallback;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import scala.Option;

/** Spark's shuffle files and its connections between executors: see {@link BlockStreams}. */
final class SparkShuffle implements Shuffle {
  private static final int BUFFER_BYTES = 64 << 10;

  /** A block's bytes, or why there are none. */
  private record Arrival(Block block, List<byte[]> pieces, Throwable failure) {
    void handTo(BiConsumer<Block, byte[]> reader) throws UndeliveredException {
      if (failure != null) {
        throw new UndeliveredException(block, failure.toString());
      }
      try {
        Frames.read(
            block,
            Bytes.concat(pieces.toArray(byte[][]::new)),
            bytes -> reader.accept(block, bytes));
      } catch (IOException e) {
        throw new UndeliveredException(block, e.getMessage());
      }
    }
  }

  private final BlockConnections connections;
  private final IndexShuffleBlockResolver resolver;
  private final Holder holder;
  private final List<Long> tasks = new ArrayList<>();
  private int current = -1;

  SparkShuffle(SparkEnv spark) {
    BlockManager blocks = spark.blockManager();
    connections = new BlockConnections(blocks);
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
    BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    Map<Boolean, List<Block>> byOwn =
        wanted.stream().collect(partitioningBy(block -> block.holder().equals(holder)));
    for (Block block : byOwn.get(false)) {
      Download download = new Download(block, arrivals);
      String name = idOf(shuffle, block).name();
      var unused =
          connections
              .to(block.holder())
              .thenAccept(connection -> connection.stream(name, download))
              .exceptionally(
                  failure -> {
                    download.onFailure(name, Throwables.getRootCause(failure));
                    return null;
                  });
    }
    for (Block block : byOwn.get(true)) {
      ManagedBuffer file = resolver.getBlockData(idOf(shuffle, block), Option.empty());
      try (InputStream in = file.createInputStream()) {
        Frames.read(
            block,
            in.readNBytes(Math.toIntExact(file.size())),
            bytes -> reader.accept(block, bytes));
      }
    }
    for (Set<Block> awaited = new LinkedHashSet<>(byOwn.get(false)); !awaited.isEmpty(); ) {
      Arrival arrival = arrivals.poll(patience.toMillis(), MILLISECONDS);
      if (arrival == null) {
        throw new UndeliveredException(
            awaited.iterator().next(), "no block came for " + patience.toSeconds() + " s");
      }
      awaited.remove(arrival.block);
      arrival.handTo(reader);
    }
  }

  private static BlockId idOf(int shuffle, Block block) {
    return new ShuffleBlockBatchId(shuffle, block.task(), block.first(), block.last() + 1);
  }

  private static final class Download implements StreamCallback {
    private final Block block;
    private final BlockingQueue<Arrival> arrivals;
    private final List<byte[]> pieces = new ArrayList<>();

    Download(Block block, BlockingQueue<Arrival> arrivals) {
      this.block = block;
      this.arrivals = arrivals;
    }

    @Override
    public void onData(String name, ByteBuffer data) {
      byte[] piece = new byte[data.remaining()];
      data.get(piece);
      pieces.add(piece);
    }

    @Override
    public void onComplete(String name) {
      arrivals.add(new Arrival(block, pieces, null));
    }

    @Override
    public void onFailure(String name, Throwable failure) {
      arrivals.add(new Arrival(block, null, failure));
    }
  }
}
