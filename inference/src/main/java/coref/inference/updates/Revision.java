package coref.inference.updates;

import coref.inference.dataflow.Mail;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.Channels;
import coref.inference.schema.Ids;
import coref.inference.schema.Members.Page;
import coref.inference.subentities.Part;
import coref.inference.subentities.Whole;
import coref.model.Model;
import coref.model.Summary;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells an entity's home to take a mention's old summary out, or to put one in.
 *
 * @param handle or {@link Ids#NONE} if {@code summary} is a row of sealed sub-entities
 */
public record Revision(boolean withdraws, long handle, long page, byte[] summary) {
  public static void withdraw(Assignment from, long handle, Summary summary, Mail mail) {
    send(from.entity(), true, handle, from.page(), Part.pack(summary), mail);
  }

  public static void place(long entity, long handle, Summary summary, Mail mail) {
    send(entity, false, handle, Ids.NONE, Part.pack(summary), mail);
  }

  /** Puts in sub-entities whose pages and assignments the sender has written. */
  static void placeSealed(long entity, Whole sealed, Mail mail) {
    byte[] row = StoredEntity.row(sealed.parts(), sealed.summary(), true, 0);
    send(entity, false, Ids.NONE, Ids.NONE, row, mail);
  }

  private static void send(
      long entity, boolean withdraws, long handle, long page, byte[] summary, Mail mail) {

    ByteWriter out = mail.post(Channels.REVISIONS, entity);
    out.varint(withdraws ? 1 : 0).fixed64(handle).signed(page).bytes(summary);
  }

  public static Revision read(ByteReader in) {
    return new Revision(in.varint() == 1, in.fixed64(), in.signed(), in.bytes());
  }

  /** What is left of the entity after the withdrawals. It takes over the sealed summaries. */
  public static List<Part> remaining(
      StoredEntity entity, List<Revision> all, Model model, Mail mail) {
    List<Part> parts = new ArrayList<>(entity.parts());
    Long2ObjectMap<List<Revision>> byPage = new Long2ObjectOpenHashMap<>(0);
    for (Revision revision : all) {
      if (!revision.withdraws) {
        continue;
      }
      if (revision.page == Ids.NONE) {
        parts.removeIf(part -> part.handle() == revision.handle);
      } else {
        byPage.computeIfAbsent(revision.page, (long page) -> new ArrayList<>()).add(revision);
        Outcomes.removeFromPage(revision.page, revision.handle, mail);
      }
    }
    parts.replaceAll(part -> takeFromPages(part, byPage, model));
    parts.removeIf(part -> part.size() == 0);
    return parts;
  }

  /** The parts that are put in. Each single mention is assigned to the entity, on no page. */
  public static List<Part> placed(StoredEntity stored, List<Revision> all, Model model, Mail mail) {
    long entity = stored.id();
    List<Part> parts = new ArrayList<>();
    for (Revision revision : all) {
      if (revision.handle == Ids.NONE) {
        parts.addAll(new StoredEntity(entity, revision.summary, model, 0).parts());
      } else if (!revision.withdraws) {
        long fresh = freshIn(stored, revision.handle);
        parts.add(Part.mention(entity, revision.handle, revision.unpack(model), fresh));
        Outcomes.assign(revision.handle, new Assignment(entity, Ids.NONE), mail);
      }
    }
    return parts;
  }

  /** A mention that no snapshot has shown must not take the id from one that a snapshot has. */
  private static long freshIn(StoredEntity stored, long handle) {
    for (Part part : stored.parts()) {
      if (part.handle() == handle) {
        return part.fresh();
      }
    }
    return 0;
  }

  /** In one pass, since a giant that grew a little in each epoch has very many pages. */
  private static Part takeFromPages(Part part, Long2ObjectMap<List<Revision>> byPage, Model model) {
    if (part.pages().stream().noneMatch(page -> byPage.containsKey(page.id()))) {
      return part;
    }
    List<Page> pages = new ArrayList<>();
    for (Page page : part.pages()) {
      List<Revision> withdrawn = byPage.getOrDefault(page.id(), List.of());
      withdrawn.forEach(revision -> part.summary().remove(revision.unpack(model)));
      if (page.size() > withdrawn.size()) {
        pages.add(new Page(page.id(), page.size() - withdrawn.size()));
      }
    }
    return Part.sealed(part.entity(), pages, part.summary(), part.keys(), part.fresh());
  }

  private Summary unpack(Model model) {
    return model.read(new ByteReader(summary));
  }
}
