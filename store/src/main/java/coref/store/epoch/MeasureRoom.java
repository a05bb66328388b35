package coref.store.epoch;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Asks the workers how much room their disks have. It is no function of the rows, and need not be:
 * it writes and sends nothing, and the distributor takes one answer for each shard.
 */
record MeasureRoom() implements Stage {
  private static final long THIS_PROCESS = UUID.randomUUID().getLeastSignificantBits();

  private record Disk(long process, long room) {}

  /**
   * The bytes that three quarters of the shards have to themselves. The others do not count, since
   * bookies and tasks pass over a node that is full.
   */
  static long forEachShard(Workers workers) {
    List<Disk> disks =
        workers.run(new MeasureRoom()).notes().stream()
            .map(ByteReader::new)
            .map(in -> new Disk(in.fixed64(), in.varint()))
            .toList();
    Map<Long, Long> sharers = disks.stream().collect(groupingBy(Disk::process, counting()));
    long[] rooms =
        disks.stream().mapToLong(disk -> disk.room / sharers.get(disk.process)).sorted().toArray();
    return rooms[rooms.length / 4];
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    long room = Site.current().segments().room();
    tally.note(new ByteWriter().fixed64(THIS_PROCESS).varint(room).toBytes());
  }
}
