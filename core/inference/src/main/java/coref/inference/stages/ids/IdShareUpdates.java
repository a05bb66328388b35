package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps {@link InferenceTables#ID_SHARES} equal to a count over each {@link IdHistory}. */
final class IdShareUpdates {
  private static final int MAX_COMBINED = 1 << 12;

  private record Key(long id, long entity) {}

  private final Exchange exchange;
  private final Map<Key, IdShare> sums = new LinkedHashMap<>();

  IdShareUpdates(Exchange exchange) {
    this.exchange = exchange;
  }

  /** Stores what the stage before has sent, and redirects no id. */
  record StoreSharesStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      apply(shard, exchange, (id, shares) -> {});
    }
  }

  /** Counts a mention with this history as in the entity or, with -1, as no longer in it. */
  void count(IdHistory history, long entity, int sign) {
    if (entity == EntityIds.NONE || history.isEmpty()) {
      return;
    }
    for (FormerId one : history.former()) {
      add(one.id(), IdShare.ofMention(one.id(), history, entity).times(sign));
    }
    for (long id : history.leftIds(entity)) {
      add(id, IdShare.ofSides(entity, SideCounts.ofMention(id, history).times(sign)));
    }
    IdShare own = IdShare.ofMention(entity, history, entity).times(sign);
    addToLiveId(entity, own.absorbed(), own.sides());
  }

  /** Changes what {@link IdShare#ofLiveId} gives. */
  void addToLiveId(long id, long absorbed, SideCounts sides) {
    IdShare change = new IdShare(id, 0, absorbed, sides);
    if (!change.isEmpty()) {
      add(id, change);
    }
  }

  void add(long id, IdShare change) {
    sums.merge(new Key(id, change.entity()), change, IdShare::plus);
    if (sums.size() == MAX_COMBINED) {
      flush();
    }
  }

  void flush() {
    sums.forEach((key, sum) -> sum.writeTo(exchange.send(MessageChannels.ID_CLAIMS, key.id)));
    sums.clear();
  }

  /** Stores what the stage before has sent, and gives each retired id with its new shares. */
  static void apply(Shard shard, Exchange exchange, Exchange.Visitor<IdShare> changed) {
    exchange.forEachKey(
        MessageChannels.ID_CLAIMS,
        IdShare::read,
        (id, changes) -> {
          changes.addAll(IdShare.load(shard, id));
          List<IdShare> shares = IdShare.sum(changes);
          IdShare.store(shard, id, shares);
          if (changes.stream().anyMatch(share -> share.mentions() != 0)) { // A live id counts none.
            changed.visit(id, shares);
          }
        });
  }
}
