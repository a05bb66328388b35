package coref.inference.subentities;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.model.Model;
import coref.model.Summary;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The smallest thing that the sampler moves: one mention, or a collapsed sub-entity. The mentions
 * of a collapsed sub-entity move as one and are sent as one summary, while their handles stay on
 * pages at other shards.
 */
public final class MoveUnit {
  private final long entity;
  private final long handle;
  private final List<MemberPage> pages;
  private final long unpublished;

  // A stored unit is unpacked on first use, and written again as it was read.
  private final byte[] packed;
  private final Supplier<Summary> unpacker;
  private Summary summary;
  private long[] keys;

  public MoveUnit(
      long entity,
      long handle,
      List<MemberPage> pages,
      long unpublished,
      long[] keys,
      byte[] packed,
      Supplier<Summary> unpacker) {
    this.entity = entity;
    this.handle = handle;
    this.pages = pages;
    this.unpublished = unpublished;
    this.keys = keys;
    this.packed = packed;
    this.unpacker = unpacker;
  }

  /** A mention that has just come. */
  public static MoveUnit newMention(long handle, Summary summary) {
    return mention(EntityIds.NONE, handle, summary, 1);
  }

  /** A mention that has just come, with its summary as {@link #pack} left it. */
  public static MoveUnit newMention(long handle, byte[] packed, Model model) {
    return new MoveUnit(
        EntityIds.NONE,
        handle,
        List.of(),
        1,
        null,
        packed,
        () -> model.read(new ByteReader(packed)));
  }

  public static MoveUnit mention(long entity, long handle, Summary summary, long fresh) {
    return new MoveUnit(entity, handle, List.of(), fresh, null, null, () -> summary);
  }

  public static MoveUnit collapsed(
      long entity, List<MemberPage> pages, Summary summary, long[] keys, long fresh) {
    return new MoveUnit(entity, EntityIds.NONE, pages, fresh, keys, null, () -> summary);
  }

  public static byte[] pack(Summary summary) {
    ByteWriter out = new ByteWriter(summary.estimatedBytes());
    summary.writeTo(out);
    return out.toBytes();
  }

  /** How many keys the units have, with repeats. */
  public static int countKeys(List<MoveUnit> units) {
    int count = 0;
    for (int i = 0; i < units.size(); i++) {
      count += units.get(i).keys().length;
    }
    return count;
  }

  /** The keys of all the units, distinct and ascending. */
  public static long[] keysOf(List<MoveUnit> units) {
    int count = countKeys(units);
    long[] keys = new long[count];
    for (MoveUnit unit : units) {
      count -= unit.keys().length;
      System.arraycopy(unit.keys(), 0, keys, count, unit.keys().length);
    }
    Arrays.sort(keys);
    for (int i = 0; i < keys.length; i++) {
      if (i == 0 || keys[i] != keys[i - 1]) {
        keys[count++] = keys[i];
      }
    }
    return Arrays.copyOf(keys, count);
  }

  /** Where it is assigned, or {@link EntityIds#NONE} if nowhere yet. */
  public long entity() {
    return entity;
  }

  /** Of the mention, or {@link EntityIds#NONE} if collapsed. */
  public long handle() {
    return handle;
  }

  /** Where a collapsed sub-entity's mentions are listed. */
  public List<MemberPage> pages() {
    return pages;
  }

  public Summary summary() {
    if (summary == null) {
      summary = unpacker.get();
    }
    return summary;
  }

  /** What gives its summary at the first use. */
  public Supplier<Summary> unpacker() {
    return unpacker;
  }

  public byte[] packed() {
    return packed == null ? pack(summary()) : packed;
  }

  /** How many of its mentions no snapshot has shown yet. */
  public long unpublished() {
    return unpublished;
  }

  /**
   * Its keys in the blocking index. A collision of short keys only causes a needless comparison.
   */
  public long[] keys() {
    if (keys == null) {
      long[] hashes = summary().keys();
      for (int i = 0; i < hashes.length; i++) {
        hashes[i] = Sharding.shortKey(hashes[i]);
      }
      keys = hashes;
    }
    return keys;
  }

  public boolean isCollapsed() {
    return handle == EntityIds.NONE;
  }

  /**
   * The number of mentions. It is counted from the pages, since another unit may have taken
   * ownership of the summary.
   */
  public long size() {
    long size = isCollapsed() ? 0 : 1;
    for (int i = 0; i < pages.size(); i++) {
      size += pages.get(i).size();
    }
    return size;
  }
}
