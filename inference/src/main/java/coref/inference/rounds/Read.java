package coref.inference.rounds;

import coref.inference.rows.Lookup;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteWriter;

/** Sends each mention of the source to the shard of its id. */
record Read(Source source) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    ByteWriter body = new ByteWriter();
    source.read(
        shard.index(),
        shard.sharding().shards(),
        mention -> {
          long key = Lookup.keyOf(mention.id());
          mention.writeTo(body.clear());
          mail.send(Channels.MENTIONS, key).fixed64(key).bytes(body.toBytes());
        });
  }
}
