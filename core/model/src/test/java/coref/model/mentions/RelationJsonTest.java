package coref.model.mentions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.model.features.MentionAttributes;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RelationJsonTest {
  @Test
  void relationsAreNoEvidenceButATextUnderTheirNameIs() {
    Mention stating = withRelations("[{'to':'b','kind':'owns'}]");

    assertThat(MentionAttributes.of(stating)).isEmpty();
    assertThat(MentionAttributes.keysOf(stating)).isEmpty();
    assertThat(MentionAttributes.of(withRelations("'son of Bo'")))
        .isEqualTo(Map.of("relations", "son of Bo"));
  }

  @Test
  void aListThatAnEarlierReleaseStoredIsReadWithoutItsBadItems() {
    Mention stored =
        withRelations("[{'who':['x']},7,[{}],null,{'to':{},'kind':1},{'from':5,'kind':' OWNS'}]");

    assertThat(RelationJson.of(stored))
        .containsExactly(new Relation("5", /* outgoing= */ false, "owns", Relation.Terms.NONE));
    assertThatThrownBy(() -> RelationJson.check(stored)).hasMessageStartingWith("relation 1: ");
  }

  @Test
  void aSourceGoesInFrontOfBothKindsOfEndAndChangesNothingElse() {
    Mention given =
        withRelations("[{'kind':'a','to':7,'x':[1.50]},{'from':'b','to':null,'kind':'c'}]");

    assertThat(new Source("s", /* sharesDocs= */ false).qualify(given).extra())
        .isEqualTo(
            withRelations(
                    "[{'kind':'a','to':'s:7','x':[1.50]},{'from':'s:b','to':null,'kind':'c'}]")
                .extra());
  }

  @Test
  void aCellCannotBringFurtherFields() {
    assertThat(RelationJson.inCell("[ {\"to\": 1} ]")).isEqualTo("[{\"to\":1}]");
    assertThat(RelationJson.inCell("[a]")).isNull();
    assertThatThrownBy(() -> RelationJson.inCell("[{}],\"name\":\"x\""))
        .hasMessageContaining("no valid JSON");
  }

  private static Mention withRelations(String value) {
    byte[] line =
        ("{'id':'a','type':'person','name':'Ann','relations':" + value + "}")
            .replace('\'', '"')
            .getBytes(UTF_8);
    return MentionJson.parse(line, 0, line.length);
  }
}
