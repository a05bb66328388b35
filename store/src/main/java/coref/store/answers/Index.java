package coref.store.answers;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;

/** The directory's last stage: files what {@link Describe} sent under the names. */
record Index() implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Inbox.byKey(
        mail,
        Describe.POSTINGS,
        (name, messages) -> {
          Namesakes namesakes = new Namesakes(shard, name);
          messages.forEach(message -> Posting.fromBytes(message).applyTo(namesakes));
          namesakes.save(shard);
        });
    mail.receive(
        Describe.ENTRIES, in -> Lexicon.add(shard, in.fixed64(), Lexicon.Entry.readFrom(in)));
  }
}
