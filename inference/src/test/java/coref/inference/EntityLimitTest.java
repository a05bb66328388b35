package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.MemoryModels;
import coref.inference.context.Settings;
import coref.inference.dataflow.LocalWorkers;
import coref.inference.dataflow.Pipeline;
import coref.inference.schema.Resolution;
import coref.model.mentions.Mention;
import coref.model.mentions.Mention.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EntityLimitTest {
  @Test
  void anEntityThatIsAtItsLimitOfBytesAcceptsNoMoreMentions() {
    assertThat(entitiesOfOnePerson(Settings.STANDARD)).isOne();
    assertThat(entitiesOfOnePerson(Settings.STANDARD.withTaskBytes(2000))).isBetween(2L, 15L);
  }

  @Test
  void publishedEntitiesThatAreTooLargeToMoveDoNotMerge() {
    Map<String, String> one = Map.of("identifier", "40417735", "address", "17 polwick Road");
    Map<String, String> other = Map.of("birth_date", "1961-03-14", "email", "mo@dorsen.example");
    Map<String, String> both = new HashMap<>(one);
    both.putAll(other);
    List<Mention> apart = new ArrayList<>(copies("a", "Maria Okafor", one));
    apart.addAll(copies("b", "Maria Lindqvist", other));
    List<Mention> links = new ArrayList<>(copies("c", "Maria Okafor", both));
    links.addAll(copies("d", "Maria Lindqvist", both));
    Settings small = Settings.STANDARD.withTaskBytes(8 << 10);

    assertThat(entitiesAfter(List.of(apart), Settings.STANDARD)).isEqualTo(2);
    assertThat(entitiesAfter(List.of(apart, links), Settings.STANDARD)).isOne();
    assertThat(entitiesAfter(List.of(apart, links), small)).isEqualTo(2);
  }

  private static List<Mention> copies(String prefix, String name, Map<String, String> attrs) {
    return IntStream.range(0, 8)
        .mapToObj(i -> new Mention(prefix + i, null, Type.PERSON, name, attrs, null))
        .toList();
  }

  private static long entitiesOfOnePerson(Settings settings) {
    Mention model = new People(1).mention("m", 0, 0);
    return entitiesAfter(
        IntStream.range(0, 30)
            .mapToObj(
                i -> new Mention("m" + i, null, model.type(), model.name(), model.attrs(), null))
            .map(List::of)
            .toList(),
        settings);
  }

  private static long entitiesAfter(List<List<Mention>> epochs, Settings settings) {
    Distributor distributor = new Distributor(new MemoryModels(), settings, People.MODEL);
    Resolution resolution = Resolution.EMPTY;
    try (LocalWorkers workers = new LocalWorkers(2, 1)) {
      for (List<Mention> mentions : epochs) {
        Pipeline pipeline = new Pipeline(workers);
        resolution =
            distributor.advance(pipeline, resolution, People.source(mentions), false).resolution();
        pipeline.flush();
        workers.endEpoch();
      }
    }
    return resolution.entities();
  }
}
