package coref.store.answers;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteWriter;
import coref.store.answers.EntityProfile.Name;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The directory's second stage: each entity that was touched updates its profile, and tells the
 * name index of the names that it gained and lost. Its other names hear only of a new tier and of
 * new terms. Tiers are geometric, and an entity with many spellings keeps its terms to itself, so
 * that costs a bounded amount for each mention that changed.
 */
record Describe(long epoch, Pass pass) implements Stage {
  static final int POSTINGS = 33;
  static final int NEW_TERMS = 34;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    History history = new History(shard, mail, epoch);
    mail.byKey(
        Report.CONTRIBUTIONS,
        Contribution::readFrom,
        (entity, messages) -> update(shard, mail, entity, messages, history));
    history.save();
  }

  private void update(
      Shard shard, Mail mail, long entity, List<Contribution> messages, History history) {
    EntityProfile profile = new EntityProfile(shard, entity);
    long oldSize = profile.size();
    int oldTier = profile.tier();
    boolean told = profile.hasFewSpellings();
    messages.forEach(profile::add);
    CardCopies.send(mail, shard.sharding(), entity, profile.oldCard(), profile.save(shard));
    if (pass == Pass.ONLY) {
      history.note(entity, oldSize, profile.size());
    } else if (pass != Pass.REBUILD) {
      Origins.noteSize(shard, entity, oldSize);
    }

    boolean tells = profile.hasFewSpellings();
    byte[] newTerms = tells ? profile.newTerms() : told ? Digest.NONE : null;
    boolean renewed = profile.tier() != oldTier || newTerms != null;
    byte[] digest = null;
    for (Name name : renewed ? profile.allNames() : profile.changedNames()) {
      int from = name.wasHeld ? oldTier : 0;
      int to = name.isHeld ? profile.tier() : 0;
      if (from == 0 && digest == null) {
        digest = tells ? profile.digest() : Digest.NONE;
      }
      List<Anchor> anchors = Anchor.of(name.words, shard.sharding());
      if (from != to || (to != 0 && !name.newOrders.isEmpty())) {
        post(mail, name, anchors, entity, from, to, from == 0 ? digest : Digest.NONE);
      }
      if (from != 0 && to != 0 && newTerms != null) {
        ByteWriter out = mail.post(NEW_TERMS, anchors.get(0).list(name.words, name.type));
        new Namesake(entity, to).writeTo(out);
        out.bytes(newTerms);
      }
    }
  }

  private static void post(
      Mail mail, Name name, List<Anchor> anchors, long entity, int from, int to, byte[] digest) {
    boolean first = true;
    for (Anchor anchor : anchors) {
      long home = anchor.home(name.words, name.type);
      IntSet places = new IntArraySet();
      for (SearchName order : name.newOrders) {
        for (int place : anchor.places(order)) {
          places.add(place);
        }
      }
      places.remove(Anchor.placeOf(home));
      String rest = anchor.rest(name.words);
      new Posting(rest, entity, from, to, places.toIntArray(), first, first ? digest : Digest.NONE)
          .writeTo(mail.post(POSTINGS, home));
      first = false;
    }
  }
}
