package coref.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Channel;
import coref.dataflow.ChannelException;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.MemoryBudget;
import coref.dataflow.Packet;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Tuple2;

/** The stages on Spark, in one JVM. The acceptance tests have real executors. */
@Timeout(120)
@Tag("slow")
final class SparkWorkersTest {
  private static final int TWO_HOPS_ABOVE = 4;
  private static final int STAGES = 5;
  private static final Channel<Long> NUMBERS = Channel.ofLong("numbers");
  private static final Channel<byte[]> FILLER = Channel.ofBytes("filler");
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
      SplittableRandom[] random = {null};
      Stage digesting =
          Stage.of(
              new Channels().reads(NUMBERS).discards(FILLER).sends(NUMBERS),
              (rows, exchange, counters) -> {
                exchange.forEach(NUMBERS, (key, number) -> digest[0] = 31 * digest[0] + number);
                random[0] = new SplittableRandom(digest[0]);
                for (int i = 0; i < (shard % 2 == 1 ? 2_000 : shard % 4 == 0 ? 20 : 5); i++) {
                  exchange.send(NUMBERS, Sharding.key(random[0].nextLong()), random[0].nextLong());
                }
                counters.add("digest of " + shard, digest[0]);
              });
      Counters counters = new Counters();
      List<Packet> sent =
          new Exchange(shard, new Sharding(shards), received, new MemoryBudget())
              .run(digesting.then(stage), null, counters);
      byte[] writes =
          random[0].nextBoolean() ? new byte[0] : new ByteWriter().fixed64(digest[0]).toBytes();
      return new Result(writes, sent, counters);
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
                .set(ShuffleLayout.MAX_PIGGYBACK, "200b")
                .set(ShuffleLayout.MIN_DIRECT_BLOCK, "1k"));
  }

  /** A count that is still running would run its stage again once the next test deletes files. */
  @AfterEach
  void awaitJobs() throws InterruptedException {
    while (spark.statusTracker().getActiveJobIds().length > 0) {
      Thread.sleep(20);
    }
  }

  @AfterAll
  static void stop() {
    spark.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, TWO_HOPS_ABOVE, 11})
  void talliesAreThoseOfAPlainLoop(int shards) throws Exception {
    List<Map<String, Long>> tallies = new ArrayList<>();
    SparkWorkers workers = workers(shards);
    for (int stage = 0; stage < STAGES; stage++) {
      tallies.add(workers.run(NOTHING).sums());
    }
    assertThat(shuffleFiles()).isNotEmpty();
    assertThat(tallies).isEqualTo(inAPlainLoop(shards));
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
      SparkWorkers workers = workers(shards);
      for (int stage = 0; stage < STAGES; stage++) {
        tallies.add(workers.run(faulty).sums());
      }
      assertThat(tallies).as("seed %d", seed).isEqualTo(inAPlainLoop(shards));
      assertThat(TASKS.get()).as("seed %d", seed).isGreaterThan(tasks);
    }
  }

  @Test
  void aStageThatIsNotPureFailsTheEpochWhenItRunsAgain() throws IOException {
    Stage impure =
        Stage.of(
            new Channels().maySend(FILLER),
            (shard, exchange, counters) ->
                exchange.send(FILLER, 0, new byte[TASKS.incrementAndGet()]));
    SparkWorkers workers = workers(2);
    workers.run(impure);
    deleteShuffleFiles();
    assertThatThrownBy(() -> workers.run(NOTHING)).hasMessageContaining("not deterministic");
  }

  @Test
  void aStageThatDoesNotReadWhatTheOneBeforeDeclaresIsRefused() {
    SparkWorkers workers = workers(2);
    workers.run(Stage.of(new Channels().sends(FILLER), NOTHING));
    assertThatThrownBy(() -> workers.run(NOTHING)).isInstanceOf(ChannelException.class);
  }

  @Test
  void withManyShardsLightMailReachesAShardFromFewRelays() {
    int shards = 400;
    ShuffleLayout layout = ShuffleLayout.of(shards, 1, new SparkConf());
    assertThat(layout.route(1 << 10)).isEqualTo(ShuffleLayout.Delivery.PIGGYBACK);
    assertThat(layout.route(1 << 20)).isEqualTo(ShuffleLayout.Delivery.RELAYED);
    assertThat(layout.route(100 << 20)).isEqualTo(ShuffleLayout.Delivery.DIRECT);
    assertThat(
            IntStream.range(0, shards)
                .map(from -> layout.relayPartition(new Packet(from, 7, 0, 0, new byte[0])))
                .distinct())
        .hasSize(10);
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
    SparkWorkers workers = workers(2);
    assertThatThrownBy(() -> workers.run(failing))
        .isInstanceOf(StageFailedException.class)
        .hasMessageEndingWith("No space left on device");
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
