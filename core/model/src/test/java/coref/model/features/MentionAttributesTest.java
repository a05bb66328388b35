package coref.model.features;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class MentionAttributesTest {
  private static final String HEAD = "'id':'a','type':'person','name':'Ann Lee',";

  @Test
  void flatFieldsAreEvidenceAsColumnsAre() {
    Mention flat =
        parse(
            HEAD
                + "'Birth Date':'1971-04-09','identifier':123456789012345678901,'zip':75001.0,"
                + "'associates':['Bo Day',null,'Cy Ng'],'city':' ','spouse':{'dob':'1970'},"
                + "'address':{'no':4,'street':'High St'},'_batch':7,'date':'2020'");

    assertThat(MentionAttributes.of(flat))
        .isEqualTo(
            Map.of(
                "birth_date", "1971-04-09",
                "identifier", "123456789012345678901",
                "zip", "75001",
                "associates", "Bo Day; Cy Ng",
                "spouse_dob", "1970",
                "address", "4 High St"));
    assertThat(Features.of(flat).birthDate()).isEqualTo("19710409");
  }

  @Test
  void besideAttrsOnlyAMissingWellKnownKeyIsEvidence() {
    Mention mixed = parse(HEAD + "'attrs':{'dob':'1971'},'born':'1980','city':'York','batch':7");

    assertThat(MentionAttributes.of(mixed)).isEqualTo(Map.of("dob", "1971", "city", "York"));
  }

  /** So one that an earlier version stored is the same mention when it is sent again. */
  @Test
  void aFlatMentionKeepsItsBody() {
    assertThat(parse(HEAD + "'City':'York','Doc':1.50"))
        .isEqualTo(
            new Mention(
                "a",
                null,
                Mention.Type.PERSON,
                "Ann Lee",
                Map.of(),
                null,
                0,
                Map.of("City", "\"York\"", "Doc", "1.50")));
  }

  @Test
  void aDatabasesSpellingsAreRead() {
    assertThat(parse("'ID':17,'Type':'Organization','NAME':'Acme','attrs':{'n':1.10,'l':[1,true]}"))
        .isEqualTo(
            new Mention(
                "17",
                null,
                Mention.Type.COMPANY,
                "Acme",
                Map.of("n", "1.10", "l", "1; true"),
                null));
    assertThatThrownBy(() -> parse("'id':1.5e17,'type':'person','name':'A'"))
        .hasMessageContaining("\"id\" is not a string");
    assertThatThrownBy(() -> parse("'ID':1,'id':2,'Type':'person','name':'A'"))
        .hasMessageContaining("\"id\" is given twice");
  }

  @Test
  void aLineThatWouldBeExportedTooLongIsRefused() {
    assertThatThrownBy(() -> parse(HEAD + "'attrs':{'l':[" + "1,".repeat(400_000) + "1]}"))
        .hasMessageContaining("the line is over");
  }

  private static Mention parse(String fields) {
    byte[] line = ("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8);
    return MentionJson.parse(line, 0, line.length);
  }
}
