package coref.batch.options;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.primitives.Bytes;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.Mention;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

final class InputOptionsTest {
  private static final String CSV =
      "id,type,name,dob,zip\r\n7,person,José Lee,1971-04-09,01234\r\n";
  private static final String JSON =
      "{\"id\":7,\"type\":\"person\",\"name\":\"José Lee\",\"dob\":\"1971-04-09\",\"zip\":\"01234\"}";
  private static final Mention JOSE =
      new Mention("7", null, PERSON, "José Lee", Map.of("dob", "1971-04-09", "zip", "01234"), null);

  @TempDir Path folder;

  private final List<InputFile> files = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  static Stream<Arguments> sameTable() throws IOException {
    return Stream.of(
        arguments("big-endian.csv", CSV.getBytes(UTF_16)),
        arguments("unicode.txt", ("\uFEFF" + CSV.replace(',', '\t')).getBytes(UTF_16LE)),
        arguments("hinted.csv", utf8("sep=^\r\n" + CSV.replace(',', '^'))),
        arguments("titled.csv", utf8("Officers, \"March\"\r\n;;\r\n\r\n" + CSV.replace(',', ';'))),
        arguments("joined.csv", utf8(CSV + "id,type,name,dob,zip\n")),
        arguments("kinds.csv", utf8(CSV.replace("person", "Natural Person"))),
        arguments("bars.txt", utf8(CSV.replace(',', '|'))),
        arguments("array.json", utf8("[\n " + JSON + "\n]")),
        arguments("book.xlsx", workbook("People")),
        arguments("book.csv", workbook("People")),
        arguments("t.zip", zip(Map.of("a/t.csv", utf8(CSV), "README.txt", utf8("Hello")))),
        arguments("book.zip", zip(Map.of("t.xlsx", workbook("People")))));
  }

  @Test
  void packedMentionsAreATableOnRequest() throws IOException {
    add("wide.ndjson", JSON.getBytes(UTF_16));
    add("lines.zip", zip(Map.of("t.ndjson", utf8(JSON))));
    assertThat(read("--skip-bad-rows")).containsExactly(JOSE, JOSE);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("sameTable")
  void aTableIsTheSameHoweverItWasSaved(String name, byte[] content) throws IOException {
    add(name, content);
    assertThat(read()).containsExactly(JOSE);
  }

  static Stream<Arguments> packedLines() throws IOException {
    String lines =
        """
        {"id":"7","type":"person","name":"José Lee","attrs":{"city":"Ely"},"page":4}
        {"doc":"f","mentions":[{"type":"company","name":"Acme"},{"type":"person","name":"Bo Li"}]}
        """;
    return Stream.of(
        arguments(
            "day.zip", zip(Map.of("README", utf8("Hello"), "a/day.ndjson", utf8(lines))), lines),
        arguments("wide.zip", zip(Map.of("day.json", lines.getBytes(UTF_16))), lines),
        arguments("twice.zip", zip(Map.of("day.ndjson.gz", gzip(utf8(lines)))), lines),
        arguments("filings-1-2027", gzip(utf8(lines)), lines),
        arguments("day.ndjson", gzip(utf8(lines)), lines),
        arguments("wide.ndjson", lines.getBytes(UTF_16), lines),
        arguments("little.json", ("\uFEFF" + lines).getBytes(UTF_16LE), lines));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("packedLines")
  void packedLinesAreReadAsPlainOnesAre(String name, byte[] content, String lines)
      throws IOException {
    add("plain.ndjson", utf8(lines));
    List<Mention> plain = read();
    List<Mention> asTable = read("--skip-bad-rows");
    files.clear();
    add(name, content);

    assertThat(read()).hasSize(3).isEqualTo(plain);
    assertThat(read("--skip-bad-rows")).isEqualTo(asTable).isNotEqualTo(plain);
  }

  @Test
  void theLinesOfAZipCanBeChosenAndHalfACharacterIsAnError() throws IOException {
    String line = "{\"id\":\"7\",\"type\":\"person\",\"name\":\"Al Lee\",\"page\":4}\n";
    byte[] wide = (line + line.replace('A', '\uA7A7')).getBytes(UTF_16);
    wide[Bytes.indexOf(wide, (byte) 0xA7)] = (byte) 0xDC;
    add("t.zip", zip(Map.of("a.ndjson", utf8(line), "b.ndjson", wide)));

    assertThatThrownBy(this::read).hasMessageContaining("holds 2 files");
    assertThat(read("--sheet=a.ndjson")).map(Mention::extra).containsExactly(Map.of("page", "4"));
    assertThatThrownBy(() -> read("--sheet=b.ndjson"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("t.zip:2");
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }

  static Stream<Arguments> refused() throws IOException {
    byte[] zip = zip(Map.of("t.csv", utf8(CSV)));
    return Stream.of(
        arguments("t.xls", "\u00d0\u00cf\u0011\u00e0".getBytes(ISO_8859_1), "old Excel workbook"),
        arguments("t.xls", utf8("<html><table>"), "XML or HTML"),
        arguments("t.tar", utf8("\0".repeat(257) + "ustar"), "tar archive"),
        arguments("t.ods", zip(Map.of("mimetype", utf8("sheet"))), "OpenDocument"),
        arguments("t.xlsx", workbook("A", "B"), "--sheet NAME. Those with rows are: A, B"),
        arguments("t.xlsx", Arrays.copyOf(workbook("A"), 300), "damaged"),
        arguments("t.zip", zip(Map.of("a.csv", utf8(CSV), "b.csv", utf8(CSV))), "holds 2 files"),
        arguments("t.zip", Arrays.copyOf(zip, 50), "zip archive cannot be read"),
        arguments("t.csv", CSV.getBytes(UTF_16LE), "--encoding UTF-16LE"),
        arguments("t.csv", utf8("Title\nid,type,who\n1,person,A"), "columns are: id, type, who"),
        arguments("t.csv", utf8("a,b,c\n1,2,3\nid,type,name\n1,person,A"), "columns are: a, b, c"),
        arguments("t.csv", utf8("Title\r\n\r\n" + CSV + "8,ship,A,,"), ":5: \"type\" is \"ship\""));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("refused")
  void aRefusalNamesTheCause(String name, byte[] content, String cause) throws IOException {
    add(name, content);
    assertThatThrownBy(this::read)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void aSheetCanBeChosen() throws IOException {
    add("t.xlsx", workbook("A", "B"));
    assertThat(read("--sheet=B")).containsExactly(JOSE);
    assertThat(String.join("\n", notes))
        .contains("the sheet \"A\" is not used", "header is line 3");
  }

  @Test
  void eachTableTakesTheOptionsThatFitIt() throws IOException {
    add("a.csv", utf8("ref,first,last,pay\n1,Ann,Lee,9\n"));
    add(
        "b.json",
        utf8("{\"no\":2,\"donor\":\"Bo\"}\n{\"no\":3,\"donor\":\"Cy\",\"town\":\"Ely\"}"));
    add("c.csv", utf8("id,type,name\n4,F,Acme\n"));
    add("d.ndjson", utf8("{\"id\":\"5\",\"type\":\"company\",\"name\":\"Bolt\",\"ref\":1}"));

    assertThat(
            read(
                "--map=id=ref",
                "--map=name=first+last",
                "--map=id=no",
                "--map=name=donor",
                "--map=city=town",
                "--ignore=pay",
                "--type=person",
                "--type=F=company"))
        .containsExactlyInAnyOrder(
            new Mention("1", null, PERSON, "Ann Lee", Map.of(), null),
            new Mention("2", null, PERSON, "Bo", Map.of(), null),
            new Mention("3", null, PERSON, "Cy", Map.of("city", "Ely"), null),
            new Mention("4", null, COMPANY, "Acme", Map.of(), null),
            new Mention("5", null, COMPANY, "Bolt", Map.of(), null, 0, Map.of("ref", "1")));
  }

  @Test
  void anOptionMayNameItsFileAndHasToIfItIsAmbiguous() throws IOException {
    add("a.csv", utf8("ref,name\n1,José\n"));
    add("b.csv", "no,ref,name\n2,1,Café\n".getBytes(ISO_8859_1));

    assertThat(
            read(
                "--map=id=ref",
                "--map=b.csv:id=no",
                "--type=person",
                "--type=b.csv:company",
                "--encoding=b.csv:latin1"))
        .containsExactly(
            new Mention("1", null, PERSON, "José", Map.of(), null),
            new Mention("2", null, COMPANY, "Café", Map.of("ref", "1"), null));
    assertThatThrownBy(
            () -> read("--map=id=ref", "--map=id=no", "--type=person", "--encoding=latin1"))
        .hasMessageContaining("as in --map b.csv:id=ref");
    assertThatThrownBy(() -> read("--map=c.csv:id=ref")).hasMessageContaining("not among");
  }

  @Test
  void anOptionThatFitsNoTableIsRefused() throws IOException {
    add("a.csv", utf8(CSV));
    add("b.csv", utf8(CSV));

    assertThatThrownBy(() -> read("--map=city=twon")).hasMessageContaining("\"twon\", which is");
    assertThatThrownBy(() -> read("--ignore=pya")).hasMessageContaining("\"pya\", which is");
    assertThatThrownBy(() -> read("--type=company")).hasMessageContaining("given by an option");
  }

  @Test
  void aFoldersNameIsAColumnAndAnOldMapIsAMap() throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            """
            message m { required binary id (STRING); required binary name (STRING);
              optional group facts (MAP_KEY_VALUE) {
                repeated group map { required binary key (STRING); optional binary value (STRING); } } }
            """);
    Path part = folder.resolve("type=person/city=St%20Ives+/zip=__HIVE_DEFAULT_PARTITION__");
    Group row = new SimpleGroup(schema).append("id", "1").append("name", "Ann");
    row.addGroup("facts").addGroup("map").append("key", "dob").append("value", "1971");
    try (ParquetWriter<Group> out =
        ExampleParquetWriter.builder(
                new LocalOutputFile(Files.createDirectories(part).resolve("0.parquet")))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .build()) {
      out.write(row);
    }
    files.addAll(LocalFile.list(folder));

    assertThat(read())
        .containsExactly(
            new Mention("1", null, PERSON, "Ann", Map.of("city", "St Ives+", "dob", "1971"), null));
  }

  @Test
  void theProfileShowsRolesLayoutsAndWhatIsNotUsed() throws IOException {
    add(
        "t.csv",
        utf8(
            """
            ref,name,Born,sex,club,pay
            1,Ann,04/29/1971,F,Otters,9
            2,Bo,11/30/1980,M,,9
            3,Cy,02/03/1990,?,,9
            4,Di,soon,F,,9
            """));
    read("--map=id=ref", "--type=person", "--ignore=pay");

    assertThat(String.join("\n", notes).replaceAll(" +", " "))
        .endsWith(
            """
            t.csv: 4 rows
             ref id
             name name
             Born birth_date 100% filled; read as mm/dd/yyyy; 25% cannot be read, such as "soon"
             club other evidence 25% filled
             sex gender 100% filled; 25% cannot be read, such as "?"
             not used: pay\
            """);
  }

  @Test
  void aLargeFileOfMentionsIsProfiledFromEndToEnd() throws IOException {
    String line =
        "{\"id\":\"1\",\"type\":\"person\",\"name\":\"A\",\"n\":1,\"attrs\":{\"%s\":\"x\"}}\n";
    add(
        "t.ndjson",
        utf8(line.formatted("city").repeat(15_000) + line.formatted("mail").repeat(5000)));
    read();

    assertThat(String.join("\n", notes))
        .containsPattern("city +city +75% filled")
        .contains("not used: n (outside attrs)");
  }

  @Test
  void followTheMoneyGivesItsPeopleAndCompanies() throws IOException {
    add(
        "entities.ftm.json",
        utf8(
            """
        {"id":"p1","schema":"Person","caption":"José Lee","datasets":["a"],"properties":{"name":["Pepe Lee","José Lee"],"birthDate":["1971"],"passportNumber":["X1","X2"],"sourceUrl":["u"]}}
        {"id":"o1","schema":"Ownership","properties":{"owner":["p1"],"asset":["c1"]}}
        {"id":"p2","schema":"Person","properties":{"firstName":["Ann"],"lastName":["Quill"]}}
        {"id":"c1","schema":"PublicBody","properties":{"name":["Port of Hull"],"addressEntity":[{"id":"a"}],"jurisdiction":["gb"]}}
        """));

    assertThat(read("--format", "FTM"))
        .containsExactly(
            new Mention(
                "p1",
                null,
                PERSON,
                "José Lee",
                Map.of("alias", "Pepe Lee", "birth_date", "1971", "passport", "X1; X2"),
                null,
                0,
                Map.of("relations", "[{\"to\":\"c1\",\"kind\":\"owns\",\"id\":\"o1\"}]")),
            new Mention("p2", null, PERSON, "Ann Quill", Map.of(), null),
            new Mention(
                "c1", null, Mention.Type.COMPANY, "Port of Hull", Map.of("country", "gb"), null));
    assertThatThrownBy(() -> read("--format", "SENZING")).hasMessageContaining("RECORD_ID");
  }

  @Test
  void eachLayoutOfSenzingGivesTheSameMention() throws IOException {
    add(
        "records.jsonl",
        utf8(
            """
        {"DATA_SOURCE":"CRM","RECORD_ID":7,"AKA_NAME_FULL":"Pepe Lee","PRIMARY_NAME_LAST":"Lee","PRIMARY_NAME_FIRST":"José","HOME_ADDR_LINE1":"1 Elm Rd","HOME_ADDR_POSTAL_CODE":"01234","PHONE_NUMBER_CELL":"555","AMOUNT":3}
        {"DATA_SOURCE":"CRM","RECORD_ID":"7","RECORD_TYPE":"PERSON","NAMES":[{"NAME_TYPE":"AKA","NAME_FULL":"Pepe Lee"},{"NAME_TYPE":"PRIMARY","NAME_FIRST":"José","NAME_MIDDLE":null,"NAME_LAST":"Lee"}],"ADDRESSES":[{"ADDR_LINE1":"1 Elm Rd","ADDR_POSTAL_CODE":"01234"}],"PHONE_NUMBER":555}
        {"DATA_SOURCE":"CRM","RECORD_ID":"8","RECORD_TYPE":"VESSEL","NAME_ORG":"Sea Hare"}
        {"data_source":"CRM","record_id":"7","features":[{"record_type":"Person"},{"name_full":"José Lee"},{"name_full":"Pepe Lee"},{"addr_full":"1 Elm Rd","addr_postal_code":"01234"},{"phone_number":"555"}]}
        """));
    Map<String, String> attrs =
        Map.of("alias", "Pepe Lee", "address", "1 Elm Rd", "postcode", "01234", "phone", "555");

    assertThat(read("--format", "SENZING"))
        .hasSize(3)
        .containsOnly(new Mention("CRM:7", null, PERSON, "José Lee", attrs, null));
    assertThatThrownBy(() -> read("--format", "FTM")).hasMessageContaining("schema");
  }

  private void add(String name, byte[] content) throws IOException {
    files.add(LocalFile.of(Files.write(folder.resolve(name), content)));
  }

  private List<Mention> read(String... arguments) throws IOException {
    InputOptions options = CommandLine.populateCommand(new InputOptions(), arguments);
    options.check(files);
    options.profileRanges(files, notes::add);
    List<Mention> mentions = new ArrayList<>();
    options.asSource(files, notes::add).read(0, 1, mentions::add);
    return mentions;
  }

  private static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }

  private static byte[] zip(Map<String, byte[]> members) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> member : members.entrySet()) {
        zip.putNextEntry(new ZipEntry(member.getKey()));
        zip.write(member.getValue());
      }
    }
    return bytes.toByteArray();
  }

  /** Each sheet has a title, a date, and a number that only its format gives a leading zero. */
  private static byte[] workbook(String... sheets) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Workbook workbook = new Workbook(bytes, "test", "1.0")) {
      for (String name : sheets) {
        Worksheet sheet = workbook.newWorksheet(name);
        sheet.value(0, 0, "Officers");
        List<String> header = List.of("id", "type", "name", "dob", "zip");
        for (int i = 0; i < header.size(); i++) {
          sheet.value(2, 1 + i, header.get(i));
        }
        sheet.value(3, 1, 7);
        sheet.value(3, 2, "Individual");
        sheet.value(3, 3, "José Lee");
        sheet.value(3, 4, LocalDate.of(1971, 4, 9));
        sheet.style(3, 4).format("m/d/yy").set();
        sheet.value(3, 5, 1234);
        sheet.style(3, 5).format("00000").set();
      }
      workbook.newWorksheet("Empty");
      workbook.newWorksheet("Read me").value(0, 0, "Taken from the register.");
    }
    return bytes.toByteArray();
  }
}
