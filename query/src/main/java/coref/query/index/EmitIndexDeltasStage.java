package coref.query.index;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The query index's first stage. Each changed mention is reported to the entity that it left and
 * the one that it joined, and to the shard of its name. A text that comes or goes is also sent to
 * the {@link FuzzyNameIndex}.
 */
record EmitIndexDeltasStage(ResolutionState resolution, PassPosition pass) implements Stage {

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, resolution);
    ChangeHistory.MentionFlows flows = new ChangeHistory.MentionFlows();
    DeltaCombiner combiner = new DeltaCombiner(exchange, shard.sharding());
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          emit(lookup, handle, MentionChange.fromRow(row), flows, combiner);
          return true;
        });
    combiner.close();
    if (pass == PassPosition.ONLY) {
      flows.send(exchange);
    }
  }

  private static void emit(
      ShardLookup lookup,
      long handle,
      MentionChange change,
      ChangeHistory.MentionFlows flows,
      DeltaCombiner combiner) {
    Assignment now = lookup.assignment(handle);
    if (now == null) { // It was erased.
      combiner.add(change.before().entity(), ProfileDelta.removing(change.replaced()), true);
      return;
    }
    long entity = now.entity();
    boolean sameText = change.before() != null && change.replaced() == null;
    if (sameText && change.before().entity() == entity) {
      return;
    }
    Mention mention = lookup.effectiveMention(handle);
    if (change.before() != null) {
      Mention before = sameText ? mention : change.replaced();
      combiner.add(change.before().entity(), ProfileDelta.removing(before), !sameText);
      flows.add(change.before().entity(), entity);
    }
    combiner.add(entity, ProfileDelta.adding(mention), !sameText);
  }

  /**
   * Sends an entity's first few mentions at once, and adds up the rest. So a huge entity's home
   * gets a few messages from each shard, however many of its mentions change.
   */
  static final class DeltaCombiner {
    private static final int MAX_SENT_SINGLY = 8;
    private static final int MAX_SPELLINGS = 1 << 12;

    private record Key(long entity, NameSpelling spelling) {}

    private final Exchange exchange;
    private final Sharding sharding;
    private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();
    private final Map<NameSpelling, Integer> spellings = new LinkedHashMap<>();
    private final Map<Key, ProfileDelta.Accumulator> sums = new LinkedHashMap<>();

    DeltaCombiner(Exchange exchange, Sharding sharding) {
      this.exchange = exchange;
      this.sharding = sharding;
    }

    void add(long entity, ProfileDelta mention, boolean textChanged) {
      NameSpelling spelling = mention.spelling();
      if (textChanged) {
        spellings.merge(spelling, mention.mentions(), Integer::sum);
        if (spellings.size() == MAX_SPELLINGS) {
          sendSpellings();
        }
      }
      if (seen.addTo(entity, 1) < MAX_SENT_SINGLY) {
        send(entity, mention);
      } else {
        sums.computeIfAbsent(
                new Key(entity, spelling), key -> new ProfileDelta.Accumulator(exchange.budget()))
            .add(mention);
      }
    }

    void close() {
      sendSpellings();
      sums.forEach((key, sum) -> send(key.entity, sum.total(key.spelling)));
    }

    private void sendSpellings() {
      spellings.values().removeIf(mentions -> mentions == 0);
      spellings.forEach(
          (spelling, mentions) -> FuzzyNameIndex.send(spelling, mentions, sharding, exchange));
      spellings.clear();
    }

    private void send(long entity, ProfileDelta mentions) {
      mentions.writeTo(exchange.send(MessageChannels.PROFILE_DELTAS, entity));
      long list =
          NamePostingList.keyOf(SearchName.of(mentions.spelling()), mentions.spelling().type());
      NamePostingDelta.of(entity, mentions)
          .writeTo(exchange.send(MessageChannels.POSTING_DELTAS, list));
    }
  }
}
