package coref.store.export;

import coref.common.BadInputException;
import java.util.List;
import java.util.Locale;

/**
 * The kinds of file in an export, which together hold the record. The label names the files, the
 * stream of the API that fills them, and their digest. A restore loads them in this order.
 */
public enum ExportFile {
  /**
   * The "id" of each mention that was erased, and for an admin a party's "fingerprint" and
   * "revision".
   */
  ERASURES("ndjson"),
  MENTIONS("ndjson"),
  /** Each mention that is withdrawn, as a {@link WithdrawalLine}. */
  WITHDRAWALS("ndjson"),
  ASSIGNMENTS("tsv"),
  DECISIONS("ndjson"),
  /**
   * A retired entity id, a tab, and the id that it leads to, or else itself. The candidates of an
   * ambiguous id follow, with commas.
   */
  REDIRECTS("tsv"),
  /** Each body that lost to another with the same id and revision, or to another party. */
  CONFLICTS("ndjson"),
  /** Each revision that a higher one replaced. */
  SUPERSEDED("ndjson"),
  /** The "id" of each mention in quarantine, and the "error" that put it there. */
  QUARANTINE("ndjson"),
  /**
   * A mention's id, a tab, and its ends of decisions on entities, in hexadecimal and with commas.
   */
  BINDINGS("tsv"),
  /**
   * A mention's id, a tab, and the epoch since which it has its entity's id. With commas follows
   * each earlier id, as {@code ID:SINCE:UNTIL}, and then {@code :PARTY} if it named another party.
   */
  FORMER_IDS("tsv"),
  /** An entity id, a tab, and its row of counts in Base64. */
  ID_HISTORIES("tsv"),
  /**
   * The "id" of each mention that came in a table, and if that was "guarded" or "revisioned". A
   * conflict that a salvage has put in a lost mention's place is listed too, as a "substitute". And
   * a mention with an "ambiguous_filing" says so, perhaps with no other field.
   */
  LOADED("ndjson");

  /** The kinds that every export has. They share one digest, and each later kind has its own. */
  public static final List<ExportFile> FIRST = List.of(MENTIONS, ASSIGNMENTS, DECISIONS);

  private final String extension;

  ExportFile(String extension) {
    this.extension = extension;
  }

  public static ExportFile withLabel(String label) {
    for (ExportFile kind : values()) {
      if (kind.label().equals(label)) {
        return kind;
      }
    }
    throw new BadInputException(
        "this version of coref knows no files of the kind \"" + label + '"');
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean isJson() {
    return extension.equals("ndjson");
  }

  /** What the exporter calls one of them. */
  public String fileName(int number) {
    return String.format(Locale.ROOT, "%s-%05d.%s", label(), number, extension);
  }

  public String glob() {
    return label() + "*." + extension;
  }
}
