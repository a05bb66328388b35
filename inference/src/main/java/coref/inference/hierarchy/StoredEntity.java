package coref.inference.hierarchy;

import coref.inference.rows.Members;
import coref.inference.rows.Members.Page;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import coref.model.Summary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An entity as it is stored at its home, and as it travels.
 *
 * <p>The row holds {@link Members}, the epoch that wrote it, and whether the id was published; each
 * listed mention's fresh count and summary; then for each sealed sub-entity how many of the pages
 * are its own, its fresh count, its keys and its summary. Whatever an earlier epoch wrote has been
 * published since, so nothing has to be rewritten to stop being fresh.
 *
 * @param published whether a snapshot has shown this id
 */
public record StoredEntity(long id, boolean published, List<Part> parts) {

  public long size() {
    long size = 0;
    for (Part part : parts) {
      size += part.size();
    }
    return size;
  }

  /** The keys of all the parts, distinct and ascending. */
  public long[] keys() {

    int count = 0;
    for (Part part : parts) {
      count += part.keys().length;
    }
    long[] keys = new long[count];
    for (Part part : parts) {
      count -= part.keys().length;
      System.arraycopy(part.keys(), 0, keys, count, part.keys().length);
    }
    Arrays.sort(keys);
    for (int i = 0; i < keys.length; i++) {
      if (i == 0 || keys[i] != keys[i - 1]) {
        keys[count++] = keys[i];
      }
    }
    return Arrays.copyOf(keys, count);
  }

  /** The summary of some parts, for reading only: that of a single part is not copied. */
  public static Summary sum(Model model, List<Part> parts) {
    if (parts.size() == 1) {
      return parts.get(0).summary();
    }
    Summary sum = model.empty();
    for (Part part : parts) {
      sum.add(part.summary());
    }
    return sum;
  }

  public byte[] toRow(long epoch) {
    List<Part> mentions = new ArrayList<>(parts.size());
    List<Part> sealed = new ArrayList<>(0);
    List<Page> pages = new ArrayList<>(0);
    for (Part part : parts) {
      (part.isSealed() ? sealed : mentions).add(part);
      pages.addAll(part.pages());
    }
    long[] handles = new long[mentions.size()];
    Arrays.setAll(handles, i -> mentions.get(i).handle());
    ByteWriter out = new ByteWriter();
    new Members(handles, pages).writeTo(out);
    out.varint(epoch << 1 | (published ? 1 : 0));
    for (Part part : mentions) {
      part.summary().writeTo(out.varint(part.fresh()));
    }
    for (Part part : sealed) {
      part.summary()
          .writeTo(out.varint(part.pages().size()).varint(part.fresh()).longs(part.keys()));
    }
    return out.toBytes();
  }

  public static StoredEntity fromRow(long id, byte[] row, Model model, long epoch) {
    ByteReader in = new ByteReader(row);
    Members members = Members.readFrom(in);
    long stamp = in.varint();
    boolean current = stamp >> 1 == epoch;
    List<Part> parts = new ArrayList<>(members.handles().length);
    for (long handle : members.handles()) {
      long fresh = in.varint();
      parts.add(Part.mention(id, handle, model.read(in), current ? fresh : 0));
    }
    for (int page = 0; in.hasMore(); ) {
      List<Page> pages = members.pages().subList(page, page + in.count());
      page += pages.size();
      long fresh = in.varint();
      long[] keys = in.longs();
      parts.add(Part.sealed(id, pages, model.read(in), keys, current ? fresh : 0));
    }
    return new StoredEntity(id, !current || (stamp & 1) == 1, parts);
  }
}
