package coref.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Packet;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.model.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Tuple2;

/** The engine in one JVM. The cluster's tests have real executors fail under it. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
final class SparkWorkersTest {
  private static final int TWO_HOPS_ABOVE = 4;
  private static final int STAGES = 5;
  private static final Stage NOTHING = (shard, exchange, counters) -> {};

  /** Counts the runs of a stage on any shard. */
  private static final AtomicInteger TASKS = new AtomicInteger();

  @TempDir static Path scratch;
  private static JavaSparkContext spark;

  /**
   * Its output depends on every earlier write and message. Odd shards send enough for one hop, and
   * every fourth so little that it goes through the driver.
   */
  private record DigestingRunner(int shard, int shards) implements ShardRunner {
    @Override
    public Result run(Stage stage, List<byte[]> earlierWrites, List<Packet> received) {
      long[] digest = {shard};
      earlierWrites.forEach(writes -> digest[0] = 31 * digest[0] + Arrays.hashCode(writes));
      Exchange exchange = new Exchange(shard, new Sharding(shards), received);
      exchange.forEach(0, (key, in) -> digest[0] = 31 * digest[0] + in.fixed64());
      SplittableRandom random = new SplittableRandom(digest[0]);
      for (int i = 0; i < (shard % 2 == 1 ? 2_000 : shard % 4 == 0 ? 20 : 5); i++) {
        exchange.send(0, Sharding.key(random.nextLong())).fixed64(random.nextLong());
      }
      Counters counters = new Counters();
      counters.add("digest of " + shard, digest[0]);
      stage.run(null, exchange, counters);
      byte[] writes =
          random.nextBoolean() ? new byte[0] : new ByteWriter().fixed64(digest[0]).toBytes();
      return new Result(writes, exchange.close(), counters);
    }
  }

  /** One task fails, and another deletes every shuffle file, as if the executor had been lost. */
  private record ShuffleLosingStage(int failing, int deleting) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      int task = TASKS.incrementAndGet();
      try {
        if (task == deleting) {
          deleteShuffleFiles();
        }
        if (task == failing) {
          throw new IOException("No space left on device");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** The first task deletes the mail that later ones need, and never ends unless it is killed. */
  private record ZombieStage() implements Stage {
    static final CountDownLatch DELETED = new CountDownLatch(1);
    static final CountDownLatch KILLED = new CountDownLatch(1);

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      try {
        if (TASKS.incrementAndGet() == 1) {
          deleteShuffleFiles();
          DELETED.countDown();
          Thread.sleep(Long.MAX_VALUE);
        }
        DELETED.await();
      } catch (InterruptedException e) {
        KILLED.countDown();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @BeforeAll
  static void start() {
    spark =
        new JavaSparkContext(
            new SparkConf()
                .setMaster("local[2,4]")
                .setAppName("test")
                .set("spark.ui.enabled", "false")
                .set("spark.driver.host", "127.0.0.1")
                .set("spark.log.level", "OFF")
                .set("spark.local.dir", scratch.toString())
                .set(ShuffleLayout.TWO_HOPS_ABOVE, "" + TWO_HOPS_ABOVE)
                .set(ShuffleLayout.SHARDS_PER_RELAY, "1")
                // The first stages' writes are in our cache, and the later ones' in Spark's.
                .set(SparkWorkers.WRITE_CACHE_PER_CORE, "20b")
                .set(ShuffleLayout.MAX_PIGGYBACK, "200b")
                .set(ShuffleLayout.MIN_DIRECT_BLOCK, "1k"));
  }

  @AfterAll
  static void stop() {
    spark.close();
  }

  /** First, since Spark deletes no file on an executor that it has just failed to fetch from. */
  @Order(1)
  @ParameterizedTest
  @ValueSource(ints = {1, TWO_HOPS_ABOVE, 11})
  void talliesAreThoseOfAPlainLoopAndNoShuffleFileIsLeft(int shards) throws Exception {
    List<Map<String, Long>> tallies = new ArrayList<>();
    try (SparkWorkers workers = workers(shards)) {
      for (int stage = 0; stage < STAGES; stage++) {
        tallies.add(workers.run(NOTHING).sums());
      }
      assertThat(shuffleFiles()).isNotEmpty();
    }
    assertThat(tallies).isEqualTo(inAPlainLoop(shards));
    while (!shuffleFiles().isEmpty()) {
      Thread.sleep(20);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {TWO_HOPS_ABOVE, 11})
  void faultsAtAnyTaskChangeNothing(int shards) {
    long seed = Long.getLong("seed", new Random().nextLong());
    Random random = new Random(seed);
    for (int trial = 0; trial < Integer.getInteger("trials", 3); trial++) {
      int tasks = STAGES * shards;
      Stage faulty = new ShuffleLosingStage(1 + random.nextInt(tasks), 1 + random.nextInt(tasks));
      TASKS.set(0);
      List<Map<String, Long>> tallies = new ArrayList<>();
      try (SparkWorkers workers = workers(shards)) {
        for (int stage = 0; stage < STAGES; stage++) {
          tallies.add(workers.run(faulty).sums());
        }
      }
      assertThat(tallies).as("seed %d", seed).isEqualTo(inAPlainLoop(shards));
      assertThat(TASKS.get()).as("seed %d", seed).isGreaterThan(tasks);
    }
  }

  @Test
  void noTaskOfAFailedAttemptOutlivesItsShuffleFiles() throws InterruptedException {
    try (SparkWorkers workers = workers(TWO_HOPS_ABOVE)) {
      workers.run(NOTHING);
      TASKS.set(0);
      workers.run(new ZombieStage());
      assertThat(ZombieStage.KILLED.getCount()).isOne();
    }
    ZombieStage.KILLED.await();
  }

  @Test
  void aStageThatIsNotPureFailsTheEpochWhenItRunsAgain() throws IOException {
    Stage impure =
        (shard, exchange, counters) -> exchange.send(1, 0).bytes(new byte[TASKS.incrementAndGet()]);
    try (SparkWorkers workers = workers(2)) {
      workers.run(impure);
      deleteShuffleFiles();
      assertThatThrownBy(() -> workers.run(NOTHING)).hasMessageContaining("not deterministic");
    }
  }

  @Test
  void withManyShardsLightMailReachesAShardFromFewRelays() {
    int shards = 400;
    ShuffleLayout layout = ShuffleLayout.of(Collections.nCopies(shards, ""), 1, new SparkConf());
    assertThat(layout.route(1 << 10)).isEqualTo(ShuffleLayout.Delivery.PIGGYBACK);
    assertThat(layout.route(1 << 20)).isEqualTo(ShuffleLayout.Delivery.RELAYED);
    assertThat(layout.route(100 << 20)).isEqualTo(ShuffleLayout.Delivery.DIRECT);
    assertThat(
            IntStream.range(0, shards)
                .map(from -> layout.relayPartition(new Packet(from, 7, 0, 0, new byte[0])))
                .distinct())
        .hasSize(10);
  }

  /** It would not end if Spark followed every path of the lineage. */
  @Test
  void aLongEpochCanBeClosed() {
    try (SparkWorkers workers = workers(2)) {
      for (int stage = 0; stage < 50; stage++) {
        workers.run(NOTHING);
      }
    }
  }

  @Test
  void writesThatAnExecutorHasDroppedAreReadFromTheShuffle() {
    Stage evicting =
        (shard, exchange, counters) -> WriteCache.put(new WriteCache.StageKey(0, 0), 0, null);
    List<Map<String, Long>> tallies = new ArrayList<>();
    try (SparkWorkers workers = workers(TWO_HOPS_ABOVE)) {
      for (int stage = 0; stage < STAGES; stage++) {
        tallies.add(workers.run(evicting).sums());
      }
    }
    assertThat(tallies).isEqualTo(inAPlainLoop(TWO_HOPS_ABOVE));
  }

  @Test
  void anExecutorHasOneRelayAndFetchesFromFewOthers() {
    List<String> executors = IntStream.range(0, 400).mapToObj(shard -> "" + shard % 100).toList();
    RelayGrid grid = new RelayGrid(executors, 135, 4);
    Map<String, Set<String>> sources = new HashMap<>();
    for (int from = 0; from < executors.size(); from++) {
      for (int to = 0; to < executors.size(); to++) {
        int relay = grid.relayOf(new Packet(from, to, 0, 0, new byte[0]));
        String via = executors.get(grid.hostShardOf(relay));
        sources.computeIfAbsent(via, any -> new HashSet<>()).add(executors.get(from));
        sources.computeIfAbsent(executors.get(to), any -> new HashSet<>()).add(via);
      }
    }
    assertThat(sources.values()).allSatisfy(set -> assertThat(set).hasSizeLessThanOrEqualTo(20));
    assertThat(IntStream.range(0, grid.size()).map(grid::hostShardOf).mapToObj(executors::get))
        .doesNotHaveDuplicates();
  }

  @Test
  void aRelayThatHandsItsMailOnInPartsLosesNone() {
    List<Packet> packets =
        IntStream.range(0, 100).mapToObj(i -> new Packet(i, i % 3, 0, 0, new byte[i])).toList();
    List<Tuple2<Integer, byte[]>> batches = new ArrayList<>();
    PacketBatches.regroup(PacketBatches.encode(packets, Packet::from), Packet::to, 500)
        .forEachRemaining(batches::add);
    assertThat(batches)
        .hasSizeGreaterThan(3)
        .allSatisfy(batch -> assertThat(decode(batch._2())).allMatch(p -> p.to() == batch._1()));
    assertThat(batches.stream().flatMap(batch -> decode(batch._2()).stream()).map(Packet::from))
        .containsExactlyInAnyOrderElementsOf(packets.stream().map(Packet::from).toList());
  }

  @Test
  void aFailingStageNamesItsCause() {
    Stage failing =
        (shard, exchange, counters) -> {
          throw new UncheckedIOException(new IOException("No space left on device"));
        };
    try (SparkWorkers workers = workers(2)) {
      assertThatThrownBy(() -> workers.run(failing))
          .isInstanceOf(StageFailedException.class)
          .hasMessageEndingWith("No space left on device");
    }
  }

  @Test
  void aBatchThatIsChangedOrCutShortAnywhereIsRefused() {
    Packet packet = new Packet(1, 2, 3, 4, new byte[] {5, 6});
    byte[] batch = PacketBatches.encode(List.of(packet), Packet::to).next()._2();
    assertThat(decode(batch)).singleElement().usingRecursiveComparison().isEqualTo(packet);
    for (int at = 0; at < batch.length; at++) {
      byte[] changed = batch.clone();
      changed[at] ^= 1;
      byte[] head = Arrays.copyOf(batch, at);
      byte[] tail = Arrays.copyOfRange(batch, at + 1, batch.length);
      assertThatThrownBy(() -> decode(changed)).hasMessageContaining("corrupt");
      assertThatThrownBy(() -> decode(head)).isInstanceOf(RuntimeException.class);
      assertThatThrownBy(() -> decode(tail)).isInstanceOf(RuntimeException.class);
    }
  }

  private static List<Packet> decode(byte[] batch) {
    List<Packet> packets = new ArrayList<>();
    PacketBatches.decode(batch, packets);
    return packets;
  }

  private static SparkWorkers workers(int shards) {
    List<ShardRunner> runners =
        IntStream.range(0, shards)
            .<ShardRunner>mapToObj(s -> new DigestingRunner(s, shards))
            .toList();
    return new SparkWorkers(spark.parallelize(runners, shards));
  }

  private static List<Map<String, Long>> inAPlainLoop(int shards) {
    List<List<byte[]>> writes =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(shards).toList();
    List<Map<String, Long>> tallies = new ArrayList<>();
    List<Packet> mail = List.of();
    for (int stage = 0; stage < STAGES; stage++) {
      Counters counters = new Counters();
      List<Packet> sent = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        int to = shard;
        List<Packet> received = mail.stream().filter(packet -> packet.to() == to).toList();
        ShardRunner.Result result =
            new DigestingRunner(shard, shards).run(NOTHING, writes.get(shard), received);
        if (result.writes().length > 0) {
          writes.get(shard).add(result.writes());
        }
        sent.addAll(result.sent());
        counters.add(result.counters());
      }
      mail = sent;
      tallies.add(counters.sums());
    }
    return tallies;
  }

  private static void deleteShuffleFiles() throws IOException {
    for (Path file : shuffleFiles()) {
      Files.deleteIfExists(file);
    }
  }

  private static List<Path> shuffleFiles() throws IOException {
    try (Stream<Path> files = Files.walk(scratch)) {
      return files.filter(file -> file.getFileName().toString().startsWith("shuffle_")).toList();
    } catch (UncheckedIOException deletedMeanwhile) {
      return shuffleFiles();
    }
  }
}
