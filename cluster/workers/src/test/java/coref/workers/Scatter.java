package coref.workers;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.SplittableRandom;

/**
 * Sends messages to random shards. With {@code remembers}, what it sends depends on all that the
 * shard has ever received, so one lost, repeated or reordered message changes every later counter.
 *
 * @param messages from each shard; or, if negative, one from each shard in so many
 */
record Scatter(int number, int messages, int bytes, boolean remembers, boolean needsMail)
    implements Stage {
  private static final Table STATE = new Table(1, "state", Table.Kind.SCRATCH);

  /** A number, and filler after it that is not decoded. */
  static final Channel<Long> NUMBERS = Channel.ofLong("scattered_numbers");

  @Override
  public Channels channels() {
    return new Channels().reads(NUMBERS).maySend(NUMBERS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    long key = shard.sharding().firstKey(shard.index());
    byte[] row = remembers ? shard.get(STATE, key) : null;
    long[] state = {row == null ? key + number : new ByteReader(row).fixed64(), 0};
    exchange.forEach(
        NUMBERS,
        (to, received) -> {
          state[0] = state[0] * 31 + received;
          state[1]++;
        });
    if (needsMail && state[1] == 0) {
      return;
    }
    if (remembers) {
      shard.put(STATE, key, new ByteWriter().fixed64(state[0] + 1).toBytes());
    }
    SplittableRandom random = new SplittableRandom(state[0]);
    long count =
        needsMail ? state[1] : messages >= 0 ? messages : shard.index() % -messages == 0 ? 1 : 0;
    byte[] filler = new byte[bytes];
    for (int i = 0; i < count; i++) {
      exchange
          .begin(NUMBERS, random.nextLong() >>> 1)
          .fixed64(random.nextLong())
          .raw(filler, 0, bytes);
    }
    counters.add("received", state[1]);
    counters.add("sent", count);
    counters.add("state", state[0]);
  }

  /** What a first stage that needs mail comes to. One that read would be refused. */
  record NeverMailed() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().maySend(NUMBERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {}
  }

  /** Reports each shard's rows as a payload. */
  record ListRows() implements Stage {
    static final Report<byte[]> ROW = Report.ofBytes("scattered_row");

    @Override
    public Channels channels() {
      return new Channels().discards(NUMBERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      byte[] row = shard.get(STATE, shard.sharding().firstKey(shard.index()));
      counters.report(ROW, row == null ? new byte[0] : row);
    }

    /** As an epoch's last stage does. */
    @Override
    public boolean waitsForStorage() {
      return true;
    }
  }
}
