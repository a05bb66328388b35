package coref.inference.stages.admission;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.People;
import coref.inference.context.Counts;
import coref.inference.dataflow.LocalWorkers;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Tally;
import coref.model.mentions.Mention;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class AdmitTest {
  private static final int LONG = 100_000;

  @Test
  void aLongBodyIsNotReadAgainForEachOfItsRivals() {
    List<Mention> bodies = new ArrayList<>(List.of(body("A".repeat(LONG), 1000)));
    for (int i = 0; i < 1000; i++) {
      bodies.add(body("B" + i, 1000));
      bodies.add(body("C", i));
    }
    try (LocalWorkers workers = new LocalWorkers(1, 1)) {
      workers.run(new Read(People.source(bodies), Integer.MAX_VALUE, null));
      Tally tally =
          workers.run((shard, mail, sums) -> new Admit(0).run(metered(shard, sums), mail, sums));
      assertThat(tally.get(Counts.CONFLICTS)).isEqualTo(1000);
      assertThat(tally.get("read")).isLessThan(5 * LONG);
    }
  }

  private static Mention body(String name, long revision) {
    return new Mention("x", null, Mention.Type.PERSON, name, Map.of(), null, revision, Map.of());
  }

  /** The shard, tallying the bytes of the rows that it returns. */
  private static Shard metered(Shard shard, Tally tally) {
    return (Shard)
        Proxy.newProxyInstance(
            Shard.class.getClassLoader(),
            new Class<?>[] {Shard.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(shard, arguments);
              tally.add("read", result instanceof byte[] row ? row.length : 0);
              return result;
            });
  }
}
