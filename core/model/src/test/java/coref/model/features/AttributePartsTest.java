package coref.model.features;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AttributePartsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'dob':{'day':9,'month':4,'year':1971} | {dob=1971-4-9}",
        "'dateOfBirth':{'month':4,'year':1971} | {dateofbirth=1971-4}",
        "'dob':{'day':9,'year':1971} | {dob=1971, dob_day=9}",
        "'birth_date':{'$date':'1971-04-09'} | {birth_date=1971-04-09}",
        "'born':[1971,4,9] | {born=1971-4-9}",
        "'attrs':{'dob_year':'1971','dob':'1971-04-09'} | {dob=1971-04-09, dob_year=1971}",
        "'attrs':{'dob_year':'09','dob_month':'4','dob_day':'7'} | {dob=2009-4-7}",
        "'identifier':{'type':'lei','value':'X1'} | {identifier=X1, identifier_type=lei}",
        "'mobile':{'number':'123'},'employer':{'name':'Acme'} | {employer=Acme, mobile=123}",
        "'spouse':{'dob_year':1971},'company_number':7 | {company_number=7, spouse_dob_year=1971}"
      })
  void aWellKnownValueInPartsIsPutTogether(String fields, String attributes) {
    assertThat(MentionAttributes.of(mention(fields))).hasToString(attributes);
  }

  @ParameterizedTest
  @CsvSource({
    "NULL,false",
    "\\\\N,false",
    "#N/A,false",
    "<NA>,false",
    "-,false",
    "NaT,false",
    "N,true",
    "NA-1,true",
    "北,true"
  })
  void aWordForNoValueNamesNoFiling(String doc, boolean isFiling) {
    assertThat(mention("'doc':'" + doc + "'").hasFiling()).isEqualTo(isFiling);
  }

  private static Mention mention(String fields) {
    byte[] line =
        ("{'id':1,'type':'person','name':'Al'," + fields + "}").replace('\'', '"').getBytes(UTF_8);
    return MentionJson.parse(line, 0, line.length);
  }
}
