package coref.inference.updates;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells an entity's home to take a mention's old summary out, or to put one in.
 *
 * @param handle or {@link EntityIds#NONE} if {@code summary} is a row of collapsed sub-entities
 */
public record SummaryRevision(boolean isRemoval, long handle, long page, byte[] summary) {
  public static final Channel<SummaryRevision> CHANNEL =
      Channel.of("revisions", SummaryRevision::writeTo, SummaryRevision::read);

  /** In place of a page. */
  private static final long TRANSFERRED = -2;

  public void writeTo(ByteWriter out) {
    out.varint(isRemoval ? 1 : 0).fixed64(handle).signed(page).bytes(summary);
  }

  public static SummaryRevision read(ByteReader in) {
    return new SummaryRevision(in.varint() == 1, in.fixed64(), in.signed(), in.bytes());
  }

  /** Sends a mention of a large entity to the one that it is merging with. */
  public static void sendTransfer(long entity, long handle, Summary summary, Exchange exchange) {
    send(entity, false, handle, TRANSFERRED, MoveUnit.pack(summary), exchange);
  }

  public boolean isTransfer() {
    return page == TRANSFERRED;
  }

  public static void sendRemoval(Assignment from, long handle, Summary summary, Exchange exchange) {
    send(from.entity(), true, handle, from.page(), MoveUnit.pack(summary), exchange);
  }

  public static void sendAddition(long entity, long handle, Summary summary, Exchange exchange) {
    send(entity, false, handle, EntityIds.NONE, MoveUnit.pack(summary), exchange);
  }

  /** Puts in sub-entities whose pages and assignments the sender has written. */
  static void sendCollapsed(long entity, UnpackedEntity collapsed, Exchange exchange) {
    byte[] row = StoredEntity.row(collapsed.units(), collapsed.summary(), true, 0);
    send(entity, false, EntityIds.NONE, EntityIds.NONE, row, exchange);
  }

  private static void send(
      long entity, boolean withdraws, long handle, long page, byte[] summary, Exchange exchange) {

    exchange.send(CHANNEL, entity, new SummaryRevision(withdraws, handle, page, summary));
  }

  /**
   * What is left of the entity after the removals. It takes ownership of the collapsed summaries.
   */
  public static List<MoveUnit> remaining(
      StoredEntity entity, List<SummaryRevision> all, Model model, Exchange exchange) {
    List<MoveUnit> units = new ArrayList<>(entity.units());
    Long2ObjectMap<List<SummaryRevision>> byPage = new Long2ObjectOpenHashMap<>(0);
    for (SummaryRevision revision : all) {
      if (!revision.isRemoval) {
        continue;
      }
      if (revision.page == EntityIds.NONE) {
        units.removeIf(unit -> unit.handle() == revision.handle);
      } else {
        byPage.computeIfAbsent(revision.page, (long page) -> new ArrayList<>()).add(revision);
        EntityUpdates.removeFromPage(revision.page, revision.handle, exchange);
      }
    }
    units.replaceAll(unit -> takeFromPages(unit, byPage, model));
    units.removeIf(unit -> unit.size() == 0);
    return units;
  }

  /** The units that are put in. Each single mention is assigned to the entity, on no page. */
  public static List<MoveUnit> added(
      StoredEntity stored, List<SummaryRevision> all, Model model, Exchange exchange) {
    long entity = stored.id();
    List<MoveUnit> units = new ArrayList<>();
    for (SummaryRevision revision : all) {
      if (revision.handle == EntityIds.NONE) {
        units.addAll(new StoredEntity(entity, revision.summary, model, 0).units());
      } else if (!revision.isRemoval) {
        long fresh = unpublishedIn(stored, revision.handle);
        units.add(MoveUnit.mention(entity, revision.handle, revision.unpack(model), fresh));
        EntityUpdates.assign(revision.handle, new Assignment(entity, EntityIds.NONE), exchange);
      }
    }
    return units;
  }

  /** A mention that no snapshot has shown must not take the id from one that a snapshot has. */
  private static long unpublishedIn(StoredEntity stored, long handle) {
    for (MoveUnit unit : stored.units()) {
      if (unit.handle() == handle) {
        return unit.unpublished();
      }
    }
    return 0;
  }

  /**
   * In one pass, since a very large entity that grew a little in each epoch has very many pages.
   */
  private static MoveUnit takeFromPages(
      MoveUnit unit, Long2ObjectMap<List<SummaryRevision>> byPage, Model model) {
    if (unit.pages().stream().noneMatch(page -> byPage.containsKey(page.id()))) {
      return unit;
    }
    List<MemberPage> pages = new ArrayList<>();
    for (MemberPage page : unit.pages()) {
      List<SummaryRevision> withdrawn = byPage.getOrDefault(page.id(), List.of());
      withdrawn.forEach(revision -> unit.summary().remove(revision.unpack(model)));
      if (page.size() > withdrawn.size()) {
        pages.add(new MemberPage(page.id(), page.size() - withdrawn.size()));
      }
    }
    return MoveUnit.collapsed(
        unit.entity(), pages, unit.summary(), unit.keys(), unit.unpublished());
  }

  private Summary unpack(Model model) {
    return model.read(new ByteReader(summary));
  }
}
