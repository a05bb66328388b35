package coref.store.epoch;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Asks the workers how much room their disks have. It is no function of the rows, and need not be:
 * it writes and sends nothing, and the distributor takes one answer for each shard.
 */
record MeasureRoom() implements Stage {
  private static final long THIS_PROCESS = UUID.randomUUID().getLeastSignificantBits();

  /**
   * A shard's part of the room, if all nodes had what three quarters of them have. The others do
   * not count, since bookies and tasks pass over a node that is full.
   */
  static long forEachShard(Workers workers) {
    Map<Long, Long> byProcess = new HashMap<>();
    for (byte[] note : workers.run(new MeasureRoom()).notes()) {
      ByteReader in = new ByteReader(note);
      byProcess.put(in.fixed64(), in.varint());
    }
    List<Long> rooms = byProcess.values().stream().sorted().toList();
    return rooms.get(rooms.size() / 4) * rooms.size() / workers.sharding().shards();
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    long room = Site.current().segments().room();
    tally.note(new ByteWriter().fixed64(THIS_PROCESS).varint(room).toBytes());
  }
}
