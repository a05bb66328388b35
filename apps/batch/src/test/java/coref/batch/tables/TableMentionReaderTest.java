package coref.batch.tables;

import static coref.batch.tables.ColumnMapping.BY_NAME;
import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import coref.batch.csv.CsvQuotes;
import coref.batch.formats.TableFormat;
import coref.batch.formats.TableSyntax;
import coref.common.BadInputException;
import coref.inference.batch.LocalFile;
import coref.model.mentions.Mention;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TableMentionReaderTest {
  private static final String HEADER = "id,type,name\n";

  @TempDir Path folder;

  private final List<String> notes = new ArrayList<>();
  private Charset encoding = UTF_8;
  private CsvQuotes quotes = CsvQuotes.AUTO;
  private boolean lenient;

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t", "|"})
  void columnsAreTakenByTheirNamesWhateverSeparatesThem(String separator) throws IOException {
    String text =
        "\uFEFF~ID~Type~Name~Birth Date~City\r\n0~007~Person~\"Lee, \"\"Ann\"\"\"~ 1971 ~\r\n";
    assertThat(read(csv(text.replace("~", separator)), BY_NAME))
        .containsExactly(
            new Mention("007", null, PERSON, "Lee, \"Ann\"", Map.of("birth_date", "1971"), null));
  }

  @Test
  void aMappingRenamesJoinsAndIgnores() throws IOException {
    Path file = csv("first,middle,last,town,pay\n\nAnn,,Lee,\"Leeds\nWest\",9\nBo,B,Day,,1");
    Map<String, String> columns = Map.of("name", "first+middle+last", "city", "Town");
    assertThat(
            read(file, new ColumnMapping(columns, PERSON, Map.of(), List.of("pay"), true, false)))
        .containsExactly(
            new Mention("t.csv:3", null, PERSON, "Ann Lee", Map.of("city", "Leeds\nWest"), null),
            new Mention("t.csv:5", null, PERSON, "Bo B Day", Map.of(), null));
  }

  static Stream<Arguments> mistakes() {
    return Stream.of(
        arguments("", ": the file is empty"),
        arguments(HEADER, ": no row holds a mention"),
        arguments("id,type,who\n", "(or name=FIRST+LAST). The columns are: id, type, who"),
        arguments("name\n", "add --map id=COLUMN (or --number-rows) and --type person|company"),
        arguments("id,type,name,Name\n", "\"name\" would come from both \"name\" and \"Name\""),
        arguments(HEADER + "a,person,Ann\nb,person,\n", ":3: \"name\" is missing"),
        arguments(HEADER + "a,vessel,Ann\n", ":2: \"type\" is \"vessel\""),
        arguments(HEADER + "a,person,Lee, Ann\n", ":2: the row has 4 values and the header 3"),
        arguments(HEADER + "a,person,\"Ann\nb,person,Bo\n", ":2: broken CSV"),
        arguments(HEADER + "a,person,\"" + "x".repeat(3 << 20), ":2: broken CSV"),
        arguments(
            "id\ttype\tname\na\tperson\t\"\nb\tperson\tBo\nc\tperson\t\"\n", ":2: a double quote"),
        arguments(HEADER + "a,person,\"\nb,person,\"\n", ":2: a double quote"),
        arguments(HEADER + "a,person,\"Al\nb,person,Bo\nc,person,Cy\"\n", ":2: a double quote"),
        arguments(HEADER + ",".repeat(3 << 20), ":2: the row is over 1 MiB"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("mistakes")
  void aMistakeIsNamedWithItsPlaceAndItsRemedy(String text, String message) throws IOException {
    Path file = csv(text);
    assertThatThrownBy(() -> read(file, BY_NAME))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(message);
  }

  @Test
  void aMappedColumnThatIsMissingIsNamedBesideThoseThatExist() throws IOException {
    ColumnMapping mapping =
        new ColumnMapping(Map.of("city", "twon"), null, Map.of(), List.of(), false, false);
    assertThatThrownBy(() -> read(csv("id,type,name,town\n"), mapping))
        .hasMessageEndingWith(
            "--map city names the column \"twon\", which is missing."
                + " The columns are: id, type, name, town");
  }

  @Test
  void badRowsAreLeftOutOnlyOnRequestAndNeverInSilence() throws IOException {
    lenient = true;
    assertThat(read(csv(HEADER + "a,person,\nb,person,Bo\n"), BY_NAME)).hasSize(1);
    assertThat(String.join("\n", notes)).contains("t.csv:2: left out", "rows left out: 1");
  }

  @Test
  void textInAnotherEncodingIsRefusedUntilThatIsNamed() throws IOException {
    Path file = folder.resolve("t.csv.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write((HEADER + "a,person,José\n").getBytes(ISO_8859_1));
    }
    assertThatThrownBy(() -> read(file, BY_NAME)).hasMessageContaining("--encoding");
    encoding = ISO_8859_1;
    assertThat(read(file, BY_NAME)).extracting(Mention::name).containsExactly("José");
  }

  @Test
  void parquetGivesBackWhatWasWritten() throws IOException {
    List<Mention> mentions =
        List.of(
            new Mention("a", "f", PERSON, "王伟", Map.of("Odd Key", "x"), "text", 3, Map.of()),
            new Mention("b", null, COMPANY, "Acme", Map.of(), null));
    Path file = folder.resolve("t.parquet");
    try (OutputStream out = Files.newOutputStream(file);
        ParquetOutput table = ParquetOutput.ofMentions(out, Map.of())) {
      mentions.forEach(mention -> table.add(mention, "e"));
    }
    ColumnMapping mapping =
        new ColumnMapping(Map.of(), null, Map.of(), List.of("entity"), false, false);
    assertThat(read(file, mapping)).isEqualTo(mentions);

    Files.writeString(file, HEADER);
    assertThatThrownBy(() -> read(file, mapping)).hasMessageContaining("this is not Parquet");
  }

  @Test
  void theUserCanSayWhatQuotesMean() throws IOException {
    Path file = csv(HEADER + "a,person,\"Al\nb,person,Bo\nc,person,Cy\"\n");
    quotes = CsvQuotes.OFF;
    assertThat(read(file, BY_NAME)).extracting(Mention::name).containsExactly("\"Al", "Bo", "Cy\"");
    quotes = CsvQuotes.ON;
    assertThat(read(file, BY_NAME)).hasSize(1);
  }

  @Test
  void anAddressMaySpanLinesAndAColumnBeHeadedByASign() throws IOException {
    Path file =
        csv("id,type,name,address,#\na,person,Al,\"Flat 2, High St\nLeeds, LS1, West, UK\",7\n");
    assertThat(read(file, BY_NAME).get(0).attrs()).containsOnlyKeys("address", "#");
  }

  @Test
  void everyMemberOfAGzipFileIsReadOrTheFileIsRefused() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    int second = 0;
    for (String text : List.of(HEADER + "a,person,Al\n", "b,person,Bo\n")) {
      second = members.size();
      try (OutputStream out = new GZIPOutputStream(members)) {
        out.write(text.getBytes(UTF_8));
      }
    }
    byte[] whole = members.toByteArray();
    Path file = folder.resolve("t.csv.gz");
    assertThat(read(Files.write(file, Arrays.copyOf(whole, whole.length + 9)), BY_NAME)).hasSize(2);
    for (int end = second + 1; end < whole.length; end++) {
      Files.write(file, Arrays.copyOf(whole, end));
      assertThatThrownBy(() -> read(file, BY_NAME)).hasMessageContaining("damaged or cut short");
    }
    whole[second] = 0;
    Files.write(file, whole);
    assertThatThrownBy(() -> read(file, BY_NAME)).hasMessageContaining("damaged or cut short");
  }

  private Path csv(String text) throws IOException {
    return Files.writeString(folder.resolve("t.csv"), text);
  }

  private List<Mention> read(Path file, ColumnMapping mapping) throws IOException {
    List<Mention> mentions = new ArrayList<>();
    TableFormat format = TableFormat.of(file.toString()).orElseThrow();
    try (TableMentionReader table =
        TableMentionReader.open(
            TableSource.of(
                LocalFile.of(file), new TableSyntax(format, encoding, quotes, null), mapping),
            lenient,
            notes::add)) {
      while (table.next()) {
        mentions.add(table.mention());
      }
    }
    return mentions;
  }
}
