package coref.cluster.shifts;

import coref.cluster.placement.Placement;
import coref.cluster.shifts.Block.Holder;
import coref.cluster.shifts.Shuffle.UndeliveredException;
import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import coref.store.epoch.Site;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Any number of one-core executors, which run their tasks on the caller's thread. An executor is
 * named like its node, and time passes only when a test says so.
 */
final class SimulatedSpark implements Courier, EpochWorkers.Factory {
  /** A task that was launched. */
  record Launch(Work work, String node, Order order) {}

  final Crew crew;
  final Placement placement;
  final List<Launch> launches = new ArrayList<>();

  /** They neither reply nor hand over blocks. */
  final Set<String> cutOff = new HashSet<>();

  /** They reply, but hand over no blocks. */
  final Set<String> blocked = new HashSet<>();

  final Set<String> diskFull = new HashSet<>();
  final Map<String, Integer> slowness = new HashMap<>();
  long nanosAShard = Duration.ofSeconds(1).toNanos();
  IntPredicate mayBegin = shard -> true;
  Consumer<Launch> beforeTask = launch -> {};

  private final Site site;
  private final int nodes;
  private final Routes.Hops hops;
  private final Map<Block, byte[]> blocks = new HashMap<>();
  private long now;
  private long tasks;

  SimulatedSpark(Site site, int nodes, int shards, Routes.Hops hops) {
    this.site = site;
    this.nodes = nodes;
    this.hops = hops;
    placement = SparkRig.placement(nodes, shards);
    crew = new Crew(() -> placement, Duration.ofNanos(-1), () -> now);
    for (int node = 0; node < nodes; node++) {
      crew.joined(new Crew.Seat(SparkRig.name(node), SparkRig.name(node), 1));
    }
  }

  @Override
  public EpochWorkers begin(Manifest base, long mentions) {
    Lineage lineage = new Lineage(base, Plan.of(base, mentions, hops));
    return new SparkWorkers(this, crew, lineage, 0, blocks::clear);
  }

  void kill(String node) {
    cutOff.add(node);
    crew.left(node);
  }

  /** Lets time pass, with the heartbeats of those that are not cut off. */
  void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      now += Duration.ofSeconds(1).toNanos();
      for (int node = 0; node < nodes; node++) {
        if (!cutOff.contains(SparkRig.name(node))) {
          crew.heard(SparkRig.name(node));
        }
      }
    }
  }

  @Override
  public List<Errand> send(
      int shuffle, Work work, List<Task> job, BiConsumer<Integer, Reply> replies) {
    for (int place = 0; place < job.size(); place++) {
      Launch launch = new Launch(work, job.get(place).seat().node(), job.get(place).order());
      launches.add(launch);
      beforeTask.accept(launch);
      if (!cutOff.contains(launch.node)) {
        replies.accept(place, run(launch));
      }
    }
    return Collections.nCopies(job.size(), new TooLate());
  }

  /** So that no test depends on how long a task really took. */
  @Override
  public long nanoTime() {
    return 0;
  }

  private record TooLate() implements Errand {
    @Override
    public void skip(int shard) {}

    @Override
    public void cancel() {}
  }

  private Reply run(Launch launch) {
    Exchange exchange = new Exchange(new Files(launch.node), new WritesCache(0), 0, ++tasks);
    long nanos = nanosAShard * slowness.getOrDefault(launch.node, 1);
    try {
      return exchange.commit(
          launch.work.run(launch.order, site, exchange, mayBegin).stream()
              .map(
                  ran ->
                      new Outcome(
                          ran.shard(), ran.tally(), ran.bytesWritten(), ran.bytesSent(), nanos))
              .toList());
    } catch (UndeliveredException e) {
      return new Reply.Undelivered(e.executor, e.getMessage());
    } catch (IOException | InterruptedException e) {
      return new Reply.Failed(e.getMessage());
    }
  }

  private final class Files implements Shuffle {
    private final String node;

    Files(String node) {
      this.node = node;
    }

    @Override
    public Holder holder() {
      return new Holder(node, node, 0);
    }

    @Override
    public void write(int shuffle, long task, SortedMap<Integer, List<byte[]>> partitions)
        throws IOException {
      if (diskFull.contains(node)) {
        throw new IOException("No space left on device");
      }
      partitions.forEach(
          (partition, pieces) -> {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            pieces.forEach(bytes::writeBytes);
            blocks.put(new Block(holder(), task, partition, partition), bytes.toByteArray());
          });
    }

    @Override
    public void fetch(
        int shuffle, Collection<Block> wanted, Duration patience, BiConsumer<Block, byte[]> reader)
        throws IOException {
      for (Block block : wanted) {
        String from = block.holder().executor();
        if (!from.equals(node) && (cutOff.contains(from) || blocked.contains(from))) {
          throw new UndeliveredException(block, "no route to " + from);
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int at = block.first(); at <= block.last(); at++) {
          bytes.writeBytes(
              blocks.getOrDefault(new Block(block.holder(), block.task(), at, at), new byte[0]));
        }
        reader.accept(block, bytes.toByteArray());
      }
    }
  }
}
