package coref.inference.stages.ids;

import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps {@link InferenceTables#ID_SHARES} equal to a count over the mentions' former ids. */
final class IdShareUpdates {
  private static final int MAX_COMBINED = 1 << 12;

  private record Key(long id, long entity) {}

  private final Exchange exchange;
  private final Map<Key, IdShare> sums = new LinkedHashMap<>();

  IdShareUpdates(Exchange exchange) {
    this.exchange = exchange;
  }

  /** Counts a mention with these former ids as in the entity or, with -1, as no longer in it. */
  void count(List<FormerId> former, long entity, int sign) {
    if (entity == EntityIds.NONE) {
      return;
    }
    for (FormerId one : former) {
      add(one.id(), IdShare.ofMention(one.id(), former, entity).times(sign));
      if (one.into() == entity) {
        absorb(entity, sign);
      }
    }
  }

  /** Counts so many more of a live entity's mentions as absorbed. */
  void absorb(long entity, long mentions) {
    add(entity, new IdShare(entity, 0, mentions));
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
          if (changes.stream().anyMatch(share -> share.entity() != id)) {
            changed.visit(id, shares);
          }
        });
  }
}
