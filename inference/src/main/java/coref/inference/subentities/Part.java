package coref.inference.subentities;

import coref.inference.dataflow.Sharding;
import coref.inference.schema.Ids;
import coref.inference.schema.Members.Page;
import coref.model.Model;
import coref.model.Summary;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The least that the sampler moves: one mention, or a sealed sub-entity. The mentions of a sealed
 * sub-entity move as one and travel as one summary, while their handles stay behind on pages.
 */
public final class Part {
  private final long entity;
  private final long handle;
  private final List<Page> pages;
  private final long fresh;

  // A stored part is unpacked on first use, and written again as it was read.
  private final byte[] packed;
  private final Supplier<Summary> unpacker;
  private Summary summary;
  private long[] keys;

  public Part(
      long entity,
      long handle,
      List<Page> pages,
      long fresh,
      long[] keys,
      byte[] packed,
      Supplier<Summary> unpacker) {
    this.entity = entity;
    this.handle = handle;
    this.pages = pages;
    this.fresh = fresh;
    this.keys = keys;
    this.packed = packed;
    this.unpacker = unpacker;
  }

  /** A mention that has just come. */
  public static Part arrival(long handle, Summary summary) {
    return mention(Ids.NONE, handle, summary, 1);
  }

  /** A mention that has just come, with its summary as {@link #pack} left it. */
  public static Part arrival(long handle, byte[] packed, Model model) {
    return new Part(
        Ids.NONE, handle, List.of(), 1, null, packed, () -> model.read(new ByteReader(packed)));
  }

  public static Part mention(long entity, long handle, Summary summary, long fresh) {
    return new Part(entity, handle, List.of(), fresh, null, null, () -> summary);
  }

  public static Part sealed(
      long entity, List<Page> pages, Summary summary, long[] keys, long fresh) {
    return new Part(entity, Ids.NONE, pages, fresh, keys, null, () -> summary);
  }

  public static byte[] pack(Summary summary) {
    ByteWriter out = new ByteWriter();
    summary.writeTo(out);
    return out.toBytes();
  }

  /** The keys of all the parts, distinct and ascending. */
  public static long[] keysOf(List<Part> parts) {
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

  /** Where it is assigned, or {@link Ids#NONE} if nowhere yet. */
  public long entity() {
    return entity;
  }

  /** Of the mention, or {@link Ids#NONE} if sealed. */
  public long handle() {
    return handle;
  }

  /** Where a sealed sub-entity's mentions are listed. */
  public List<Page> pages() {
    return pages;
  }

  public Summary summary() {
    if (summary == null) {
      summary = unpacker.get();
    }
    return summary;
  }

  public byte[] packed() {
    return packed == null ? pack(summary()) : packed;
  }

  /** How many of its mentions no snapshot has shown yet. */
  public long fresh() {
    return fresh;
  }

  /** Where the key index lists it. Strangers who come to share a short key are merely compared. */
  public long[] keys() {
    if (keys == null) {
      long[] hashes = summary().keys();
      keys = new long[hashes.length];
      Arrays.setAll(keys, i -> Sharding.shortKey(hashes[i]));
    }
    return keys;
  }

  public boolean isSealed() {
    return handle == Ids.NONE;
  }

  /** How many mentions. Counted from the pages, since a sealed summary may be taken over. */
  public long size() {
    long size = isSealed() ? 0 : 1;
    for (int i = 0; i < pages.size(); i++) {
      size += pages.get(i).size();
    }
    return size;
  }
}
