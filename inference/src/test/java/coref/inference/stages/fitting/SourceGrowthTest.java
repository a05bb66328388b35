package coref.inference.stages.fitting;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.People;
import coref.inference.context.MemoryModels;
import coref.inference.context.Models;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Resolution.Fitted;
import coref.model.Model;
import coref.model.Sample;
import coref.model.SampleBySource;
import coref.model.mentions.Mention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SourceGrowthTest {
  private final People people = new People(People.seed());
  private final Models models = new MemoryModels();

  @Test
  void oldKeysThatNeverCameTogetherCallForAFitHoweverMuchHasComeBefore() {
    Sample sample = new Sample(1);
    ordinary(1500).forEach(sample::offer);
    Model model = Fitting.fit(new SampleBySource(sample.sources(), List.of(sample)));
    Fitted fitted = new Fitted(model.version(), models.save(model), 1500, 0, 1500);
    fitted = after(fitted, ordinary(20_000));
    assertThat(SourceGrowth.callsForFit(fitted, models, 21_500)).isFalse();

    Map<String, String> both = Map.of("address", "1 Mill Lane", "birth_date", "1971");
    List<Mention> other = ordinary(1000).stream().map(m -> with(m, both)).toList();
    assertThat(model.kindOf(other.get(0))).isEqualTo(Model.MAIN_SOURCE);
    assertThat(SourceGrowth.callsForFit(after(fitted, other), models, 22_500)).isTrue();
  }

  /** None has both an address and a birth date. */
  private List<Mention> ordinary(int count) {
    return people.mentions("m", count, 300).stream()
        .map(
            m -> {
              Map<String, String> attrs = new HashMap<>(m.attrs());
              attrs.remove(m.id().hashCode() % 2 == 0 ? "address" : "birth_date");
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

  private Fitted after(Fitted fitted, List<Mention> mentions) {
    Tally tally = new Tally();
    for (int handle = 0; handle < mentions.size(); handle++) {
      SourceGrowth.count(handle, mentions.get(handle), models.load(fitted.address()), tally);
    }
    return SourceGrowth.add(fitted, tally, mentions.size(), models);
  }
}
