package coref.cli.export;

import coref.batch.output.Destination;
import coref.batch.output.LinkCsv;
import coref.batch.tables.LinkOutput;
import coref.batch.tables.ParquetOutput;
import coref.client.CorefClient;
import coref.client.HeldSnapshot;
import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.common.ScratchPath;
import coref.inference.batch.InputFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes one slice of a snapshot as a table.
 *
 * @param out a file if it ends in .parquet, and otherwise a folder that all slices may share
 */
record TableExport(
    CorefClient client, HeldSnapshot snapshot, int part, int parts, Destination out) {
  private static final Pattern PARQUET = Pattern.compile("(?is).*\\.parquet(/*)");

  private interface Opener<T extends Closeable> {
    T open(OutputStream stream, Map<String, String> metadata) throws IOException;
  }

  private interface Filler<T> {
    void fill(ChangeDownload changes, T table) throws IOException;
  }

  static boolean isAskedFor(Destination out) {
    return PARQUET.matcher(out.toString()).matches();
  }

  String history() {
    return snapshot.figures().path("history").asText();
  }

  /** The whole snapshot is what has changed since the empty one. */
  void writeMentions() throws IOException {
    write(
        "mentions",
        0,
        history(),
        ParquetOutput::ofMentions,
        (changes, table) ->
            changes.forEachOfMentions(part, parts, it -> table.add(it.mention(), it.entity())));
  }

  void writeEntities() throws IOException {
    write(
        "entities",
        0,
        history(),
        ParquetOutput::ofEntities,
        (changes, table) -> EntityTable.write(changes, part, parts, table));
  }

  void writeChanges(long from, String historyOfFrom) throws IOException {
    write(
        "changes-" + from,
        from,
        historyOfFrom,
        ParquetOutput::ofChanges,
        (changes, table) ->
            changes.forEachOfMentions(
                part,
                parts,
                it -> table.addChange(it.id(), it.kind(), it.entity(), it.was(), it.mention())));
  }

  /** Returns how many filings it has left out for having over {@code maxParties}, if not null. */
  long writeLinks(Integer maxParties) throws IOException {
    String name = out.toString().toLowerCase(Locale.ROOT);
    String separator = name.endsWith(".csv") ? "," : name.endsWith(".tsv") ? "\t" : null;
    long[] leftOut = {0};
    Filler<LinkOutput> filler =
        (changes, table) -> leftOut[0] = new LinkTable(changes, maxParties).write(table);
    if (separator == null) {
      write("links", 0, history(), ParquetOutput::ofLinks, filler);
    } else {
      write(out, 0, history(), (stream, metadata) -> new LinkCsv(stream, separator), filler);
    }
    return leftOut[0];
  }

  private <T extends Closeable> void write(
      String kind, long from, String historyOfFrom, Opener<T> opener, Filler<T> filler)
      throws IOException {
    write(file(kind + "-" + snapshot.epoch()), from, historyOfFrom, opener, filler);
  }

  private <T extends Closeable> void write(
      Destination file, long from, String historyOfFrom, Opener<T> opener, Filler<T> filler)
      throws IOException {
    Destination.check(List.of(file), List.of());
    Map<String, String> metadata =
        Map.of(
            "coref.from",
            "" + from,
            "coref.epoch",
            "" + snapshot.epoch(),
            "coref.history",
            history());
    try (ScratchPath scratch = file.scratchFolder()) {
      DurableFiles.Content content =
          stream -> {
            try (T table = opener.open(stream, metadata)) {
              filler.fill(
                  new ChangeDownload(client, from, historyOfFrom, snapshot, scratch.path()), table);
            }
          };
      // In a folder each slice has a name of its own.
      if (parts > 1 && file.equals(out)) {
        file.writeNew(content);
      } else {
        file.writePrivate(content);
      }
    } catch (FileAlreadyExistsException e) {
      throw new BadInputException(
          file
              + " exists, and a slice replaces no table. Name a new file, or a folder for all slices. Nothing was changed.");
    }
  }

  /** A folder is read as one table, so it may hold only the slices of one export. */
  private Destination file(String export) throws IOException {
    Matcher parquet = PARQUET.matcher(out.toString());
    if (parquet.matches() && parquet.group(1).isEmpty()) {
      return out;
    }
    if (out.toString().matches("(?is).*\\.(csv|tsv|(nd)?jsonl?|xlsx|gz|zip)")) {
      throw new BadInputException(
          "This table is written as Parquet; end --out in .parquet, or name a folder.");
    }
    String start = export + "-part-";
    String end = "-of-" + parts + ".parquet";
    Optional<String> other =
        out.createFolder(
            name -> !InputFile.isHidden(name) && !(name.startsWith(start) && name.endsWith(end)));
    if (other.isPresent()) {
      throw new BadInputException(
          "%s holds %s, which is not of this export. Name a new folder. Nothing was changed."
              .formatted(out, other.get()));
    }
    return out.resolve(start + part + end);
  }
}
