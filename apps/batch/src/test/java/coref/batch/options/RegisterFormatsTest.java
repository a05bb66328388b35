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
