package coref.store.answers;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.store.answers.Profile.Spelling;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The directory's second stage: each entity that was touched updates its profile, and tells the
 * index of the spellings that it gained and lost. Its other spellings hear only of a new tier or a
 * new digest. Tiers are geometric and digests are for small entities, so that costs a bounded
 * amount for each mention that changed.
 */
record Describe(long epoch) implements Stage {
  static final int POSTINGS = 33;
  static final int ENTRIES = 34;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    History history = new History(shard, mail, epoch);
    mail.byKey(
        Report.CONTRIBUTIONS,
        Contribution::readFrom,
        (entity, messages) -> update(shard, mail, entity, messages, history));
    history.save();
  }

  private static void update(
      Shard shard, Mail mail, long entity, List<Contribution> messages, History history) {
    Profile profile = new Profile(shard, entity);
    long oldSize = profile.size();
    int oldTier = profile.tier();
    byte[] oldDigest = profile.digest();
    Map<Spelling, Boolean> had = new LinkedHashMap<>();
    for (Contribution mentions : messages) {
      mentions
          .spellings()
          .keySet()
          .forEach(spelling -> had.computeIfAbsent(spelling, profile::has));
      profile.add(mentions);
    }
    profile.save(shard, had.keySet());
    history.note(entity, oldSize, profile.size());

    int tier = profile.tier();
    byte[] digest = profile.digest();
    boolean renewed = tier != oldTier || !Arrays.equals(digest, oldDigest);
    if (renewed) {
      profile.spellings().forEach(spelling -> had.putIfAbsent(spelling, true));
    }
    had.forEach(
        (spelling, before) -> {
          boolean now = profile.has(spelling);
          if (before != now || (now && renewed)) {
            Posting posting = new Posting(entity, before ? oldTier : 0, now ? tier : 0, digest);
            send(mail, spelling, posting);
          }
        });
  }

  private static void send(Mail mail, Spelling spelling, Posting posting) {
    SearchName name = SearchName.of(spelling.text());
    long list = name.key(spelling.type());
    posting.writeTo(mail.post(POSTINGS, list));
    if (posting.uses() != 0) {
      Lexicon.entries(
          name,
          spelling.type(),
          posting.uses(),
          (key, entry) -> entry.writeTo(mail.post(ENTRIES, key)));
    }
  }
}
