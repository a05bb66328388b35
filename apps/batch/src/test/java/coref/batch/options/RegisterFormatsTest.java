package coref.batch.options;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The JSON of FollowTheMoney and Senzing, as registers publish it. */
class RegisterFormatsTest {
  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @Test
  void aCompanysCountryIssuesItsNumbersIfItHasNoJurisdiction() throws IOException {
    String entities =
        """
        {"id":"a","schema":"Company","properties":{"name":["Quill A/S"],"country":["dk"],"idNumber":["12"]}}
        {"id":"b","schema":"Company","properties":{"name":["Nib Ltd"],"country":["dk"],"jurisdiction":["cy"],"idNumber":["12"]}}
        {"id":"c","schema":"Company","properties":{"name":["Ink AB"],"country":["dk","se"],"idNumber":["12"]}}
        """;
    assertThat(read(entities, "ftm"))
        .extracting(it -> it.attrs().get("national_id"))
        .containsExactly("12 [dk]", "12 [cy]", "12");
  }

  @Test
  void anUntypedPersonIsNotTakenForTheEmployer() throws IOException {
    String records =
        """
        {"RECORD_ID":"1","NAME_FULL":"Ann Quill","NAME_ORG":"Nib Ltd","DATE_OF_BIRTH":"1970-02-03"}
        {"RECORD_ID":"2","NAME_ORG":"Nib Ltd","DATE_OF_BIRTH":"1970-02-03"}
        """;
    assertThat(read(records, "senzing"))
        .extracting(it -> it.type() + " " + it.name())
        .containsExactly("PERSON Ann Quill", "COMPANY Nib Ltd");
  }

  @Test
  void aNationalityMakesNoPersonOfANameWithALegalForm() throws IOException {
    String records =
        """
        {"RECORD_ID":"1","NAME_FULL":"Nib Ltd","NATIONALITY":"CY"}
        {"RECORD_ID":"2","NAME_FULL":"Ann Quill","NATIONALITY":"CY"}
        {"RECORD_ID":"3","NAME_FULL":"Ana Sa","NATIONALITY":"PT","GENDER":"F"}
        """;
    assertThat(read(records, "senzing"))
        .extracting(it -> it.type() + " " + it.name())
        .containsExactly("COMPANY Nib Ltd", "PERSON Ann Quill", "PERSON Ana Sa");
  }

  @Test
  void aSenzingNumberKeepsItsIssuerAndType() throws IOException {
    String records =
        """
        {"RECORD_ID":"1","RECORD_TYPE":"PERSON","FEATURES":[{"NAME_FULL":"Ann Quill"},{"PASSPORT_NUMBER":"X1"},{"PASSPORT_NUMBER":"X1","PASSPORT_COUNTRY":"GB"},{"NATIONAL_ID_NUMBER":"12","NATIONAL_ID_COUNTRY":"DK","NATIONAL_ID_TYPE":"C/P;R"},{"NATIONAL_ID_NUMBER":"34"},{"TAX_ID_COUNTRY":"FR"}]}
        {"RECORD_ID":"2","NAME_LAST":"Quill","DRIVERS_LICENSE_NUMBER":"D5","DRIVERS_LICENSE_STATE":"CA","A_TAX_ID_NUMBER":"6","A_TAX_ID_COUNTRY":"CZ","B_TAX_ID_NUMBER":"7","B_TAX_ID_TYPE":"EIN"}
        """;
    assertThat(read(records, "senzing"))
        .extracting(Mention::attrs)
        .containsExactly(
            Map.of("passport", "X1 [GB]", "national_id", "12 [DK/CPR]; 34"),
            Map.of("driving_licence", "D5 [CA]", "tax_id", "6 [CZ]; 7 [/EIN]"));
  }

  @Test
  void aSenzingRecordWhoseTypeNothingTellsNeedsAnOption() throws IOException {
    String records =
        """
        {"RECORD_ID":"1","NAME_FULL":"Ann Quill","DATE_OF_BIRTH":"1971-04-09"}
        {"RECORD_ID":"2","NAME_ORG":"Quill Ltd"}
        {"RECORD_ID":"3","NAME_FULL":"Quill Brothers"}
        """;
    assertThatThrownBy(() -> read(records, "senzing"))
        .hasMessageContaining(":3: this has no RECORD_TYPE");
    assertThat(read(records, "senzing", "--type", "company"))
        .extracting(Mention::type)
        .containsExactly(PERSON, COMPANY, COMPANY);
    assertThat(read(records, "senzing", "--type", "person"))
        .extracting(Mention::type)
        .containsExactly(PERSON, COMPANY, PERSON);
  }

  @Test
  void recordsOfOtherTypesAreCountedUnlessAnOptionNamesThem() throws IOException {
    String records =
        """
        {"RECORD_ID":"1","RECORD_TYPE":"VEHICLE"}
        {"RECORD_ID":"2","RECORD_TYPE":"TRUST","NAME_ORG":"Quill Trust"}
        {"RECORD_ID":"3","RECORD_TYPE":"ORGANIZATION","NAME_ORG":"Quill Ltd"}
        """;
    assertThat(read(records, "senzing")).extracting(Mention::id).containsExactly("3");
    assertThat(notes).anyMatch(note -> note.endsWith("TRUST 1, VEHICLE 1"));
    assertThat(read(records, "senzing", "--type", "TRUST=company")).hasSize(2);
    assertThat(read(records, "senzing", "--ignore", "type", "--type", "person")).hasSize(1);
  }

  @Test
  void anEntityKeepsItsWeakAliasesNumbersAndNestedFacts() throws IOException {
    String entities =
        """
        {"id":"c","schema":"Company","properties":{"name":["Quill A/S"],"abbreviation":["QAS"],"jurisdiction":["dk"],"registrationNumber":["12"],"wikidataId":["Q1"],"swiftBic":["QUILDKKK"],"cikCode":["3"],"uscCode":["4"],"imoNumber":["5"]}}
        {"id":"d","schema":"Company","properties":{"name":["Nib A/S"],"jurisdiction":["dk","se"],"registrationNumber":["12"]}}
        {"id":"p","schema":"Person","properties":{"name":["Ann Quill"],"weakAlias":["Nib"],"passportNumber":["X1"],"addressEntity":["a0",{"schema":"Address","properties":{"street":["1 Elm Rd"],"city":["Hull"]}}],"identification":[{"schema":"Passport","properties":{"number":["X1"],"country":["gb"]}}]}}
        """;
    assertThat(read(entities, "ftm"))
        .extracting(Mention::attrs)
        .containsExactly(
            Map.of(
                "weak_alias",
                "QAS",
                "country",
                "dk",
                "registration_number",
                "12 [dk]",
                "wikidata_id",
                "Q1",
                "swift_bic",
                "QUILDKKK",
                "cik",
                "3",
                "uscc",
                "4",
                "imo",
                "5"),
            Map.of("country", "dk; se", "registration_number", "12"),
            Map.of(
                "weak_alias", "Nib", "passport", "X1 [gb]", "address", "1 Elm Rd", "city", "Hull"));
  }

  @Test
  void thePartsOfANameAreJoinedWithinOneScript() throws IOException {
    String entity =
        """
        {"id":"p","schema":"Person","properties":{"firstName":["Ivan","Иван"],"fatherName":["Ильич"],"lastName":["Петров","Petrov"]}}
        """;
    assertThat(read(entity, "ftm"))
        .containsExactly(
            new Mention(
                "p", null, PERSON, "Ivan Petrov", Map.of("alias", "Иван Ильич Петров"), null));
  }

  @Test
  void aDeletionInADeltaIsABadRow() throws IOException {
    String delta =
        """
        {"op":"MOD","entity":{"id":"a","schema":"Person","properties":{"name":["Ann Quill"]}}}
        {"op":"DEL","entity":{"id":"gone"}}
        """;
    assertThatThrownBy(() -> read(delta, "ftm")).hasMessageContainingAll(":2:", "DEL", "gone");
    assertThat(read(delta, "ftm", "--skip-bad-rows")).extracting(Mention::id).containsExactly("a");
    assertThat(notes).anyMatch(note -> note.contains("left out") && note.contains("gone"));

    String entity = "{\"id\":\"b\",\"schema\":\"Company\",\"properties\":{\"name\":[\"Nib\"]}}\n";
    assertThatThrownBy(() -> read(entity + delta, "ftm"))
        .hasMessageContainingAll(":2:", "of its own");
  }

  @Test
  void anOwnershipGoesOnItsOwnerWhereverItLiesAndCountsOnceIfNested() throws IOException {
    String ownership =
        """
        {"id":"o","schema":"Ownership","properties":{"owner":["a"],"asset":["b"],"percentage":["60%"],"startDate":["2019-03-04T00:00:00"]}}""";
    String entities =
        """
        OWNERSHIP
        {"id":"a","schema":"Person","properties":{"name":["Ann Quill"],"ownershipOwner":[OWNERSHIP]}}
        {"id":"b","schema":"Company","properties":{"name":["Nib Ltd"]}}
        {"id":"d","schema":"Directorship","properties":{"director":[{"id":"x","schema":"Person"}],"organization":["b"],"role":["chair"],"endDate":["spring"]}}
        {"id":"p","schema":"Ownership","properties":{"owner":["b"],"asset":["ship"],"percentage":["25-50%"],"startDate":["2021"],"endDate":["2020"]}}
        {"id":"f","schema":"Family","properties":{"person":["x"],"relative":["y"]}}
        """
            .replace("OWNERSHIP", ownership);

    assertThat(relations(read(entities, "ftm", "--source", "s")))
        .containsExactly(
            "s:a [{'to':'s:b','kind':'owns','share':60,'start':'2019-03-04','id':'s:o'}]",
            "s:b [{'to':'s:ship','kind':'owns','share_min':25,'share_max':50,'end':'2020','role':'from 2021','id':'s:p'},"
                + "{'from':'s:x','kind':'directs','role':'chair, until spring','id':'s:d'}]");
    assertThat(notes)
        .anyMatch(note -> note.endsWith("relations read: 3"))
        .anyMatch(note -> note.matches(".*relations with one end.*: 2"))
        .anyMatch(note -> note.matches(".*relations left out.*: 1"));
    assertThat(read(entities, "ftm", "--ignore", "id", "--number-rows"))
        .allMatch(it -> it.extra().isEmpty());
  }

  @Test
  void aSenzingPointerLeadsToItsAnchor() throws IOException {
    String records =
        """
        {"DATA_SOURCE":"REF","RECORD_ID":"1","NAME_LAST":"Quill","REL_POINTER_DOMAIN":"CO","REL_POINTER_KEY":77,"REL_POINTER_ROLE":"Owns 60%"}
        {"DATA_SOURCE":"REF","RECORD_ID":"2","FEATURES":[{"NAME_ORG":"Nib Ltd"},{"REL_ANCHOR_DOMAIN":"CO","REL_ANCHOR_KEY":"77"},{"REL_POINTER_DOMAIN":"LEI","REL_POINTER_KEY":"9","REL_POINTER_ROLE":"SUBSIDIARY_OF","REL_POINTER_FROM_DATE":"2020-01-31"},{"REL_POINTER_DOMAIN":"CO","REL_POINTER_KEY":"78"}]}
        {"DATA_SOURCE":"REF","RECORD_ID":"3","NAME_LAST":"Ink","RELATIONSHIPS":[{"REL_POINTER_DOMAIN":"CO","REL_POINTER_KEY":"77","REL_POINTER_ROLE":"Employed by"}]}
        """;

    assertThat(relations(read(records, "senzing")))
        .containsExactly(
            "REF:1 [{'to':'REF:2','kind':'owns','share':60,'role':'Owns 60%'}]",
            "REF:2 [{'from':'LEI:9','kind':'owns','start':'2020-01-31','role':'SUBSIDIARY_OF'}]",
            "REF:3 [{'to':'REF:2','kind':'employed_by','role':'Employed by'}]");
    assertThat(notes).anyMatch(note -> note.endsWith("lacks their anchors: 1"));
  }

  @Test
  void theVersionsOfABodsRelationshipFollowEachOther() throws IOException {
    String statements =
        """
        [{"recordId":"c","recordType":"entity","statementDate":"2022-01-01","recordDetails":{"name":"Nib Ltd","jurisdiction":{"code":"US-DE"},"identifiers":[{"scheme":"GB-COH","id":"012"}]}},
         {"recordId":"c","recordType":"entity","statementDate":"2019-01-01","recordDetails":{"name":"Old Nib Ltd"}},
         {"recordId":"p","recordType":"person","recordDetails":{"names":[{"type":"former","fullName":"Ann Ink"},{"type":"legal","givenName":"Ann","familyName":"Quill"}],"birthDate":"1970-02"}},
         {"recordId":"u","recordType":"person","recordDetails":{"personType":"anonymousPerson"}},
         {"recordId":"r","recordType":"relationship","statementDate":"2021-10-05","recordStatus":"updated","recordDetails":{"subject":"c","interestedParty":"p","interests":[{"type":"shareholding","share":{"exclusiveMinimum":25,"maximum":50},"startDate":"2021-10-01"}]}},
         {"recordId":"r","recordType":"relationship","statementDate":"2019-01-01","recordStatus":"new","recordDetails":{"subject":"c","interestedParty":"p","interests":[{"type":"shareholding","share":{"exact":100},"startDate":"2018-05-01"},{"type":"boardChair"}]}},
         {"recordId":"r","recordType":"relationship","statementDate":"2023-03-03","recordStatus":"closed","recordDetails":{"subject":"c","interestedParty":"p","interests":[{"type":"shareholding","share":{"exclusiveMinimum":25,"maximum":50},"startDate":"2021-10-01"}]}},
         {"recordId":"q","recordType":"relationship","recordDetails":{"subject":"c","interestedParty":{"reason":"unknown"}}}]
        """;

    List<Mention> read = read(statements, "bods");

    assertThat(read)
        .extracting(it -> it.name() + " " + it.attrs())
        .containsExactly(
            "Nib Ltd {country=US, registration_number=012 [GB/COH]}",
            "Ann Quill {alias=Ann Ink, birth_date=1970-02}");
    assertThat(relations(read))
        .containsExactly(
            "c [{'from':'p','kind':'directs','end':'2021-10-05','role':'boardChair'},"
                + "{'from':'p','kind':'owns','share':100,'start':'2018-05-01','end':'2021-09-30','role':'shareholding'},"
                + "{'from':'p','kind':'owns','share_min':25,'share_max':50,'start':'2021-10-01','end':'2023-03-03','role':'shareholding'},"
                + "{'from':'undisclosed:q','kind':'interest_in'}]");
    assertThat(notes).anyMatch(note -> note.endsWith("unnamed 1"));
  }

  @Test
  void anOlderBodsStatementEndsWhenItIsReplaced() throws IOException {
    String statements =
        """
        {"statementID":"c","statementType":"entityStatement","name":"Nib Ltd"}
        {"statementID":"p","statementType":"personStatement","names":[{"fullName":"Ann Quill"}]}
        {"statementID":"h","statementType":"entityStatement","name":"Ink AB"}
        {"statementID":"1","statementType":"ownershipOrControlStatement","subject":{"describedByEntityStatement":"c"},"interestedParty":{"describedByPersonStatement":"p"},"interests":[{"type":"shareholding","interestLevel":"indirect"}]}
        {"statementID":"2","statementType":"ownershipOrControlStatement","statementDate":"2020-06-01","replacesStatements":["1"],"subject":{"describedByEntityStatement":"c"},"interestedParty":{"describedByEntityStatement":"h"},"interests":[{"type":"voting-rights","share":{"minimum":75,"maximum":100,"exclusiveMinimum":true}}]}
        """;

    assertThat(relations(read(statements, "bods")))
        .containsExactly(
            "c [{'from':'h','kind':'controls','share_min':75,'share_max':100,'role':'voting-rights'},"
                + "{'from':'p','kind':'owns','end':'2020-06-01','role':'shareholding, indirect'}]");
    assertThatThrownBy(() -> read("{\"statements\":[]}", "bods"))
        .hasMessageContaining("give a list of statements");
  }

  @Test
  void aChangedShareBeginsWithItsStatementAndABareClosingEndsIt() throws IOException {
    String version =
        """
        {"recordId":"r","recordType":"relationship","statementDate":"%s","recordStatus":"%s","recordDetails":{"subject":"c","interestedParty":"p","interests":[%s]}}
        """;
    String share = "{\"type\":\"shareholding\",\"share\":{\"exact\":%d},\"startDate\":\"2015\"}";
    String statements =
        "{\"recordId\":\"c\",\"recordType\":\"entity\",\"recordDetails\":{\"name\":\"Nib\"}}\n"
            + String.format(version, "2019-01-01", "new", share.formatted(100))
            + String.format(version, "2022-01-01", "updated", share.formatted(5))
            + String.format(version, "2023-01-01", "updated", share.formatted(5))
            + String.format(version, "2024-01-01", "closed", "");

    assertThat(relations(read(statements, "bods")))
        .containsExactly(
            "c [{'from':'p','kind':'owns','share':100,'start':'2015','end':'2021-12-31','role':'shareholding'},"
                + "{'from':'p','kind':'owns','share':5,'start':'2022-01-01','end':'2024-01-01','role':'shareholding'}]");
  }

  @Test
  void aLocalDateIsReadAndAFragmentIsCounted() throws IOException {
    String pointer =
        """
        {"DATA_SOURCE":"Z","RECORD_ID":"1","NAME_ORG":"Nib","REL_POINTER_DOMAIN":"Z","REL_POINTER_KEY":2,"REL_POINTER_ROLE":"shareholding 75-100%","REL_POINTER_THRU_DATE":"1/31/2001"}
        """;
    assertThat(relations(read(pointer, "senzing")))
        .containsExactly(
            "Z:1 [{'to':'Z:2','kind':'owns','share_min':75,'share_max':100,'end':'2001-01-31','role':'shareholding 75-100%'}]");

    String fragment =
        """
        {"id":"a","schema":"Person","properties":{"name":["Ann Quill"]}}
        {"id":"o","schema":"Ownership","properties":{"owner":["a"]}}
        """;
    assertThat(relations(read(fragment, "ftm"))).isEmpty();
    assertThat(notes).anyMatch(note -> note.endsWith("lack an end: 1"));
  }

  @Test
  void aParentCompanyIsAnOwner() throws IOException {
    String pointer =
        """
        {"DATA_SOURCE":"Z","RECORD_ID":"1","NAME_ORG":"Nib","REL_POINTER_DOMAIN":"Z","REL_POINTER_KEY":2,"REL_POINTER_ROLE":"%s"}
        """;
    for (String role :
        List.of(
            "DIRECT_PARENT", "ULTIMATE_PARENT", "Global Parent", "IS_DIRECTLY_CONSOLIDATED_BY")) {
      assertThat(relations(read(pointer.formatted(role), "senzing")))
          .containsExactly("Z:1 [{'from':'Z:2','kind':'owns','role':'" + role + "'}]");
    }
    assertThat(relations(read(pointer.formatted("PARENT"), "senzing")))
        .containsExactly("Z:1 [{'to':'Z:2','kind':'parent','role':'PARENT'}]");

    String group =
        """
        {"id":"a","schema":"Company","properties":{"name":["Nib Ltd"],"parent":["h"]}}
        {"id":"h","schema":"Company","properties":{"name":["Ink AB"],"subsidiaries":["a",{"id":"b","schema":"Company","properties":{"parent":["h"]}}]}}
        """;
    assertThat(relations(read(group, "ftm")))
        .containsExactly(
            "a [{'from':'h','kind':'owns','role':'parent'}]",
            "h [{'to':'b','kind':'owns','role':'parent'}]");
  }

  private static List<String> relations(List<Mention> mentions) {
    return mentions.stream()
        .filter(it -> it.extra().containsKey("relations"))
        .map(it -> it.id() + " " + it.extra().get("relations").replace('"', '\''))
        .toList();
  }

  private List<Mention> read(String content, String format, String... others) throws IOException {
    List<InputFile> files =
        List.of(LocalFile.of(Files.writeString(folder.resolve("in.json"), content)));
    List<String> arguments = new ArrayList<>(List.of("--format", format.toUpperCase(Locale.ROOT)));
    arguments.addAll(List.of(others));
    InputOptions options =
        CommandLine.populateCommand(new InputOptions(), arguments.toArray(String[]::new));
    options.check(files);
    List<Mention> mentions = new ArrayList<>();
    options.asSource(files, notes::add).read(0, 1, mentions::add);
    return mentions;
  }
}
