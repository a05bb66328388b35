package coref.inference.decisions;

import coref.inference.rows.Lookup;
import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;
import coref.model.ByteWriter;

/** Sends the docket the epoch's rulings, and the ids of the decided mentions that it revised. */
public record Submit() implements Stage {
  private static final Table WAITING = new Table(13, "rulings", Table.Kind.SCRATCH);

  /** Keeps a ruling at the shard that read it, until the search is over. */
  public static void keep(Ruling ruling, Shard shard, Tally tally) {
    ByteWriter row = new ByteWriter();
    ruling.writeTo(row);
    long key = shard.sharding().firstKey(shard.index()) + tally.get(Decisions.RULINGS);
    shard.put(WAITING, key, row.toBytes());
    tally.add(Decisions.RULINGS, 1);
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    shard.scan(
        WAITING,
        (key, row) -> {
          mail.post(Decisions.TO_HEAR, Docket.HOME).raw(row, 0, row.length);
          return true;
        });
    shard.scan(
        Tied.RETIED,
        (handle, row) -> {
          String id = Lookup.idOf(shard.get(Tables.MENTIONS, handle));
          mail.post(Decisions.TO_REHEAR, Docket.HOME).string(id);
          return true;
        });
  }
}
