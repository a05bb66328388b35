package coref.batch.options;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOSupplier;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Files as other programs save them are read as their authors see them, or refused. */
final class OrdinaryFilesTest {
  private record StoredFile(String shortName, long size, IOSupplier<InputStream> content)
      implements InputFile {
    @Override
    public boolean inFolder() {
      return false;
    }

    @Override
    public InputStream open(long position) throws IOException {
      InputStream in = content.get();
      in.skipNBytes(position);
      return in;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'id':{'0':'a','1':'b'},'name':{'0':'Al','1':'Bo'}} | by columns",
        "{'id':['a','b'],'name':['Al','Bo'],'city':'Ely'} | by columns",
        "{'a':{'name':'Al','city':'Ely'},'b':{'name':'Bo','city':'Ely'}} | by keys",
        "{'id':1,'name':'List','items':[{'id':2,'name':'Al'}]} | wrapped in the list \"items\"",
        "{'result':{'rows':[{'id':2,'name':'Al'}]}} | wrapped in the list \"rows\"",
        "{'id':1,'name':'List','data':[[2,'Al'],[3,'Bo']]} | wrapped in the list \"data\"",
        "{'id':1,'name':'List','all':[{'name':'Al'},{'name':'Bo'}]} | wrapped in the list",
        "{'id':1,'name':'List','by':{'a':{'name':'Al'},'b':{'name':'Bo'}}} | the object \"by\"",
        "{'id':1,'name':'List','data':{'id':[2,3],'name':['Al','Bo']}} | the object \"data\"",
        "[{'id':['a','b'],'name':'Al'}] | an id cannot be a list"
      })
  void aTableInOneObjectIsNoMention(String json, String cause) {
    assertThatThrownBy(() -> read("t.json", json.replace('\'', '"')))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void oneMentionMayHaveListsAndParts() throws IOException {
    String json = "{'id':1,'name':{'first':'Al','last':'Lee'},'phone':[1,2],'alias':['A','B']}";
    assertThat(read("t.json", json.replace('\'', '"')))
        .extracting(Mention::name)
        .containsExactly("Al Lee");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF\"id\",\"name\"\na,Al\n\uFEFF\"id\",\"name\"\nb,Bo\n",
        "id,name\na,Al\u00a0\nb,\u202fBo\n",
        "id,name\na,Al\nID,Name\nb,Bo\n",
        "id,name\na,Al\n\uFEFFb,Bo\n",
        "| id | name |\n|:---| ---: |\n| a | Al |\n| b | Bo |\n",
        "id,name\n--,----\na,Al\nb,Bo\n",
        "id, name\na, \"Al\"\nb, \"Bo\"\n",
        "Disk 3.5\" export\nid,name\na,Al\nb,Bo\n",
        "id\tname\tstreet, town, county, country\na\tAl\t\nb\tBo\tx\n"
      })
  void theseHoldTheSameTwoRows(String text) throws IOException {
    assertThat(read("t.csv", text))
        .extracting(it -> it.id() + " " + it.name())
        .containsExactly("a Al", "b Bo");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id,name,city/a,Al,Ely/id,city,name/b,Ely,Bo | second header",
        "id,name,city/a,Al,Ely/id,name,phone/b,Bo,123 | second header",
        "id,name,doc/a,Al,1.19313E+17 | lost digits",
        "id,name/NULL,Al | stands for none",
        "id,name/\\N,Al | stands for none",
        "id,name/a\u00a0,Al | no-break space",
        "id,name,city/a,\u00a0,Ely | is missing",
        "id,name,note/a,Al,\"left/b,Bo,11\" | swallow"
      })
  void rowsThatWouldBeMisreadAreRefused(String lines, String cause) {
    assertThatThrownBy(() -> read("t.csv", lines.replace('/', '\n'))).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mmm yyyy | 1971-04",
        "yyyy | 1971",
        "dd.mm.yy | 1971-04-01",
        "\\S\\C000000 | SC026024",
        "\"NI\"0 | NI26024",
        "0.00 | 26024"
      })
  void aNumberFollowsItsFormat(String format, String text) throws IOException {
    byte[] book =
        workbook(
            sheet -> {
              sheet.value(1, 2, 26_024);
              sheet.style(1, 2).format(format).set();
            });
    assertThat(notes(book)).containsExactly(text, null, null);
  }

  @Test
  void aMergedCellStandsInEachOfItsRowsAndEscapesAreUndoneOnce() throws IOException {
    byte[] book =
        workbook(
            sheet -> {
              sheet.value(1, 2, "a_x000D_b_x005F_x000D_");
              sheet.range(1, 2, 2, 2).merge();
            });
    assertThat(notes(book)).containsExactly("a\rb_x000D_", "a\rb_x000D_", null);
  }

  @Test
  void aFormulaWithoutAResultIsRefusedUnlessItIsIgnored() throws IOException {
    byte[] book = workbook(sheet -> sheet.formula(1, 2, "B2"));
    assertThatThrownBy(() -> notes(book)).hasMessageContaining("formula in C2");
    assertThat(read("t.xlsx", book, "--ignore=note")).hasSize(3);
  }

  @Test
  void anIdKeepsTheSpellingUnderWhichItMayBeStored() throws IOException {
    byte[] book =
        workbook(
            sheet -> {
              sheet.value(1, 0, 7);
              sheet.style(1, 0).format("\"EMP-\"0000").set();
            });
    assertThat(read("t.xlsx", book).get(0).id()).isEqualTo("0007");
  }

  @Test
  void aRoundedNumberIsNoId() throws IOException {
    byte[] book = workbook(sheet -> sheet.value(1, 0, 1_234_567_890_123_456L));
    assertThatThrownBy(() -> notes(book)).hasMessageContaining("over 15 digits");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.parquet", "t.xlsx", "t.txt", "t.ndjson"})
  void aFailureToReadIsNoFaultOfTheFile(String name) {
    int[] opened = {0};
    InputFile file =
        new StoredFile(
            name,
            100,
            () -> {
              if (++opened[0] == 2) {
                throw new IOException("slow down");
              }
              return new ByteArrayInputStream(new byte[100]);
            });
    assertThatThrownBy(() -> read(file))
        .isNotInstanceOf(BadInputException.class)
        .hasMessageContaining("slow down");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ", ", "\t"})
  void aValueMayBeginWithAQuotedWord(String separator) throws IOException {
    StringBuilder table = new StringBuilder("id|name|note\n");
    for (int row = 0; row < 2000; row++) {
      table.append(row).append("|'Bud' Ray|'a; ''b'' c\n''d'' e'\n");
    }
    assertThat(read("t.csv", table.toString().replace("|", separator).replace('\'', '"')))
        .hasSize(2000)
        .extracting(it -> (it.name() + "|" + it.attrs().get("note")).replace('"', '\''))
        .containsOnly("'Bud' Ray|a; 'b' c\n'd' e");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ", ", ";", "\t"})
  void aColumnMayBeginWithAQuotedWord(String separator) throws IOException {
    String table = "'Quill' members\nid|name|'pet' word\n1|Ann Quill|Nib\n";
    assertThat(read("t.csv", table.replace("|", separator).replace('\'', '"')))
        .extracting(it -> it.name() + it.attrs())
        .containsExactly("Ann Quill{pet_word=Nib}");
  }

  @Test
  void aValueThatBeginsWithAQuotedWordMayEndWithOneInBrackets() throws IOException {
    assertThat(read("t.csv", "id,name\n1,\"Bud\" Ray (\"Junior\")\n"))
        .extracting(it -> it.name())
        .containsExactly("\"Bud\" Ray (\"Junior\")");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'Pipes (12'), Fittings Ltd',Leeds\n",
        "'Pipes 12', Fittings Ltd' ,Leeds\n",
        "'Pipes 12' wide, 6' Fittings',Leeds\n",
        "“Pipes, Fittings”,Leeds\n",
        " „Pipes, Fittings“,Leeds\n",
        " 'Pipes, Fittings',Leeds\n",
        "'Al 'Bud,Ray,Jr'"
      })
  void aQuoteThatMayCloseAnEarlierValueIsRefusedWithItsLine(String row) {
    String table = "id,name,city,phone\n" + "1,Ann Quill,Hull,5\n".repeat(500) + "2," + row;
    assertThatThrownBy(() -> read("t.csv", table.replace('\'', '"')))
        .hasMessageContainingAll(":502:", "double quote");
  }

  @Test
  void curlyQuotesWithinOneValueAreText() throws IOException {
    String table = "id,name,note\n1,“Bud” Ray,6”\n2,“Al Day,“x”\n3,\"“Day, Bo”\",y\n";
    assertThat(read("t.csv", table))
        .extracting(it -> it.attrs().get("note"))
        .containsExactly("6”", "“x”", "y");
  }

  @Test
  void anInchMarkOrAQuotedWordMayEndAValue() throws IOException {
    String table = "id,name,note\n1,'Quill, Ann',known as 'Nib'\n2,Bo Day,6'\n3,'Day, Al','6'''";
    assertThat(read("t.csv", table.replace('\'', '"')))
        .extracting(it -> it.attrs().get("note").replace('"', '\''))
        .containsExactly("known as 'Nib'", "6'", "6'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\n\u001a", "\u001a"})
  void theEndOfFileByteOfDosIsNoText(String end) throws IOException {
    assertThat(read("t.csv", "id,name\r\n1,Ann Quill" + end))
        .extracting(it -> it.name())
        .containsExactly("Ann Quill");
  }

  @Test
  void excelsFormulaForTextMayFollowAQuotedValue() throws IOException {
    assertThat(read("t.csv", "id,name,code\n1,\"Quill, Ann\",=\"007\"\n")).hasSize(1);
  }

  @Test
  void aMarkdownFenceIsNamed() {
    assertThatThrownBy(() -> read("t.csv", "```csv\nid,name\n1,Ann Quill\n```\n"))
        .hasMessageContaining("Markdown");
  }

  @Test
  void aHeaderWithBrokenQuotesIsRefusedForThem() {
    assertThatThrownBy(() -> read("t.csv", "id,name,\"a \"b\", c\"\n1,Ann Quill,Nib\n"))
        .hasMessageContaining("broken CSV");
  }

  @Test
  void quotesThatAreNotDoubledInsideAQuotedValueAreRefused() {
    assertThatThrownBy(() -> read("t.csv", "id,name,note\n1,\"Al \"Bud\" Ray, Jr\"\n"))
        .hasMessageContaining("broken CSV");
  }

  @Test
  void separatorsOfAnotherKindAfterAQuotedValueAreRefused() {
    assertThatThrownBy(() -> read("t.csv", "id,name\n\"1\",\"Ann\";;\n"))
        .hasMessageContaining("broken CSV");
  }

  @Test
  void aRowOfFormulasThatNamesNobodyIsNoMention() throws IOException {
    assertThat(read("t.xlsx", workbook(sheet -> sheet.formula(4, 2, "SUM(C2:C4)")))).hasSize(3);
    assertThatThrownBy(() -> read("t.xlsx", workbook(sheet -> sheet.value(4, 2, "typed"))))
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> read("t.xlsx", workbook(sheet -> sheet.formula(4, 1, "B2"))))
        .hasMessageContaining("never been computed");
  }

  @Test
  void aMappedDateKeepsItsMonthAndDayApart() throws IOException {
    String json = "[{'id':1,'name':'Al','b':{'month':4,'day':9,'year':1971}}]".replace('\'', '"');
    assertThat(read("t.json", json.getBytes(UTF_8), "--map=birth_date=b").get(0).attrs())
        .containsEntry("birth_date", "1971 4 9");
  }

  /** Three people, with an empty column "note". */
  private static byte[] workbook(Consumer<Worksheet> change) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Workbook workbook = new Workbook(bytes, "test", "1.0")) {
      Worksheet sheet = workbook.newWorksheet("People");
      sheet.value(0, 2, "note");
      for (int row = 0; row <= 3; row++) {
        sheet.value(row, 0, row == 0 ? "id" : "p" + row);
        sheet.value(row, 1, row == 0 ? "name" : "Al");
      }
      change.accept(sheet);
    }
    return bytes.toByteArray();
  }

  private static List<String> notes(byte[] workbook) throws IOException {
    return read("t.xlsx", workbook).stream().map(it -> it.attrs().get("note")).toList();
  }

  private static List<Mention> read(String name, String text) throws IOException {
    return read(name, text.getBytes(UTF_8));
  }

  private static List<Mention> read(String name, byte[] bytes, String... arguments)
      throws IOException {
    return read(
        new StoredFile(name, bytes.length, () -> new ByteArrayInputStream(bytes)), arguments);
  }

  private static List<Mention> read(InputFile file, String... arguments) throws IOException {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--type=person");
    InputOptions options =
        CommandLine.populateCommand(new InputOptions(), all.toArray(String[]::new));
    options.check(List.of(file));
    List<Mention> mentions = new ArrayList<>();
    options.asSource(List.of(file), note -> {}).read(0, 1, mentions::add);
    return mentions;
  }
}
