package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.rebuild.RecordRepair;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * Lists the mentions to which a salvage's epoch has given another entity. The repair of the record
 * cannot know them: searching an entity that is in doubt also moves its neighbours' mentions.
 */
record ListMovesStage(int generation, long epoch) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Sharding sharding = shard.sharding();
    KeyRange handles =
        new KeyRange(sharding.firstKey(shard.index()), sharding.lastKey(shard.index()));
    Long2LongMap before = new Long2LongLinkedOpenHashMap();
    MentionLog.scan(
        shard, handles, epoch - 1, epoch, entry -> before.putIfAbsent(entry.handle(), entry.was()));
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    LossList list = new LossList();
    long room = RecordRepair.MAX_LISTED / sharding.shards();
    for (Long2LongMap.Entry mention : before.long2LongEntrySet()) {
      long was = mention.getLongValue();
      long now = Assignment.entityOf(lookup.assignment(mention.getLongKey()));
      if (was != now && was != EntityIds.NONE && now != EntityIds.NONE && room-- > 0) {
        String id = ShardLookup.idOf(shard.get(InferenceTables.MENTIONS, mention.getLongKey()));
        list.add("moved", id, EntityIds.format(now));
      }
    }
    if (room < 0) {
      list.add("more-moved", shard.index(), -room);
    }
    list.addTo(counters);
  }
}
