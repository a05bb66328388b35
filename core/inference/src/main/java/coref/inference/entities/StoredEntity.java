package coref.inference.entities;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.ChunkReader;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Model;
import coref.model.Summary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * An entity as it is stored at its home shard, and as it is sent to other shards. Most readers want
 * only the sum of its summaries, so its units are unpacked on demand.
 *
 * <pre>
 * members    {@link EntityMembers}
 * stamp      the epoch that wrote the row, and whether the id had been published
 * sum        the summary of all the units; left out if they are few and none is collapsed
 * mentions   for each listed handle: whether it is unpublished, and its summary
 * collapsed  for each sub-entity: its pages, its unpublished count, its keys and its summary
 * </pre>
 *
 * <p>If there is a sum, the units' summaries refer to its values and do not repeat them. The
 * largest sub-entity's summary is left out, being the sum less the others, so a very large entity
 * is not stored twice. Whatever an earlier epoch wrote has been published since, so no row has to
 * be rewritten to mark it as published.
 */
public final class StoredEntity {
  /** With fewer mentions than this no sum is stored, since they are quickly added up. */
  private static final int SUMMED_FROM = 3;

  private static final int MAX_MENTIONS_PER_STEP = 1 << 14;

  private static final int USUAL_UNIT_BYTES = 96;
  private static final Comparator<MoveUnit> SMALLEST_FIRST =
      Comparator.comparingLong(MoveUnit::size);
  private static final int PUBLISHED = 1;
  private static final int FLAGS = 1;

  private final long id;
  private final Model model;
  private final byte[] row;
  private final EntityMembers members;
  private final long stamp;
  private final boolean current;
  private final boolean published;

  /** Whether the row has a sum, and where that begins. */
  private final boolean summed;

  private final int sumAt;
  private final ByteReader rest;
  private Summary summary;
  private List<MoveUnit> units;

  /** All the units but the one that was left out. */
  private final List<PackedUnit> others = new ArrayList<>(0);

  public StoredEntity(long id, byte[] row, Model model, long epoch) {
    this.id = id;
    this.model = model;
    this.row = row;
    rest = new ByteReader(row);
    members = EntityMembers.readFrom(rest);
    stamp = rest.varint();
    current = stamp >> FLAGS == epoch;
    published = !current || (stamp & PUBLISHED) != 0;
    int sumBytes = rest.count();
    summed = sumBytes > 0;
    sumAt = rest.position();
    rest.seek(sumAt + sumBytes);
  }

  /** A published id with no mentions yet. */
  public static StoredEntity empty(long id, Model model) {
    return new StoredEntity(id, row(List.of(), null, true, 0), model, 0);
  }

  public static byte[] row(List<MoveUnit> parts, Summary sum, boolean published, long epoch) {
    int room = USUAL_UNIT_BYTES * (parts.size() + 2);
    return row(
        parts, sum, published, epoch, room, (unit, out) -> sum.writeSubset(unit.summary(), out));
  }

  /** Its row once others have joined all of its units, which are not unpacked for that. */
  public byte[] rowAfterGrowing(UnpackedEntity grown, long epoch) {
    Summary whole = grown.summary();
    var copier = summed ? summary().subsetCopier(whole) : null;
    return row(
        grown.units(),
        whole,
        published,
        epoch,
        row.length + 2 * USUAL_UNIT_BYTES,
        (unit, out) -> {
          if (unit.entity() == id && unit.unpacker() instanceof PackedUnit own) {
            copier.accept(readerAt(own.at), out);
          } else {
            whole.writeSubset(unit.summary(), out);
          }
        });
  }

  /** A unit's summary, packed as a subset of the sum. */
  private final class PackedUnit implements Supplier<Summary> {
    private final int at;

    PackedUnit(int at) {
      this.at = at;
    }

    @Override
    public Summary get() {
      return summary().readSubset(readerAt(at));
    }
  }

  private static byte[] row(
      List<MoveUnit> parts,
      Summary sum,
      boolean published,
      long epoch,
      int room,
      BiConsumer<MoveUnit, ByteWriter> subsetWriter) {
    List<MoveUnit> mentions = new ArrayList<>(parts.size());
    List<MoveUnit> collapsed = new ArrayList<>(0);
    List<MemberPage> pages = new ArrayList<>(0);
    for (MoveUnit unit : parts) {
      (unit.isCollapsed() ? collapsed : mentions).add(unit);
      if (unit.isCollapsed()) {
        pages.addAll(unit.pages());
      }
    }
    long[] handles = new long[mentions.size()];
    Arrays.setAll(handles, i -> mentions.get(i).handle());
    ByteWriter out = new ByteWriter(room);
    new EntityMembers(handles, pages).writeTo(out);
    out.varint(epoch << FLAGS | (published ? PUBLISHED : 0));
    boolean summed = !collapsed.isEmpty() || parts.size() >= SUMMED_FROM;
    ByteWriter packed = new ByteWriter(summed ? sum.estimatedBytes() : 0);
    if (summed) {
      sum.writeTo(packed);
    }
    out.bytes(packed);
    for (MoveUnit unit : mentions) {
      out.varint(unit.unpublished());
      if (summed) {
        subsetWriter.accept(unit, packed.clear());
        out.bytes(packed);
      } else {
        out.bytes(unit.packed());
      }
    }
    MoveUnit largest = collapsed.isEmpty() ? null : Collections.max(collapsed, SMALLEST_FIRST);
    for (MoveUnit unit : collapsed) {
      out.varint(unit.pages().size()).varint(unit.unpublished()).keys(unit.keys());
      packed.clear();
      if (unit != largest) {
        subsetWriter.accept(unit, packed);
      }
      out.bytes(packed);
    }
    return out.toBytes();
  }

  /** As little of the row as {@link #summary} needs. */
  public static byte[] head(byte[] row) {
    return head(new ChunkReader(row), Integer.MAX_VALUE);
  }

  /** The same for scoring alone. A lone mention then stands as its own sum, without its handle. */
  public static byte[] headToScore(byte[] row) {
    ByteReader in = new ByteReader(row);
    EntityMembers members = EntityMembers.readFrom(in);
    if (members.handles().length != 1 || !members.pages().isEmpty()) {
      return head(row);
    }
    in.varint(); // The stamp.
    in.skipBytes().varint(); // The sum that is left out, and whether the mention is unpublished.
    ByteWriter out = new ByteWriter(row.length);
    new EntityMembers(new long[0], List.of()).writeTo(out);
    return out.varint(0).raw(row, in.position(), row.length - in.position()).toBytes();
  }

  /** The head of a row that is streamed; empty if the sum has more than {@code maxBytes}. */
  public static byte[] head(ChunkReader row, int maxBytes) {
    long[] handles = EntityMembers.readHandles(row);
    EntityMembers.forEachPage(row, page -> {});
    long stamp = row.varint();
    long sumBytes = row.varint();
    if (sumBytes > maxBytes) {
      return new byte[0];
    }
    ByteWriter out = new ByteWriter();
    new EntityMembers(sumBytes == 0 ? handles : new long[0], List.of()).writeTo(out);
    row.copy((int) sumBytes, out.varint(stamp).varint(sumBytes));
    if (sumBytes == 0) {
      row.copyRest(out); // Fewer than SUMMED_FROM mentions.
    }
    return out.toBytes();
  }

  public long id() {
    return id;
  }

  /** Whether a snapshot has shown this id. */
  public boolean published() {
    return published;
  }

  public long size() {
    return members.size();
  }

  /**
   * How many mentions a step of a merge marks. They are fewer than half, so that the id stays with
   * the rest until that follows.
   */
  public long mentionsPerStep() {
    return Math.min(MAX_MENTIONS_PER_STEP, (size() - 1) / 2);
  }

  /** The size of its row. */
  public int bytes() {
    return row.length;
  }

  /** What moving it means for the query index, which has the values that its row leaves out too. */
  public long indexedBytes() {
    return row.length + (size() == 1 ? 0 : summary().omittedBytes());
  }

  /** The summary of all its mentions, for reading only. */
  public Summary summary() {
    if (summary == null) {
      summary = summed ? model.read(readerAt(sumAt)) : unpacked().summary();
    }
    return summary;
  }

  /** The summary of all its mentions, which the caller may change. */
  public Summary mutableSummary() {
    Summary own = model.empty();
    own.add(summary());
    return own;
  }

  /** Its units, with a sum of the caller's own. */
  public UnpackedEntity unpacked() {
    return !summed
        ? UnpackedEntity.of(units(), model)
        : new UnpackedEntity(units(), mutableSummary(), false);
  }

  public List<MoveUnit> units() {
    if (units == null) {
      units = new ArrayList<>(members.handles().length);
      for (long handle : members.handles()) {
        units.add(readUnit(handle, List.of()));
      }
      for (int page = 0; rest.hasMore(); ) {
        List<MemberPage> pages = members.pages().subList(page, page + rest.count());
        page += pages.size();
        units.add(readUnit(EntityIds.NONE, pages));
      }
    }
    return units;
  }

  private MoveUnit readUnit(long handle, List<MemberPage> pages) {
    long fresh = rest.varint() * (current ? 1 : 0);
    long[] keys = handle == EntityIds.NONE ? rest.keys() : null;
    if (!summed) {
      byte[] packed = rest.bytes();
      return new MoveUnit(
          id, handle, pages, fresh, keys, packed, () -> model.read(new ByteReader(packed)));
    }
    int length = rest.count();
    int at = rest.position();
    rest.seek(at + length);
    if (length == 0) {
      return new MoveUnit(id, handle, pages, fresh, keys, null, this::sumLessTheOthers);
    }
    PackedUnit unit = new PackedUnit(at);
    others.add(unit);
    return new MoveUnit(id, handle, pages, fresh, keys, null, unit);
  }

  private Summary sumLessTheOthers() {
    Summary largest = mutableSummary();
    others.forEach(unit -> largest.remove(unit.get()));
    return largest;
  }

  private ByteReader readerAt(int position) {
    return new ByteReader(row).seek(position);
  }
}
