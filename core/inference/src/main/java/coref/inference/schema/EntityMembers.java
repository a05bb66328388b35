package coref.inference.schema;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.ChunkReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The mentions of an entity: a few listed here, and the rest of a large one on pages that any shard
 * may hold. An entity's row begins with this, so that it can be read without the model.
 */
public record EntityMembers(long[] handles, List<MemberPage> pages) {
  /** A row of {@link InferenceTables#pages}, and how many handles it lists. */
  public record MemberPage(long id, int size) {}

  public long size() {
    long size = handles.length;
    for (int i = 0; i < pages.size(); i++) {
      size += pages.get(i).size();
    }
    return size;
  }

  public void writeTo(ByteWriter out) {
    out.longs(handles).varint(pages.size());
    pages.forEach(page -> out.fixed64(page.id).varint(page.size));
  }

  /** The listed handles at the start of a row. {@link #forEachPage} reads what follows them. */
  public static long[] readHandles(ChunkReader in) {
    LongList handles = new LongArrayList();
    for (long left = in.varint(); left > 0; left--) {
      handles.add(in.fixed64());
    }
    return handles.toLongArray();
  }

  /** Keeps none of the pages, whose number grows with the entity. */
  public static void forEachPage(ChunkReader in, Consumer<MemberPage> consumer) {
    for (long left = in.varint(); left > 0; left--) {
      consumer.accept(new MemberPage(in.fixed64(), (int) in.varint()));
    }
  }

  public static EntityMembers readFrom(ByteReader in) {
    long[] handles = in.longs();
    List<MemberPage> pages = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      pages.add(new MemberPage(in.fixed64(), in.count()));
    }
    return new EntityMembers(handles, pages);
  }
}
