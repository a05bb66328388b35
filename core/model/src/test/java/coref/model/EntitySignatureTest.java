package coref.model;

import static coref.model.TestRegister.company;
import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.factors.EntitySignature;
import coref.model.mentions.Mention;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntitySignatureTest {
  private static final Model MODEL = TestRegister.fit(new TestRegister(1).households(400));

  private static int mismatches(Mention one, Mention... entity) {
    return EntitySignature.mismatches(
        MODEL.summarize(one).signature(), TestRegister.sum(MODEL, List.of(entity)).signature());
  }

  @ParameterizedTest
  @CsvSource({
    "Maria Okafor, M. Okafor, 0",
    "Maria Okafor, Okafor Maria, 0",
    "Maria Lopez Diaz, Maria Lopez, 0",
    "Robert Hale, Bob Hale, 0",
    "Yuri Kozlov, Iouri Cozlov, 0",
    "Maria Okafor, Okafor, 0",
    "Maria Okafor, David Okafor, 1",
    "Maria Okafor, David Hale, 2"
  })
  void namesMismatchByTheInitialsThatTheyDoNotShare(String one, String other, int expected) {
    assertThat(mismatches(person(one), person(other))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1961, 0", "1961-08-14, 0", "1967-03-14, 0", "1967-08-14, 1", "1967, 1"})
  void birthDatesMismatchUnlessOneTypoExplainsThem(String date, int expected) {
    assertThat(mismatches(born("1961-03-14"), born(date))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1961-03-02, 0", "1961, 0", "1961-08-14, 2", "1967-03-14, 2"})
  void aStrictCountAlsoHasWhatATypoMayHaveCaused(String date, int expected) {
    assertThat(
            EntitySignature.strictMismatches(signature(born("1961-03-14")), signature(born(date))))
        .isEqualTo(expected);
  }

  @Test
  void aStrictCountIsHighestForRelatives() {
    Mention brother = person("Lucas Okafor", "birth_date", "1967-08-02");

    assertThat(EntitySignature.strictMismatches(signature(born("1961-03-14")), signature(brother)))
        .isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"1961-03-02, -4", "1961-08-14, -1", "1967-03-14, 0", "1967-08-14, 3"})
  void anEqualYearOfBirthLowersTheDoubtAndAnotherMonthRaisesIt(String date, int expected) {
    assertThat(EntitySignature.doubt(signature(born("1961-03-14")), signature(born(date))))
        .isEqualTo(expected);
  }

  @Test
  void onlyTheInitialsThatTheOtherLacksAreDoubted() {
    int plain = signature(person("Maria Okafor"));
    int fuller = signature(person("Maria Teresa Okafor"));

    assertThat(EntitySignature.doubt(plain, fuller)).isZero();
    assertThat(EntitySignature.doubt(fuller, plain)).isOne();
    assertThat(EntitySignature.doubt(fuller, signature(person("Maria Sofia Okafor")))).isEqualTo(3);
  }

  private static int signature(Mention mention) {
    return MODEL.summarize(mention).signature();
  }

  @Test
  void anEntityWithRivalDatesMatchesAnyDate() {
    assertThat(mismatches(born("1990-11-02"), born("1961-03-14"), born("1934-08-27"))).isZero();
  }

  @Test
  void anEntityMatchesEachOfItsNames() {
    Mention[] renamed = {company("Apex Solar"), company("Helios Grid")};
    assertThat(mismatches(renamed[0], renamed)).isZero();
    assertThat(mismatches(renamed[1], renamed)).isZero();
  }

  private static Mention born(String date) {
    return person("Maria Okafor", "birth_date", date);
  }
}
