package coref.query.postings;

import coref.dataflow.Table;
import coref.inference.schema.IndexTables;

/** The kinds of list, and the tables in which each is kept. */
@SuppressWarnings("ImmutableEnumChecker")
public enum PostingTables {
  NAMES(IndexTables.POSTING_HEADS, IndexTables.POSTING_TAILS, IndexTables.POSTING_RANKS),
  VALUES(IndexTables.VALUE_HEADS, IndexTables.VALUE_TAILS, IndexTables.VALUE_RANKS),
  /** The copies that the {@link SizeIndex} keeps. All mentions of an entity count. */
  SIZES(IndexTables.SIZE_HEADS, IndexTables.SIZE_TAILS, IndexTables.SIZE_RANKS),
  /** Each member counts once, so none is ever ranked. */
  DOCUMENTS(IndexTables.DOCUMENT_HEADS, IndexTables.DOCUMENT_TAILS, null);

  final Table heads;
  final Table tails;
  final Table ranks;

  PostingTables(Table heads, Table tails, Table ranks) {
    this.heads = heads;
    this.tails = tails;
    this.ranks = ranks;
  }
}
