package coref.inference.updates;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.schema.Assignment;
import coref.inference.schema.Change;
import coref.inference.schema.Channels;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * What an owner tells other shards: an entity's new row or its end, and where mentions now belong.
 * The stage after the owner's applies them. A page that moved takes one stage more, since only the
 * page's shard knows its mentions.
 */
public final class Outcomes {
  private Outcomes() {}

  public static void store(long entity, byte[] row, Mail mail) {
    mail.post(Channels.ENTITIES, entity).bytes(row);
  }

  /** With {@link Ids#NONE} for a successor, no redirect is left. */
  public static void retire(long entity, long successor, Mail mail) {
    mail.post(Channels.ENTITIES, entity).bytes(new byte[0]).signed(successor);
  }

  /** Takes back the redirect of an id that was retired in an earlier stage of this epoch. */
  public static void revive(long entity, Mail mail) {
    mail.post(Channels.REVIVALS, entity);
  }

  public static void assign(long handle, Assignment assignment, Mail mail) {
    mail.post(Channels.ASSIGNMENTS, handle).bytes(assignment.toRow());
  }

  static void removeFromPage(long page, long handle, Mail mail) {
    mail.post(Channels.PAGE_REMOVALS, page).fixed64(handle);
  }

  public static void movePage(long page, long entity, Mail mail) {
    mail.post(Channels.PAGE_MOVES, page).fixed64(entity);
  }

  /** Notes the keys by which the entity probes in the next round. */
  public static void unsettle(long entity, long[] keys, Mail mail) {
    mail.post(Channels.UNSETTLED, entity).bytes(new ByteWriter().longs(keys).toBytes());
  }

  /** If no round follows, keeps those keys for the next epoch. */
  public static void carryOver(Shard shard, Mail mail) {
    mail.each(Channels.UNSETTLED, (entity, in) -> shard.put(Tables.RESTLESS, entity, in.bytes()));
  }

  public static void apply(Context context, Shard shard, Mail mail) {
    Lookup lookup = new Lookup(shard, context.tables());
    applyEntities(lookup.tables(), shard, mail);
    mail.each(Channels.REVIVALS, (entity, in) -> shard.delete(Tables.REDIRECTS, entity));
    applyPages(lookup, shard, mail);
    Unsealing.apply(lookup, shard, mail);
    mail.byKey(
        Channels.ASSIGNMENTS,
        ByteReader::bytes,
        (handle, rows) -> {
          if (!context.rescoring() && shard.get(Tables.CHANGES, handle) == null) {
            shard.put(Tables.CHANGES, handle, new Change(lookup.assignment(handle), null).toRow());
          }
          // A mention has one owner at a time, whose last word holds.
          shard.put(lookup.tables().assignments(), handle, rows.get(rows.size() - 1));
        });
  }

  private static void applyEntities(Tables tables, Shard shard, Mail mail) {
    mail.each(
        Channels.ENTITIES,
        (entity, in) -> {
          byte[] row = in.bytes();
          if (row.length > 0) {
            shard.put(tables.entities(), entity, row);
            return;
          }
          shard.delete(tables.entities(), entity);
          long successor = in.signed();
          if (successor != Ids.NONE) {
            Lookup.redirect(entity, successor, shard);
          }
        });
  }

  private static void applyPages(Lookup lookup, Shard shard, Mail mail) {
    mail.byKey(
        Channels.PAGE_REMOVALS,
        ByteReader::fixed64,
        (page, handles) -> {
          LongOpenHashSet gone = new LongOpenHashSet(handles);
          long[] left = Arrays.stream(lookup.page(page)).filter(h -> !gone.contains(h)).toArray();
          if (left.length == 0) {
            shard.delete(lookup.tables().pages(), page);
          } else {
            shard.put(lookup.tables().pages(), page, new ByteWriter().longs(left).toBytes());
          }
        });
    mail.each(
        Channels.PAGE_MOVES,
        (page, in) -> {
          Assignment assignment = new Assignment(in.fixed64(), page);
          for (long handle : lookup.page(page)) {
            assign(handle, assignment, mail);
          }
        });
  }
}
