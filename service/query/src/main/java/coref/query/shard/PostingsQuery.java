package coref.query.shard;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.query.index.NamePostingList;
import coref.query.postings.AttributeKeyIndex;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingList;
import coref.query.postings.PostingRange;
import coref.query.postings.PostingTables;
import coref.query.postings.SizeIndex;
import coref.query.postings.TermFilter;

/**
 * The next members of a list. With terms, a name's list may leave out entities that lack one.
 *
 * @param bySize whether a marked list is read from its copy in the {@link SizeIndex}. Any other is
 *     then sent whole, for the caller to sort
 */
public record PostingsQuery(
    PostingTables tables, long key, ListPlace after, TermFilter terms, int limit, boolean bySize)
    implements ShardQuery<PostingsQuery.Answer> {
  /** {@code size} and {@code marked} are of the whole list. */
  public record Answer(PostingRange range, long size, boolean marked) {}

  /** Asks the {@link AttributeKeyIndex} of the shard whose first key is {@code key}. */
  public record HasAttributeKey(long key, int hash) implements ShardQuery<Boolean> {
    @Override
    public Kind kind() {
      return Kind.ATTRIBUTE_KEY;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key).varint(hash);
    }

    static HasAttributeKey readFrom(ByteReader in) {
      return new HasAttributeKey(in.fixed64(), in.count());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      out.varint(AttributeKeyIndex.mayHave(shard.rows(), key, hash) ? 1 : 0);
    }

    @Override
    public Boolean readAnswer(ByteReader in) {
      return in.varint() == 1;
    }
  }

  public PostingsQuery(PostingTables tables, long key, ListPlace after, int limit) {
    this(tables, key, after, TermFilter.NONE, limit, /* bySize= */ false);
  }

  @Override
  public Kind kind() {
    return Kind.POSTINGS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    after.writeTo(out.string(tables.name()).fixed64(key));
    terms.writeTo(out).varint(limit).varint(bySize ? 1 : 0);
  }

  static PostingsQuery readFrom(ByteReader in) {
    return new PostingsQuery(
        PostingTables.valueOf(in.string()),
        in.fixed64(),
        ListPlace.readFrom(in),
        TermFilter.readFrom(in),
        in.count(),
        in.count() == 1);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    PostingList list = new PostingList(shard.rows(), tables, key);
    PostingRange range = read(list, shard.rows());
    Posting.writeAll(range.postings(), out);
    range.reached().writeTo(out);
    out.varint(list.size()).varint(list.isMarked() ? 1 : 0);
  }

  private PostingRange read(PostingList list, RowReader rows) {
    if (bySize && !list.isMarked()) {
      return list.after(ListPlace.START, SizeIndex.MAX_UNINDEXED);
    }
    PostingList ordered = bySize ? new PostingList(rows, PostingTables.SIZES, key) : list;
    return tables == PostingTables.NAMES && !terms.isEmpty()
        ? new NamePostingList(rows, key).candidates(ordered, after, terms, limit)
        : ordered.after(after, limit);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    return new Answer(
        new PostingRange(Posting.readAll(in), ListPlace.readFrom(in)),
        in.varint(),
        in.count() == 1);
  }
}
