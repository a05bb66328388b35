package coref.cli.ingest;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.batch.options.InputOptions;
import coref.batch.profile.InputProfile;
import coref.batch.tables.TableMentionReader;
import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.client.LineKind;
import coref.common.BadInputException;
import coref.common.OrderedTasks;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
  private LineSpool keeping = new LineSpool(0);
  private LineSpool kept = new LineSpool(0);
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

  /** Has this reading keep the files that are costly to read, for {@link #replayFrom}. */
  void keepIn(LineSpool spool) {
    keeping = spool;
  }

  /** Takes the files that an earlier reading has kept from there. Nobody is told of them. */
  void replayFrom(LineSpool spool) {
    kept = spool;
  }

  @Override
  public LineKind kindOf(InputFile file) {
    return kinds.get(file);
  }

  @Override
  public void read(InputFile file, IngestClient.LineConsumer lines)
      throws IOException, InterruptedException {
    progress.accept(++begun);
    Optional<LineKind> keptKind = kept.kindOf(file);
    if (keptKind.isPresent()) {
      kinds.put(file, keptKind.get());
      kept.replay(file, lines);
    } else if (input.formatOf(file).isEmpty()) {
      kinds.put(file, LineKind.MENTIONS);
      new NdjsonReading(file, lines).read();
    } else {
      readTable(file, lines);
    }
    keeping.endFile(file, kinds.get(file));
  }

  private void readTable(InputFile file, IngestClient.LineConsumer lines)
      throws IOException, InterruptedException {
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
        keeping.add(table.line(), table.number());
        lines.accept(table.line(), table.number());
      }
      observer.changedRelations(table.changedRelations());
    }
  }

  private final class NdjsonReading {
    private final InputFile file;
    private final String name;
    private final IngestClient.LineConsumer lines;
    private final InputProfile profile;
    private final OrderedTasks<MentionLines.Converted> converting = new OrderedTasks<>();
    private boolean isEmpty = true;
    private boolean isKept;

    NdjsonReading(InputFile file, IngestClient.LineConsumer lines) {
      this.file = file;
      this.name = file.toString();
      this.lines = lines;
      this.profile = new InputProfile(name);
    }

    void read() throws IOException, InterruptedException {
      IngestClient.readLines(input.linesOf(file), this::add);
      while (!converting.isEmpty()) {
        take(converting.take());
      }
      if (isEmpty && !file.inFolder()) {
        throw new BadInputException(
            file + ":1: the file is empty; expected one mention on each line");
      }
      if (input.isProfiled(file)) {
        profile.reportTo(notes);
      }
    }

    private void add(byte[] line, long number) throws IOException, InterruptedException {
      boolean isSentAsItIs = mentions.isSentAsItIs(line);
      if (isEmpty) {
        // Plain lines of a plain file are read again as quickly as they would be from the spool.
        isKept = !isSentAsItIs || !FileMentionInput.isSplittable(input.linesOf(file));
        isEmpty = false;
      }
      if (isSentAsItIs && converting.isEmpty()) {
        give(line, number);
        return;
      }
      converting.add(line.length, () -> mentions.convert(number, line));
      while (converting.isFull()) {
        take(converting.take());
      }
    }

    private void take(MentionLines.Converted line) throws IOException, InterruptedException {
      for (byte[] mention : mentions.accept(name, line)) {
        give(mention, line.number());
      }
    }

    private void give(byte[] mention, long number) throws IOException, InterruptedException {
      profile.add(mention);
      if (isKept) {
        keeping.add(mention, number);
      }
      lines.accept(mention, number);
    }
  }
}
