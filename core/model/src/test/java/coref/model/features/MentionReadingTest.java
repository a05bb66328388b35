package coref.model.features;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.features.MentionReading.Attribute;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MentionReadingTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'attrs':{'city':'York','DOB':'1971-04-09','note':''}",
        "'attrs':{'city':'York','_note':'private'}",
        "'attrs':{'dob_year':'1971','dob_month':'4'}",
        "'attrs':{'dob':[1971,4,9]}",
        "'attrs':{'city':'York','note':''},'date':'2020-01-01'",
        "'attrs':{'city':'York'},'email':'ann@example.org'",
        "'city':'York','phone':{'number':'0113 496 0123'}",
        "'attrs':{'city':'York','note':'LONG'}"
      })
  void hasTheAttributesThatTheRulesGive(String fields) {
    String json = "{'id':'a','type':'person','name':'Ann Lee'," + fields + "}";
    byte[] line = json.replace('\'', '"').replace("LONG", "é".repeat(4000)).getBytes(UTF_8);
    Mention mention = MentionJson.parse(line, 0, line.length);

    MentionReading reading = new MentionReading(mention);

    assertThat(asMap(reading.attributes())).containsExactlyEntriesOf(MentionAttributes.of(mention));
    assertThat(asMap(reading.attributesWithParts()))
        .containsExactlyEntriesOf(MentionAttributes.withParts(mention));
    assertThat(asMap(reading.attributesWithinLimit()))
        .containsExactlyEntriesOf(AttributeLimit.apply(MentionAttributes.of(mention)));
  }

  private static Map<String, String> asMap(List<Attribute> attributes) {
    Map<String, String> map = new LinkedHashMap<>();
    attributes.forEach(attribute -> map.put(attribute.key().sent(), attribute.sent()));
    return map;
  }
}
