package coref.batch.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.tables.LinkOutput;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;

/** Writes links as CSV or TSV, which a spreadsheet may open. */
public final class LinkCsv implements LinkOutput {
  private final Writer out;
  private final String separator;

  public LinkCsv(OutputStream stream, String separator) {
    this.out = new BufferedWriter(new OutputStreamWriter(stream, UTF_8));
    this.separator = separator;
    write("from to kind count documents share share_min share_max start end role".split(" ", -1));
  }

  @Override
  public void add(Row row) {
    Relation.Terms terms = row.terms();
    write(
        row.from(),
        row.to(),
        text(row.kind()),
        Long.toString(row.count()),
        text(String.join(";", row.documents())),
        share(terms.share()),
        share(terms.minShare()),
        share(terms.maxShare()),
        text(terms.start()),
        text(terms.end()),
        text(terms.role()));
  }

  private void write(String... cells) {
    try {
      out.write(String.join(separator, cells) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String text(String text) {
    return text == null ? "" : SpreadsheetCells.inert(text);
  }

  private static String share(Double share) {
    return share == null ? "" : RelationJson.formatShare(share);
  }

  @Override
  public void close() throws IOException {
    out.flush();
  }
}
