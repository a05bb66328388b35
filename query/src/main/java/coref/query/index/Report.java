package coref.query.index;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Change;
import coref.inference.schema.Lookup;
import coref.inference.schema.Resolution;
import coref.inference.schema.Tables;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The directory's first stage. Each changed mention is reported to the entity that it left and the
 * one that it joined, and to the shard of its name. A new text is also sent to the {@link Lexicon}.
 */
record Report(Resolution resolution, Pass pass) implements Stage {
  static final int CONTRIBUTIONS = 32;
  static final int POSTINGS = 33;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Lookup lookup = new Lookup(shard, resolution);
    History.Flows flows = new History.Flows();
    Outbox outbox = new Outbox(mail, shard.sharding());
    shard.scan(
        Tables.CHANGES,
        (handle, row) -> {
          report(lookup, handle, Change.fromRow(row), flows, outbox);
          return true;
        });
    outbox.close();
    if (pass == Pass.ONLY) {
      flows.send(mail);
    }
  }

  private static void report(
      Lookup lookup, long handle, Change change, History.Flows flows, Outbox outbox) {
    long entity = lookup.assignment(handle).entity();
    boolean sameText = change.before() != null && change.replaced() == null;
    if (sameText && change.before().entity() == entity) {
      return;
    }
    Mention mention = lookup.evidence(handle);
    if (change.before() != null) {
      Mention before = sameText ? mention : change.replaced();
      outbox.add(change.before().entity(), Contribution.leaving(before), false);
      flows.add(change.before().entity(), entity);
    }
    outbox.add(entity, Contribution.joining(mention), !sameText);
  }

  /**
   * Sends an entity's first few mentions at once, and adds up the rest. So a huge entity's home
   * gets a few messages from each shard, however many of its mentions change.
   */
  static final class Outbox {
    private static final int SENT_ALONE = 8;

    private record Key(long entity, Spelling spelling) {}

    private final Mail mail;
    private final Sharding sharding;
    private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();
    private final LongSet sentToLexicon = new LongOpenHashSet();
    private final Map<Key, Contribution.Sum> sums = new LinkedHashMap<>();

    Outbox(Mail mail, Sharding sharding) {
      this.mail = mail;
      this.sharding = sharding;
    }

    void add(long entity, Contribution mention, boolean isNewText) {
      Spelling spelling = mention.spelling();
      SearchName name = null;
      if (isNewText
          && sentToLexicon.add(Hashes.of(spelling.text()) ^ TypeBit.of(spelling.type()))) {
        name = SearchName.of(spelling.text());
        Lexicon.send(name, spelling.type(), sharding, mail);
      }
      if (seen.addTo(entity, 1) < SENT_ALONE) {
        send(entity, mention, name == null ? SearchName.of(spelling.text()) : name);
      } else {
        sums.computeIfAbsent(new Key(entity, spelling), key -> new Contribution.Sum(mail.budget()))
            .add(mention);
      }
    }

    void close() {
      sums.forEach(
          (key, sum) ->
              send(key.entity, sum.total(key.spelling), SearchName.of(key.spelling.text())));
    }

    private void send(long entity, Contribution mentions, SearchName name) {
      mentions.writeTo(mail.post(CONTRIBUTIONS, entity));
      long list = NamesakeList.keyOf(name, mentions.spelling().type());
      Posting.of(entity, mentions).writeTo(mail.post(POSTINGS, list));
    }
  }
}
