package coref.store.log;

import static coref.store.log.NamePartitioner.PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class NamePartitionerTest {
  private static final int MENTIONS = 4000;

  @Test
  void requestsAgreeOnThePartitionOfANameHoweverItIsWritten() {
    Map<String, Integer> first = partitionsById(partition(i -> word(i) + " " + word(~i)));
    // Only half of the people are the same, so the requests' quantiles differ.
    Map<String, Integer> second =
        partitionsById(
            partition(i -> word(i % 2 == 0 ? ~i : MENTIONS + i) + ", " + word(i) + " A."));
    long agreeing = 0;
    for (int i = 0; i < MENTIONS; i += 2) {
      agreeing += first.get("m" + i).equals(second.get("m" + i)) ? 1 : 0;
    }
    assertThat(agreeing).isGreaterThan(MENTIONS / 2 * 95 / 100);
  }

  @Test
  void aNameOnHalfOfTheMentionsMakesNoPartitionMuchLarger() {
    List<LogEntry> batches = partition(i -> i % 2 == 0 ? "Wei Wang" : word(i) + " " + word(~i));
    assertThat(partitionsById(batches)).hasSize(MENTIONS);
    assertThat(batches)
        .hasSize(PARTITIONS)
        .allMatch(batch -> batch.mentions() <= 1.5 * MENTIONS / PARTITIONS);
  }

  private static List<LogEntry> partition(IntFunction<String> names) {
    NamePartitioner partitioner = new NamePartitioner();
    for (int i = 0; i < MENTIONS; i++) {
      partitioner.add(
          new Mention("m" + i, null, Mention.Type.PERSON, names.apply(i), Map.of(), null));
    }
    return partitioner.take();
  }

  private static Map<String, Integer> partitionsById(List<LogEntry> batches) {
    Map<String, Integer> partitions = new HashMap<>();
    for (int i = 0; i < batches.size(); i++) {
      int partition = i;
      batches.get(i).forEach(mention -> partitions.put(mention.id(), partition), event -> {});
    }
    return partitions;
  }

  private static String word(int seed) {
    return new Random(seed * 7919L)
        .ints(4, 0, 10)
        .mapToObj(consonant -> "bdfklmnprs".charAt(consonant) + "a")
        .collect(Collectors.joining());
  }
}
