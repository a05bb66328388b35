package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.query.index.NamePostingList;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingList;
import coref.query.postings.PostingRange;
import coref.query.postings.PostingTables;
import coref.query.postings.TermFilter;

/** The next members of a list. With terms, a name's list may leave out entities that lack one. */
public record PostingsQuery(
    PostingTables tables, long key, ListPlace after, TermFilter terms, int limit)
    implements ShardQuery<PostingsQuery.Answer> {
  /** {@code size} and {@code marked} are of the whole list. */
  public record Answer(PostingRange range, long size, boolean marked) {}

  public PostingsQuery(PostingTables tables, long key, ListPlace after, int limit) {
    this(tables, key, after, TermFilter.NONE, limit);
  }

  @Override
  public Kind kind() {
    return Kind.POSTINGS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    after.writeTo(out.string(tables.name()).fixed64(key));
    terms.writeTo(out).varint(limit);
  }

  static PostingsQuery readFrom(ByteReader in) {
    return new PostingsQuery(
        PostingTables.valueOf(in.string()),
        in.fixed64(),
        ListPlace.readFrom(in),
        TermFilter.readFrom(in),
        in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    PostingList list = new PostingList(shard.rows(), tables, key);
    PostingRange range =
        tables == PostingTables.NAMES && !terms.isEmpty()
            ? new NamePostingList(shard.rows(), key).candidates(after, terms, limit)
            : list.after(after, limit);
    Posting.writeAll(range.postings(), out);
    range.reached().writeTo(out);
    out.varint(list.size()).varint(list.isMarked() ? 1 : 0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    return new Answer(
        new PostingRange(Posting.readAll(in), ListPlace.readFrom(in)),
        in.varint(),
        in.count() == 1);
  }
}
