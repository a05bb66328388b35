package coref.cli.ingest;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.batch.options.InputOptions;
import coref.batch.profile.InputProfile;
import coref.batch.tables.TableMentionReader;
import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.client.LineKind;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** One reading of the files, as the lines that are sent. */
final class FileLines implements IngestClient.LineFormat {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final InputOptions input;
  private final MentionLines mentions;
  private final Rejects rejects;
  private final Consumer<String> notes;
  private final TableIdCheck ids;
  private final InputObserver observer;
  private final Map<InputFile, LineKind> kinds = new HashMap<>();
  private IntConsumer progress = number -> {};
  private int begun;

  /**
   * @param rejects null if a bad line is to be refused
   * @param notes tell the user how the files were read
   * @param ids is given the rows of tables, unless it is null
   */
  FileLines(
      InputOptions input,
      CorefClient client,
      Rejects rejects,
      Consumer<String> notes,
      TableIdCheck ids,
      InputObserver observer) {
    this.input = input;
    this.mentions = new MentionLines(input, client, rejects, observer);
    this.rejects = rejects;
    this.notes = notes;
    this.ids = ids;
    this.observer = observer;
  }

  /** Tells of each file that is begun, counted from 1. */
  void onFile(IntConsumer listener) {
    progress = listener;
  }

  @Override
  public LineKind kindOf(InputFile file) {
    return kinds.get(file);
  }

  @Override
  public void read(InputFile file, IngestClient.LineConsumer lines)
      throws IOException, InterruptedException {
    progress.accept(++begun);
    if (input.formatOf(file).isEmpty()) {
      kinds.put(file, LineKind.MENTIONS);
      readNdjson(file, lines);
      return;
    }
    Consumer<Mention> rows = ids == null ? row -> {} : ids.rowsOf(file);
    try (TableMentionReader table = input.open(file, notes)) {
      if (rejects != null) {
        table.onRowLeftOut(
            (cells, reason) ->
                rejects.add(
                    file.toString(), table.number(), reason, JSON.writeValueAsBytes(cells)));
      }
      table.onDeletion(observer::deletion);
      kinds.put(file, table.hasRevisions() ? LineKind.ROWS_WITH_REVISIONS : LineKind.ROWS);
      while (table.next()) {
        rows.accept(table.mention());
        observer.mention(table.mention());
        lines.accept(table.line(), table.number());
      }
      observer.changedRelations(table.changedRelations());
    }
  }

  private void readNdjson(InputFile file, IngestClient.LineConsumer lines)
      throws IOException, InterruptedException {
    boolean[] empty = {true};
    String name = file.toString();
    InputProfile profile = new InputProfile(name);
    IngestClient.readLines(
        input.linesOf(file),
        (line, number) -> {
          empty[0] = false;
          for (byte[] mention : mentions.of(name, number, line)) {
            profile.add(mention);
            lines.accept(mention, number);
          }
        });
    if (empty[0] && !file.inFolder()) {
      throw new BadInputException(
          file + ":1: the file is empty; expected one mention on each line");
    }
    if (input.isProfiled(file)) {
      profile.reportTo(notes);
    }
  }
}
