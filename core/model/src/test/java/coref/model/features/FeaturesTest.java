package coref.model.features;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.dates.DateParser;
import coref.model.mentions.Mention;
import coref.model.text.EditDistance;
import coref.model.text.Transliteration;
import coref.model.text.WordNormalizer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeaturesTest {
  private static final ParsedName MARIA = ParsedName.ofPerson("Maria Okafor");
  private static final ParsedName ZENITH = ParsedName.ofCompany("Zenith Ltd");

  @Test
  void anItemIsTheSameAloneAndInAList() {
    long alone = new FieldTokenizer().attribute(AttributeKey.of("classes"), "H04B").tokens()[0];
    assertThat(new FieldTokenizer().attribute(AttributeKey.of("classes"), "G06K; h04b").tokens())
        .contains(alone);
  }

  @Test
  void aPileOfMarksOnOneLetterIsCutShortAndTheTextAfterItIsRead() {
    String piled = "a" + "\u0301".repeat(1000) + "\u0316".repeat(1000) + " Lee";
    assertThat(Transliteration.withoutExcessMarks(piled)).hasSizeLessThan(40);
    assertThat(WordNormalizer.of(piled, 5)).containsExactly("a", "lee");
  }

  /** If either were quadratic, one such mention would hold an epoch up for hours. */
  @Test
  void aMegabyteOfDigitsOrOfLoneLettersIsReadInPassing() {
    assertThat(
            ContextFactExtractor.identifier("number " + "1".repeat(1 << 20) + "a", ZENITH, false))
        .isNull();
    assertThat(ParsedName.ofCompany("Apex Ltd (" + "a ".repeat(1 << 19)).words())
        .containsExactly("apex");
  }

  @Test
  void splittingWordsDoesNotMakeANameTooLong() {
    assertThat(ParsedName.ofPerson("Abdulrahman ".repeat(30)).words())
        .hasSize(ParsedName.MAX_WORDS);
  }

  /** Unicode 15 made this letter lower case, so Java 17 and Java 25 disagree on it. */
  @Test
  void theOrderOfANameDoesNotDependOnTheJvmsTables() {
    assertThat(ParsedName.ofPerson("A\u10fcCD John").words()).endsWith("john");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1971-04-09     | 19710409
          19710409       | 19710409
          9/4/1971       | 19710409
          04/29/1971     | 19710429
          9th April 1971 | 19710409
          Apr 9, 1971    | 19710409
          1971-04-00     | 197104
          1971           | 1971
          spring         |
          09041971       | 19710409
          04291971       | 19710429
          19041971       | 19710419
          041971         | 197104
          09APR1971      | 19710409
          9.IV.1971      | 19710409
          9/4/71         | 19710409
          9 de abril de 1971    | 19710409
          9 апреля 1971 г.      | 19710409
          1971年4月9日           | 19710409
          1971-04-09T00:00:00Z  | 19710409
          circa 1971     | 1971
          1971 to 1973   | 1971
          00/00/1971     | 1971
          19719999       | 1971
          0000-00-00     |
          00/00/00       |
          9999-99-99     |
          0001-01-01     |
          Fri Apr 09 00:00:00 GMT 1971      | 19710409
          Fri Apr  9 10:30 +0100 1971       | 19710409
          19APR1971:10:30:00                | 19710419
          1971:04:09 10:30:00               | 19710409
          mardi 13 avril 1971               | 19710413
          40003200000    | 19710409
          39999600000    | 19710409
          -23241600000   | 19690407
          -23241600      | 19690407
          197078400000   | 19760331
          40003200000000000     | 19710409
          /Date(-23241600000)/  | 19690407
          19710409103000 | 19710409
          19710409.0     | 19710409
          9041971        | 19710409
          71-04-09       | 19710409
          710409         |
          26032          |
          48151623       |
          4815162342     |
          45/67/89       |
          """)
  void datesAreReadInTheUsualLayouts(String text, String digits) {
    assertThat(DateParser.digits(text)).isEqualTo(digits);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a director, born 9 April 1971, of Leeds | 19710409
          Born on April 9, 1971 in Leeds          | 19710409
          date of birth: 1971-04, 12 High Street  | 197104
          born in 1971 at 12 High Street          | 1971
          born in Leeds. In 1990 she              |
          a stubborn 1971 campaign                |
          Maria Okafor, of New York, born 1971    | 1971
          her son David and Maria Okafor (born 1971)       | 1971
          Maria Okafor and her son David, born 3 May 1999  |
          Maria Okafor met David Okafor, born 3 May 1999   |
          """)
  void aDateOfBirthIsFoundInText(String text, String digits) {
    assertThat(ContextFactExtractor.birthDate(text, MARIA)).isEqualTo(digits);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Zenith Ltd (company number SC012345) resolved | SC012345
          Company No. 01234567, in liquidation          | 01234567
          Telephone number 01132 496000                 |
          a number of 120000 shares                     |
          Nadir Ltd sued Zenith Ltd (number 01234567)   | 01234567
          sued Zenith Holdings Ltd (number 01234567)    |
          a subsidiary of Nadir (number 01234567)       |
          """)
  void anIdentifierIsFoundInText(String text, String code) {
    assertThat(ContextFactExtractor.identifier(text, ZENITH, false)).isEqualTo(code);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          holder of passport number 533380006, of Leeds        | 533380006
          appointed director of Zenith (number 01234567)       |
          signed for Zenith Ltd, registered as 01234567        |
          signed for Zenith, company number 01234567           |
          """)
  void aPersonDoesNotTakeACompanysIdentifier(String text, String code) {
    assertThat(ContextFactExtractor.identifier(text, MARIA, true)).isEqualTo(code);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"John Smith Jr", "John Smith, Jr.", "Smith, John, Jr.", "Dr. John Smith Junior"})
  void aGenerationIsNoPartOfTheName(String text) {
    assertThat(ParsedName.ofPerson(text))
        .isEqualTo(new ParsedName(List.of("john", "smith"), "jr", null, ParsedName.NameForm.PLAIN));
  }

  @ParameterizedTest
  @CsvSource({
    "smith,smith,0", "smith,smyth,1", "smith,smiht,1", "smith,mith,1", "smith,smiith,1",
    "smith,msiht,2", "smith,myth,2", "smith,sxmitxh,2", "smith,jones,3", "smith,sm,3"
  })
  void slipsAreCountedUpToALimit(String one, String other, int slips) {
    assertThat(EditDistance.between(one, other, 2)).isEqualTo(slips);
    assertThat(EditDistance.between(other, one, 1)).isEqualTo(Math.min(slips, 2));
  }

  @ParameterizedTest
  @CsvSource({
    "city, \\N",
    "address, Not known",
    "phone, withheld",
    "tags, NULL; n/a",
    "_email, a@x.org"
  })
  void aMissingOrPrivateValueIsNoEvidence(String key, String value) {
    assertThat(fieldsOf(key, value)).isEmpty();
  }

  @Test
  void aPhoneNumbersLabelIsNoEvidence() {
    assertThat(fieldsOf("phone", "0113 496 0123 (daytime), 496 0124 x12").get(0).tokens())
        .hasSize(2)
        .isEqualTo(fieldsOf("phone", "+44 113 496 0123; 4960124.0").get(0).tokens());
  }

  private static List<TokenizedField> fieldsOf(String key, String value) {
    return Features.of(
            new Mention("m", null, Mention.Type.PERSON, "Ann Lee", Map.of(key, value), null))
        .fields();
  }
}
