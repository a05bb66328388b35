package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.hierarchy.StoredEntity;
import coref.inference.rows.Assignment;
import coref.inference.rows.Ids;
import coref.inference.rows.Members.Page;
import coref.inference.stage.Mail;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Tells an entity's home to take a mention's old summary out, or to put one in. */
record Revision(boolean withdraws, long handle, long page, byte[] summary) {
  static void withdraw(Assignment from, long handle, Summary summary, Mail mail) {
    send(from.entity(), true, handle, from.page(), summary, mail);
  }

  static void place(long entity, long handle, Summary summary, Mail mail) {
    send(entity, false, handle, Ids.NONE, summary, mail);
  }

  private static void send(
      long entity, boolean withdraws, long handle, long page, Summary summary, Mail mail) {

    ByteWriter out = mail.send(Channels.REVISIONS, entity).fixed64(entity);
    out.varint(withdraws ? 1 : 0).fixed64(handle).signed(page).bytes(Part.pack(summary));
  }

  /** By entity. */
  static Groups<Revision> receive(Mail mail) {
    Groups<Revision> revisions = new Groups<>();
    mail.receive(
        Channels.REVISIONS,
        in ->
            revisions.add(
                in.fixed64(),
                new Revision(in.varint() == 1, in.fixed64(), in.signed(), in.bytes())));
    return revisions;
  }

  /** What is left of the entity after the withdrawals. It takes over the sealed summaries. */
  static List<Part> remaining(StoredEntity entity, List<Revision> all, Model model, Mail mail) {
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

  /** The mentions that are put in, each assigned to the entity and on no page. */
  static List<Part> placed(long entity, List<Revision> all, Model model, Mail mail) {
    List<Part> parts = new ArrayList<>();
    for (Revision revision : all) {
      if (!revision.withdraws) {
        parts.add(Part.mention(entity, revision.handle, revision.read(model), 0));
        Outcomes.assign(revision.handle, new Assignment(entity, Ids.NONE), mail);
      }
    }
    return parts;
  }

  /** In one pass, since a giant that grew a little in each epoch has very many pages. */
  private static Part takeFromPages(Part part, Long2ObjectMap<List<Revision>> byPage, Model model) {
    if (part.pages().stream().noneMatch(page -> byPage.containsKey(page.id()))) {
      return part;
    }
    List<Page> pages = new ArrayList<>();
    for (Page page : part.pages()) {
      List<Revision> withdrawn = byPage.getOrDefault(page.id(), List.of());
      withdrawn.forEach(revision -> part.summary().remove(revision.read(model)));
      if (page.size() > withdrawn.size()) {
        pages.add(new Page(page.id(), page.size() - withdrawn.size()));
      }
    }
    return Part.sealed(part.entity(), pages, part.summary(), part.keys(), part.fresh());
  }

  private Summary read(Model model) {
    return model.read(new ByteReader(summary));
  }
}
