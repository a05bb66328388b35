package coref.store.answers;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import java.util.ArrayList;
import java.util.List;

/** The directory's last stage: files what {@link Describe} sent under the names. */
record Index() implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    mail.byKey(Describe.POSTINGS, Posting::readFrom, (home, all) -> file(shard, home, all));
    CardCopies.file(shard, mail);
    mail.each(
        Describe.NEW_TERMS,
        (list, in) -> {
          Namesake namesake = Namesake.readFrom(in);
          byte[] more = in.bytes();
          NamesakeList namesakes = NamesakeList.open(shard, list);
          if (namesakes != null) {
            namesakes.extend(shard, namesake, more);
          }
        });
  }

  /** Now and then two names have one key. */
  private static void file(Shard shard, long home, List<Posting> postings) {
    while (!postings.isEmpty()) {
      String rest = postings.get(0).rest();
      List<Posting> same = new ArrayList<>(postings);
      same.removeIf(posting -> !posting.rest().equals(rest));
      postings.removeIf(posting -> posting.rest().equals(rest));
      NameIndex.file(shard, home, rest, same);
    }
  }
}
