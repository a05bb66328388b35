package coref.store.answers;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;

/** The directory's last stage: files what {@link Describe} sent under the names. */
record Index() implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    mail.byKey(
        Describe.POSTINGS,
        Posting::readFrom,
        (name, postings) -> {
          Namesakes namesakes = new Namesakes(shard, name);
          postings.forEach(posting -> posting.applyTo(namesakes));
          namesakes.save(shard);
        });
    mail.byKey(
        Describe.ENTRIES,
        Lexicon.Entry::readFrom,
        (key, entries) -> entries.forEach(entry -> Lexicon.add(shard, key, entry)));
  }
}
