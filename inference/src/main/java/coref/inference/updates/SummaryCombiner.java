package coref.inference.updates;

import coref.inference.context.RoundContext;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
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
 * Sends one shard's rescored mentions to their entities. The first few of a large entity go one by
 * one. The rest are sealed here, a bundle at a time, since no home has room for a summary of each
 * mention of a giant.
 */
public final class SummaryCombiner {
  /** How many mentions of an entity all shards together send one by one. */
  private static final int SINGLY = 4096;

  /** How many summaries may wait here for their bundles. */
  private static final int MOST_WAITING = 16_384;

  private final RoundContext context;
  private final Model model;
  private final Shard shard;
  private final Exchange mail;
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
  private final Long2ObjectMap<List<MoveUnit>> bundles = new Long2ObjectLinkedOpenHashMap<>();
  private int waiting;

  public SummaryCombiner(RoundContext context, Shard shard, Exchange mail) {
    this.context = context;
    this.model = context.model();
    this.shard = shard;
    this.mail = mail;
  }

  /** Takes a mention of this shard, with its assignment in the generation that is in use. */
  public void add(Assignment live, long handle, Summary summary) {
    if (live.page() == EntityIds.NONE) {
      SummaryRevision.place(live.entity(), handle, summary, mail);
    } else {
      add(live.entity(), handle, summary);
    }
  }

  /** Takes a mention of this shard, whose entity may be of any size. */
  public void add(long entity, long handle, Summary summary) {
    if (counts.addTo(entity, 1) < SINGLY / shard.sharding().shards()) {
      SummaryRevision.place(entity, handle, summary, mail);
      return;
    }
    MoveUnit part = MoveUnit.mention(entity, handle, summary, 0);
    bundles.computeIfAbsent(entity, (long absent) -> new ArrayList<>()).add(part);
    if (++waiting == MOST_WAITING) {
      flush();
    }
  }

  /** Sends all that waits. */
  public void flush() {
    bundles.long2ObjectEntrySet().forEach(bundle -> send(bundle.getLongKey(), bundle.getValue()));
    bundles.clear();
    waiting = 0;
  }

  private void send(long entity, List<MoveUnit> mentions) {
    if (mentions.size() <= SubEntityCollapser.MOST_PARTS) {
      mentions.forEach(part -> SummaryRevision.place(entity, part.handle(), part.summary(), mail));
      return;
    }
    List<MoveUnit> sealed =
        SubEntityCollapser.seal(entity, mentions, model, handles -> list(entity, handles));
    SummaryRevision.placeSealed(entity, UnpackedEntity.of(sealed, model), mail);
  }

  private long list(long entity, long[] handles) {
    long page = MemberPageWriter.write(handles, handles[0], context, shard);
    for (long handle : handles) {
      shard.put(context.tables().assignments(), handle, new Assignment(entity, page).toRow());
    }
    return page;
  }
}
