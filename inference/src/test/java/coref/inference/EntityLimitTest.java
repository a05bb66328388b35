package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.dataflow.FusingWorkers;
import coref.inference.dataflow.InMemoryWorkers;
import coref.inference.schema.ResolutionState;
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
    assertThat(entitiesOfOnePerson(InferenceSettings.STANDARD)).isOne();
    assertThat(entitiesOfOnePerson(InferenceSettings.STANDARD.withTaskBytes(2000)))
        .isBetween(2L, 15L);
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
    InferenceSettings small = InferenceSettings.STANDARD.withTaskBytes(8 << 10);

    assertThat(entitiesAfter(List.of(apart), InferenceSettings.STANDARD)).isEqualTo(2);
    assertThat(entitiesAfter(List.of(apart, links), InferenceSettings.STANDARD)).isOne();
    assertThat(entitiesAfter(List.of(apart, links), small)).isEqualTo(2);
  }

  private static List<Mention> copies(String prefix, String name, Map<String, String> attrs) {
    return IntStream.range(0, 8)
        .mapToObj(i -> new Mention(prefix + i, null, Type.PERSON, name, attrs, null))
        .toList();
  }

  private static long entitiesOfOnePerson(InferenceSettings settings) {
    Mention model = new TestPopulation(1).mention("m", 0, 0);
    return entitiesAfter(
        IntStream.range(0, 30)
            .mapToObj(
                i -> new Mention("m" + i, null, model.type(), model.name(), model.attrs(), null))
            .map(List::of)
            .toList(),
        settings);
  }

  private static long entitiesAfter(List<List<Mention>> epochs, InferenceSettings settings) {
    EpochResolver resolver =
        new EpochResolver(new InMemoryModelStore(), settings, TestPopulation.MODEL);
    ResolutionState resolution = ResolutionState.EMPTY;
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      for (List<Mention> mentions : epochs) {
        FusingWorkers pipeline = new FusingWorkers(workers);
        resolution =
            resolver
                .runEpoch(pipeline, resolution, TestPopulation.source(mentions), false)
                .resolution();
        pipeline.flush();
        workers.endEpoch();
      }
    }
    return resolution.entities();
  }
}
