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
    for (Revision revision : all) {
      if (!revision.withdraws) {
        continue;
      }
      if (revision.page == Ids.NONE) {
        parts.removeIf(part -> part.handle() == revision.handle);
      } else {
        parts.replaceAll(part -> revision.takeFromPage(part, model));
        Outcomes.removeFromPage(revision.page, revision.handle, mail);
      }
    }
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

  private Part takeFromPage(Part part, Model model) {
    for (int i = 0; i < part.pages().size(); i++) {
      if (part.pages().get(i).id() == page) {
        List<Page> pages = new ArrayList<>(part.pages());
        Page old = pages.remove(i);
        if (old.size() > 1) {
          pages.add(i, new Page(page, old.size() - 1));
        }
        part.summary().remove(read(model));
        return Part.sealed(part.entity(), pages, part.summary(), part.keys(), part.fresh());
      }
    }
    return part;
  }

  private Summary read(Model model) {
    return model.read(new ByteReader(summary));
  }
}
