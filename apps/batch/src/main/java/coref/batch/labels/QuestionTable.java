package coref.batch.labels;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import coref.batch.csv.CsvQuotes;
import coref.batch.formats.InputTable;
import coref.batch.formats.TableFormat;
import coref.batch.formats.TableSyntax;
import coref.batch.output.SpreadsheetCells;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.inference.confidence.PosedQuestion;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.model.tuning.Answer;
import coref.model.tuning.Question;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** A row for each question. Analysts fill in its column "same", in any spreadsheet. */
public final class QuestionTable {
  /** More answers than this add little. */
  public static final int USUAL_ROWS = 300;

  private static final String SAME = "same";
  private static final String QUESTION = "question";

  /** Excel takes a file for UTF-8 only if it begins with a byte order mark. */
  private static final String HEADER = "\uFEFFsame,first,second,first_id,second_id,question\n";

  private static final int MAX_DESCRIPTION = 400;
  private static final Set<String> YES = Set.of("yes", "y", "true", "1", "1.0", "same");
  private static final Set<String> NO = Set.of("no", "n", "false", "0", "0.0", "different");

  private QuestionTable() {}

  /** Refuses to replace a file, since analysts may have written their answers into it. */
  public static void requireNew(Path file) {
    if (Files.isRegularFile(file) && file.toFile().length() > 0) {
      throw new BadInputException(file + " exists, and may hold answers; name a new file");
    }
  }

  /** As CSV. */
  public static void write(List<PosedQuestion> questions, OutputStream out) throws IOException {
    out.write(HEADER.getBytes(UTF_8));
    for (PosedQuestion asked : questions) {
      Stream<String> cells =
          Stream.of(
              "",
              describe(asked.first()),
              describe(asked.second()),
              asked.first().get(0).id(),
              asked.second().get(0).id(),
              asked.id());
      out.write(cells.map(SpreadsheetCells::inert).collect(joining(",", "", "\n")).getBytes(UTF_8));
    }
  }

  private static String describe(List<Mention> side) {
    return side.stream().map(QuestionTable::describe).distinct().collect(joining(" | "));
  }

  /** The name and the evidence, cut short if they are long. */
  public static String describe(Mention mention) {
    List<String> parts = new ArrayList<>(List.of(mention.name()));
    MentionAttributes.of(mention).forEach((key, value) -> parts.add(key + ": " + value));
    Stream.ofNullable(mention.context()).forEach(parts::add);
    int[] shown = String.join(", ", parts).codePoints().limit(MAX_DESCRIPTION).toArray();
    return new String(shown, 0, shown.length);
  }

  /** The rows that have an answer. There has to be one. */
  public static List<Answer> read(InputFile file) throws IOException {
    List<Answer> answers = new ArrayList<>();
    String place = "";
    try (InputTable table = open(file)) {
      List<String> columns = normalized(table.columns());
      if (!isHeader(columns)) {
        throw new BadInputException(
            "expected the columns \"same\" and \"question\" of a table of questions");
      }
      for (InputTable.InputRow row; (row = table.next()) != null; ) {
        place = ":" + table.number();
        List<String> cells = normalized(row.cells());
        String same = cell(cells, columns.indexOf(SAME));
        if (!same.isEmpty()) {
          answers.add(
              new Answer(Question.withId(cell(cells, columns.indexOf(QUESTION))), isYes(same)));
        }
      }
    } catch (BadInputException e) {
      throw new BadInputException(file + place + ": " + e.getMessage());
    }
    if (answers.isEmpty()) {
      throw new BadInputException(
          file + ": no question is answered; write yes or no under \"same\"");
    }
    return answers;
  }

  /** Only columns in ASCII are read, so an encoding that takes any bytes will do. */
  private static InputTable open(InputFile file) throws IOException {
    TableFormat format = TableFormat.of(file).orElse(TableFormat.JSON);
    return new TableSyntax(format, ISO_8859_1, CsvQuotes.AUTO, null)
        .open(file, QuestionTable::isHeader);
  }

  private static boolean isHeader(List<String> cells) {
    return normalized(cells).containsAll(List.of(SAME, QUESTION));
  }

  private static List<String> normalized(List<String> cells) {
    return cells.stream().map(cell -> cell.strip().toLowerCase(Locale.ROOT)).toList();
  }

  static String cell(List<String> cells, int column) {
    return column < cells.size() ? cells.get(column) : "";
  }

  static boolean isYes(String same) {
    if (!YES.contains(same) && !NO.contains(same)) {
      throw new BadInputException(
          "\"same\" is \"%.40s\"; expected yes, no or nothing".formatted(same));
    }
    return YES.contains(same);
  }
}
