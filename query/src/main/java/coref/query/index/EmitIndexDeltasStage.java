package coref.query.index;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The directory's first stage. Each changed mention is reported to the entity that it left and the
 * one that it joined, and to the shard of its name. A new text is also sent to the {@link
 * FuzzyNameIndex}.
 */
record EmitIndexDeltasStage(ResolutionState resolution, PassPosition pass) implements Stage {
  static final int CONTRIBUTIONS = 32;
  static final int POSTINGS = 33;

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    ShardLookup lookup = new ShardLookup(shard, resolution);
    ChangeHistory.MentionFlows flows = new ChangeHistory.MentionFlows();
    DeltaCombiner outbox = new DeltaCombiner(mail, shard.sharding());
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          report(lookup, handle, MentionChange.fromRow(row), flows, outbox);
          return true;
        });
    outbox.close();
    if (pass == PassPosition.ONLY) {
      flows.send(mail);
    }
  }

  private static void report(
      ShardLookup lookup,
      long handle,
      MentionChange change,
      ChangeHistory.MentionFlows flows,
      DeltaCombiner outbox) {
    long entity = lookup.assignment(handle).entity();
    boolean sameText = change.before() != null && change.replaced() == null;
    if (sameText && change.before().entity() == entity) {
      return;
    }
    Mention mention = lookup.evidence(handle);
    if (change.before() != null) {
      Mention before = sameText ? mention : change.replaced();
      outbox.add(change.before().entity(), ProfileDelta.leaving(before), false);
      flows.add(change.before().entity(), entity);
    }
    outbox.add(entity, ProfileDelta.joining(mention), !sameText);
  }

  /**
   * Sends an entity's first few mentions at once, and adds up the rest. So a huge entity's home
   * gets a few messages from each shard, however many of its mentions change.
   */
  static final class DeltaCombiner {
    private static final int SENT_ALONE = 8;

    private record Key(long entity, NameSpelling spelling) {}

    private final Exchange mail;
    private final Sharding sharding;
    private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();
    private final LongSet sentToLexicon = new LongOpenHashSet();
    private final Map<Key, ProfileDelta.Accumulator> sums = new LinkedHashMap<>();

    DeltaCombiner(Exchange mail, Sharding sharding) {
      this.mail = mail;
      this.sharding = sharding;
    }

    void add(long entity, ProfileDelta mention, boolean isNewText) {
      NameSpelling spelling = mention.spelling();
      SearchName name = null;
      if (isNewText
          && sentToLexicon.add(Hashes.of(spelling.text()) ^ TypeBit.of(spelling.type()))) {
        name = SearchName.of(spelling.text());
        FuzzyNameIndex.send(name, spelling.type(), sharding, mail);
      }
      if (seen.addTo(entity, 1) < SENT_ALONE) {
        send(entity, mention, name == null ? SearchName.of(spelling.text()) : name);
      } else {
        sums.computeIfAbsent(
                new Key(entity, spelling), key -> new ProfileDelta.Accumulator(mail.budget()))
            .add(mention);
      }
    }

    void close() {
      sums.forEach(
          (key, sum) ->
              send(key.entity, sum.total(key.spelling), SearchName.of(key.spelling.text())));
    }

    private void send(long entity, ProfileDelta mentions, SearchName name) {
      mentions.writeTo(mail.post(CONTRIBUTIONS, entity));
      long list = NamePostingList.keyOf(name, mentions.spelling().type());
      NamePostingDelta.of(entity, mentions).writeTo(mail.post(POSTINGS, list));
    }
  }
}
