package coref.inference.stages.fitting;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.inference.TestPopulation;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.ModelStore;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class NewSourceDetectorTest {
  private final TestPopulation people = new TestPopulation(TestPopulation.seed());
  private final ModelStore models = new InMemoryModelStore();

  @Test
  void oldKeysThatNeverCameTogetherCallForAFitHoweverMuchHasComeBefore() {
    TrainingSample sample = new TrainingSample(1);
    ordinary(1500).forEach(sample::offer);
    Model model = ModelFitter.fit(new TrainingSampleBySource(sample.sources(), List.of(sample)));
    ModelRef fitted = new ModelRef(model.version(), models.save(model), 1500, 0, 1500);
    fitted = after(fitted, ordinary(20_000));
    assertThat(NewSourceDetector.needsRefit(fitted, models, 21_500)).isFalse();

    Map<String, String> all = Map.of("address", "1 Mill Lane", "birth_date", "1971", "city", "Ely");
    List<Mention> other = ordinary(1000).stream().map(m -> with(m, all)).toList();
    assertThat(model.kindOf(other.get(0))).isEqualTo(Model.MAIN_SOURCE);
    assertThat(NewSourceDetector.needsRefit(after(fitted, other), models, 22_500)).isTrue();
  }

  /** None has all of an address, a birth date and a city, but any two come together. */
  private List<Mention> ordinary(int count) {
    return people.mentions("m", count, 300).stream()
        .map(
            m -> {
              Map<String, String> attrs = new HashMap<>(m.attrs());
              attrs.remove(
                  List.of("address", "birth_date", "city")
                      .get(Math.floorMod(m.id().hashCode(), 3)));
              if (m.id().endsWith("00")) {
                attrs.put("gender", "f");
              }
              return with(m, attrs);
            })
        .toList();
  }

  private static Mention with(Mention mention, Map<String, String> attrs) {
    return new Mention(mention.id(), null, mention.type(), mention.name(), attrs, null);
  }

  private ModelRef after(ModelRef fitted, List<Mention> mentions) {
    Counters counters = new Counters();
    for (int handle = 0; handle < mentions.size(); handle++) {
      NewSourceDetector.count(
          handle, mentions.get(handle), models.load(fitted.address()), counters);
    }
    return NewSourceDetector.add(fitted, counters, mentions.size(), models);
  }
}
