package coref.client;

/**
 * How the service ranks a file's lines among the stored mentions. A request has lines of one kind.
 */
public enum LineKind {
  /** Of no load. */
  MENTIONS,
  /** Of a load, and replacing the rows of earlier ones. */
  ROWS,
  /** Of a load, but replacing only lower revisions. */
  ROWS_WITH_REVISIONS
}
