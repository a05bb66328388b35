package coref.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.stage.Mail;
import coref.inference.stage.Packet;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine in one JVM. The cluster's tests have real executors fail under it. */
@Timeout(120)
final class SparkWorkersTest {
  private static final int TWO_HOPS_ABOVE = 4;
  private static final int STAGES = 5;
  private static final Stage NOTHING = (shard, mail, tally) -> {};

  @TempDir static Path scratch;
  private static JavaSparkContext spark;

  /** Its output depends on every earlier write and message. Odd shards send enough for one hop. */
  private record Digesting(int shard, int shards) implements ShardRunner {
    @Override
    public Result run(Stage stage, List<byte[]> earlierWrites, List<Packet> received) {
      long[] digest = {shard};
      earlierWrites.forEach(writes -> digest[0] = 31 * digest[0] + Arrays.hashCode(writes));
      Mail mail = new Mail(shard, new Sharding(shards), received);
      mail.each(0, (key, in) -> digest[0] = 31 * digest[0] + in.fixed64());
      SplittableRandom random = new SplittableRandom(digest[0]);
      for (int i = 0; i < (shard % 2 == 0 ? 20 : 2_000); i++) {
        mail.post(0, Sharding.key(random.nextLong())).fixed64(random.nextLong());
      }
      Tally tally = new Tally();
      tally.add("digest of " + shard, digest[0]);
      stage.run(null, mail, tally);
      byte[] writes =
          random.nextBoolean() ? new byte[0] : new ByteWriter().fixed64(digest[0]).toBytes();
      return new Result(writes, mail.close(), tally);
    }
  }

  @BeforeAll
  static void start() {
    spark =
        new JavaSparkContext(
            new SparkConf()
                .setMaster("local[2]")
                .setAppName("test")
                .set("spark.ui.enabled", "false")
                .set("spark.driver.host", "127.0.0.1")
                .set("spark.log.level", "OFF")
                .set("spark.local.dir", scratch.toString())
                .set(ShuffleLayout.TWO_HOPS_ABOVE, "" + TWO_HOPS_ABOVE)
                .set(ShuffleLayout.SHARDS_PER_RELAY, "1")
                .set(ShuffleLayout.MIN_DIRECT_BLOCK, "1k"));
  }

  @AfterAll
  static void stop() {
    spark.close();
  }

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

  @Test
  void aFailingStageNamesItsCause() {
    Stage failing =
        (shard, mail, tally) -> {
          throw new UncheckedIOException(new IOException("No space left on device"));
        };
    try (SparkWorkers workers = workers(2)) {
      assertThatThrownBy(() -> workers.run(failing))
          .isInstanceOf(StageFailedException.class)
          .hasMessageEndingWith("No space left on device");
    }
  }

  @Test
  void aCorruptBatchIsRefused() {
    Packet packet = new Packet(1, 2, 3, 4, new byte[] {5, 6});
    byte[] batch = PacketBatches.encode(List.of(packet), Packet::to).next()._2();
    batch[batch.length - 1]++;
    assertThatThrownBy(() -> PacketBatches.decode(List.of(batch).iterator()))
        .hasMessageContaining("corrupt");
  }

  private static SparkWorkers workers(int shards) {
    List<ShardRunner> runners =
        IntStream.range(0, shards).<ShardRunner>mapToObj(s -> new Digesting(s, shards)).toList();
    return new SparkWorkers(spark.parallelize(runners, shards));
  }

  private static List<Map<String, Long>> inAPlainLoop(int shards) {
    List<List<byte[]>> writes =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(shards).toList();
    List<Map<String, Long>> tallies = new ArrayList<>();
    List<Packet> mail = List.of();
    for (int stage = 0; stage < STAGES; stage++) {
      Tally tally = new Tally();
      List<Packet> sent = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        int to = shard;
        List<Packet> received = mail.stream().filter(packet -> packet.to() == to).toList();
        ShardRunner.Result result =
            new Digesting(shard, shards).run(NOTHING, writes.get(shard), received);
        if (result.writes().length > 0) {
          writes.get(shard).add(result.writes());
        }
        sent.addAll(result.sent());
        tally.add(result.tally());
      }
      mail = sent;
      tallies.add(tally.sums());
    }
    return tallies;
  }

  private static List<Path> shuffleFiles() throws IOException {
    try (Stream<Path> files = Files.walk(scratch)) {
      return files.filter(file -> file.getFileName().toString().startsWith("shuffle_")).toList();
    } catch (UncheckedIOException deletedMeanwhile) {
      return shuffleFiles();
    }
  }
}
