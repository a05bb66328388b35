package coref.inference.updates;

import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.SubEntityCollapser;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * A map-side combiner for one shard's rescored mentions. The first few of a large entity are sent
 * one by one. The rest are collapsed here in batches, since the home shard of a very large entity
 * has no memory for a summary of each mention.
 */
public final class SummaryCombiner {
  /** How many mentions of an entity all shards together send one by one. */
  private static final int MAX_SENT_SINGLY = 4096;

  /** How many summaries may be buffered here. */
  private static final int MAX_BUFFERED = 16_384;

  private final RoundContext context;
  private final Model model;
  private final Shard shard;
  private final Exchange exchange;
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
  private final Long2ObjectMap<List<MoveUnit>> buffers = new Long2ObjectLinkedOpenHashMap<>();
  private int buffered;

  public SummaryCombiner(RoundContext context, Shard shard, Exchange exchange) {
    this.context = context;
    this.model = context.model();
    this.shard = shard;
    this.exchange = exchange;
  }

  /** Takes a mention of this shard, with its assignment in the generation that is in use. */
  public void add(Assignment live, long handle, Summary summary) {
    if (live.page() == EntityIds.NONE) {
      SummaryRevision.sendAddition(live.entity(), handle, summary, exchange);
    } else {
      add(live.entity(), handle, summary);
    }
  }

  /** Takes a mention of this shard, whose entity may be of any size. */
  public void add(long entity, long handle, Summary summary) {
    if (counts.addTo(entity, 1) < MAX_SENT_SINGLY / shard.sharding().shards()) {
      SummaryRevision.sendAddition(entity, handle, summary, exchange);
      return;
    }
    MoveUnit unit = MoveUnit.mention(entity, handle, summary, 0);
    buffers.computeIfAbsent(entity, (long absent) -> new ArrayList<>()).add(unit);
    if (++buffered == MAX_BUFFERED) {
      flush();
    }
  }

  /** Sends all that is buffered. */
  public void flush() {
    buffers.long2ObjectEntrySet().forEach(bundle -> send(bundle.getLongKey(), bundle.getValue()));
    buffers.clear();
    buffered = 0;
  }

  private void send(long entity, List<MoveUnit> mentions) {
    if (mentions.size() <= SubEntityCollapser.MAX_UNITS) {
      mentions.forEach(
          unit -> SummaryRevision.sendAddition(entity, unit.handle(), unit.summary(), exchange));
      return;
    }
    List<MoveUnit> collapsed =
        SubEntityCollapser.collapse(entity, mentions, model, handles -> list(entity, handles));
    SummaryRevision.sendCollapsed(entity, UnpackedEntity.of(collapsed, model), exchange);
  }

  private long list(long entity, long[] handles) {
    long page = MemberPageWriter.write(handles, handles[0], context, shard);
    for (long handle : handles) {
      shard.put(context.tables().assignments(), handle, new Assignment(entity, page).toRow());
    }
    return page;
  }
}
