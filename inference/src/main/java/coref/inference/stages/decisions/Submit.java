package coref.inference.stages.decisions;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Table;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.model.codec.ByteWriter;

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
