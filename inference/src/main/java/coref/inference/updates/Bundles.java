package coref.inference.updates;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.schema.Assignment;
import coref.inference.schema.Ids;
import coref.inference.subentities.Part;
import coref.inference.subentities.Sealing;
import coref.inference.subentities.Whole;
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
public final class Bundles {
  /** How many mentions of an entity all shards together send one by one. */
  private static final int SINGLY = 4096;

  /** How many summaries may wait here for their bundles. */
  private static final int MOST_WAITING = 16_384;

  private final Context context;
  private final Model model;
  private final Shard shard;
  private final Mail mail;
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
  private final Long2ObjectMap<List<Part>> bundles = new Long2ObjectLinkedOpenHashMap<>();
  private int waiting;

  public Bundles(Context context, Shard shard, Mail mail) {
    this.context = context;
    this.model = context.model();
    this.shard = shard;
    this.mail = mail;
  }

  /** Takes a mention of this shard, with its assignment in the generation that is in use. */
  public void add(Assignment live, long handle, Summary summary) {
    if (live.page() == Ids.NONE) {
      Revision.place(live.entity(), handle, summary, mail);
    } else {
      add(live.entity(), handle, summary);
    }
  }

  /** Takes a mention of this shard, whose entity may be of any size. */
  public void add(long entity, long handle, Summary summary) {
    if (counts.addTo(entity, 1) < SINGLY / shard.sharding().shards()) {
      Revision.place(entity, handle, summary, mail);
      return;
    }
    Part part = Part.mention(entity, handle, summary, 0);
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

  private void send(long entity, List<Part> mentions) {
    if (mentions.size() <= Sealing.MOST_PARTS) {
      mentions.forEach(part -> Revision.place(entity, part.handle(), part.summary(), mail));
      return;
    }
    List<Part> sealed = Sealing.seal(entity, mentions, model, handles -> list(entity, handles));
    Revision.placeSealed(entity, Whole.of(sealed, model), mail);
  }

  private long list(long entity, long[] handles) {
    long page = MemberPages.write(handles, handles[0], context, shard);
    for (long handle : handles) {
      shard.put(context.tables().assignments(), handle, new Assignment(entity, page).toRow());
    }
    return page;
  }
}
