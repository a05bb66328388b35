package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.ChunkReader;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.Redirect;
import coref.inference.schema.ShardLookup;
import coref.query.index.EntityPreview;
import coref.query.index.EntityProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An entity, and where up to {@code limit} of its mentions are, from a position on. */
public record EntityMembersQuery(long key, long from, int limit)
    implements ShardQuery<EntityMembersQuery.Answer> {
  /** Without an entity, the id is unknown or has this redirect. */
  public record Answer(
      EntityPreview entity, Redirect redirect, long[] handles, List<MemberPageQuery> pages) {}

  /** A stretch of the handles on one of a large entity's pages. */
  public record MemberPageQuery(long key, int from, int to) implements ShardQuery<long[]> {
    @Override
    public Kind kind() {
      return Kind.MEMBER_PAGE;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key).varint(from).varint(to);
    }

    static MemberPageQuery readFrom(ByteReader in) {
      return new MemberPageQuery(in.fixed64(), in.count(), in.count());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      out.longs(Arrays.copyOfRange(shard.page(key), from, to));
    }

    @Override
    public long[] readAnswer(ByteReader in) {
      return in.longs();
    }
  }

  @Override
  public Kind kind() {
    return Kind.ENTITY_MEMBERS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(from).varint(limit);
  }

  static EntityMembersQuery readFrom(ByteReader in) {
    return new EntityMembersQuery(in.fixed64(), in.varint(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    byte[] slice = shard.rows().parse(shard.tables().entities(), key, this::slice);
    if (slice == null) {
      Redirect redirect = Redirect.of(shard.rows(), key);
      out.varint(0).bytes((redirect == null ? Redirect.NOWHERE : redirect).toRow(key));
      return;
    }
    new EntityProfile(shard.rows(), key).preview().writeTo(out.varint(1));
    out.raw(slice, 0, slice.length);
  }

  /** The wanted handles among those that the row lists, and the wanted stretches of its pages. */
  private byte[] slice(ChunkReader row) {
    long[] handles = EntityMembers.readHandles(row);
    List<MemberPageQuery> pages = new ArrayList<>();
    long[] start = {handles.length};
    EntityMembers.forEachPage(
        row,
        page -> {
          int first = within(from - start[0], page.size());
          int end = within(from + limit - start[0], page.size());
          if (first < end) {
            pages.add(new MemberPageQuery(page.id(), first, end));
          }
          start[0] += page.size();
        });
    ByteWriter out = new ByteWriter();
    out.longs(
        Arrays.copyOfRange(
            handles, within(from, handles.length), within(from + limit, handles.length)));
    out.varint(pages.size());
    pages.forEach(page -> page.writeTo(out));
    return out.toBytes();
  }

  private static int within(long position, int size) {
    return (int) Math.max(0, Math.min(position, size));
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    if (in.count() == 0) {
      return new Answer(null, Redirect.fromRow(key, in.bytes()), new long[0], List.of());
    }
    Answer answer =
        new Answer(EntityPreview.readFrom(in), Redirect.to(key), in.longs(), new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      answer.pages.add(MemberPageQuery.readFrom(in));
    }
    return answer;
  }
}
