package coref.query.index;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;

/** The directory's second stage: applies what {@link Report} sent. It sends nothing. */
record Index(long epoch, Pass pass) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    updateProfiles(shard, mail);
    TermIndex.Writer terms = new TermIndex.Writer(mail.budget());
    mail.byKey(
        Report.POSTINGS,
        Posting::readFrom,
        (key, postings) -> new NamesakeList(shard, key).update(shard, postings, terms));
    terms.save(shard);
    Lexicon.receive(shard, mail);
  }

  private void updateProfiles(Shard shard, Mail mail) {
    History history = new History(shard, mail, epoch);
    mail.byKey(
        Report.CONTRIBUTIONS,
        Contribution::readFrom,
        (entity, contributions) -> {
          EntityProfile profile = new EntityProfile(shard, entity);
          long oldSize = profile.size();
          profile.update(shard, contributions);
          if (pass == Pass.ONLY) {
            history.note(entity, oldSize, profile.size());
          } else if (pass != Pass.REBUILD) {
            Origins.noteSize(shard, entity, oldSize);
          }
        });
    history.save();
  }
}
