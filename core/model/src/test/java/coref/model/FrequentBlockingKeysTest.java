package coref.model;

import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** In a vast corpus a name's own key leads nowhere, so two mentions must share a narrower one. */
final class FrequentBlockingKeysTest {
  private static final Model MODEL = vast();
  private static final String[] HOME = {"address", "12 Fenwick Road", "postcode", "P777001"};

  private static Model vast() {
    TrainingSample sample = TestRegister.sample(new TestRegister(1).households(150));
    sample.extrapolate(1_000_000);
    return Model.fit(sample, TestRegister::partition);
  }

  @Test
  void aHomeFindsTheEntityUnderASecondFamilyName() {
    Set<Long> narrow = shared(person("John Okafor", HOME), person("John Okafor Delgado", HOME));
    narrow.removeAll(keys(person("Mary Okafor", HOME)));
    narrow.removeAll(keys(person("John Okafor", "address", "3 Alder Road", "postcode", "P123")));
    assertThat(narrow).isNotEmpty();
  }

  @Test
  void aMiddleNameDividesTheNamesakes() {
    Set<Long> narrow = shared(person("John Paul Okafor"), person("John P. Okafor"));
    narrow.removeAll(keys(person("John David Okafor")));
    assertThat(narrow).isNotEmpty();
  }

  private static Set<Long> shared(Mention one, Mention other) {
    Set<Long> keys = keys(one);
    keys.retainAll(keys(other));
    return keys;
  }

  private static Set<Long> keys(Mention mention) {
    return Arrays.stream(MODEL.summarize(mention).keys()).boxed().collect(Collectors.toSet());
  }
}
