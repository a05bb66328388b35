package coref.model;

import static coref.model.TestRegister.company;
import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NamelessMentionsTest {
  private static final Model MODEL = fit();

  /** Each name has 30 addresses. */
  private static Model fit() {
    TestRegister register = new TestRegister(1);
    List<Mention> mentions = new ArrayList<>(register.households(150));
    for (int i = 0; i < 30; i++) {
      String address = (1 + i) + " " + register.word() + " Road";
      mentions.add(person("CURRENT OWNER", "address", address));
      mentions.add(person("Eigentümer", "address", address));
      mentions.add(company("Not On Record", "address", address));
      mentions.add(company("Brenzo Bahn", "address", address));
      mentions.add(company("Zenith Stores Ltd", "address", address));
      mentions.add(company("Dunkelbrot", "address", address, "website", "dunkelbrot.example"));
      mentions.add(person("Ivo Kranzler", "address", address, "phone", "0113 496 0123"));
      mentions.add(person("Boris Quill", "address", address, "birth_date", "1971-04-09"));
      mentions.add(person("John Smith", "address", address));
      mentions.add(person(register.word() + " Smith", "address", address));
    }
    for (int i = 0; i < 250; i++) {
      String address = (1 + i) + " " + register.word() + " Road";
      mentions.add(company(i < 3 ? "Quorbucks Ltd" : "Quorbucks", "address", address));
    }
    return Model.fromBytes(TestRegister.fit(mentions).toBytes());
  }

  @ParameterizedTest
  @CsvSource({
    "PERSON, CURRENT OWNER, true",
    "PERSON, 'Owner, Current', true",
    "PERSON, Eigentümer, true",
    "COMPANY, Not On Record, true",
    "COMPANY, Zenith Stores Ltd, false",
    "COMPANY, Brenzo Bahn, false",
    "COMPANY, Quorbucks, false",
    "COMPANY, Dunkelbrot, false",
    "PERSON, Ivo Kranzler, false",
    "PERSON, Boris Quill, false",
    "PERSON, John Smith, false"
  })
  void theFitFindsTheNamesThatStandForNobody(Mention.Type type, String name, boolean nobody) {
    Mention mention = new Mention("a", null, type, name, Map.of(), null);
    assertThat(MODEL.reader().features(mention).name().isMissing()).isEqualTo(nobody);
  }

  private static long gainOfNeighbours(Model model, String name) {
    String[] one = {"address", "1 Vexley Lane", "city", "Little Snoring", "postcode", "NR21 0AA"};
    String[] other = {"address", "9 Vexley Lane", "city", "Little Snoring", "postcode", "NR21 0AA"};
    return model.summarize(person(name, one)).gain(model.summarize(person(name, other)));
  }

  @Test
  void namelessNeighboursStayApart() {
    assertThat(gainOfNeighbours(MODEL, "Unknown")).isNegative();
    assertThat(gainOfNeighbours(MODEL, "Current Owner")).isNegative();
  }

  @Test
  void aChainIsNotCountedByTheAddressesOfItsBranches() {
    assertThat(ValueOccurrence.of(company("Brenzo", "address", "1 Vexley Lane"), MODEL)).isEmpty();
    assertThat(ValueOccurrence.of(company("Cash Customer", "address", "1 Vexley Lane"), MODEL))
        .hasSize(1);
  }

  @Test
  void aRoleThatComesAfterTheFitIsCountedByItsAddressesAndThenJoinsNoNeighbours() {
    List<ValueOccurrence> uses =
        List.of(
            ValueOccurrence.of(person("Occupant", "address", "1 Vexley Lane"), MODEL).get(0),
            ValueOccurrence.of(person("Occupant", "address", "7 Quarry Road"), MODEL).get(0));
    assertThat(uses.get(0).value()).isEqualTo(uses.get(1).value());
    assertThat(uses.get(0).entityHint()).isNotEqualTo(uses.get(1).entityHint());
    Model amended = MODEL.with(CommonValues.NONE.with(Map.of(uses.get(0).value(), 64L)));
    assertThat(gainOfNeighbours(MODEL, "Occupant")).isPositive();
    assertThat(gainOfNeighbours(amended, "Occupant")).isNegative();
  }
}
