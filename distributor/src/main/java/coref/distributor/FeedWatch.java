package coref.distributor;

import coref.inference.pass.PassKind;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Says whether a feed has gone on since a small epoch's cut. Once it has, the log is not asked. */
final class FeedWatch implements BooleanSupplier {
  /** A few analysts' corrections are no feed. */
  private static final int MIN_WAITING = 50;

  /** A larger epoch would leave more probes than the next one takes up, if that is small. */
  private static final int MAX_MENTIONS_PER_SHARD = 64;

  private static final int MAX_MENTIONS_OF_FEW_SHARDS = 5000;

  private final IngestLog log;
  private final Cut cut;
  private boolean waits;

  private FeedWatch(IngestLog log, Cut cut) {
    this.log = log;
    this.cut = cut;
  }

  /** The kind of an ordinary pass that takes all of the cut's new mentions. */
  static PassKind kindOfPass(IngestLog log, Cut cut, long mentions, int shards) {
    return mentions < Math.max(MAX_MENTIONS_OF_FEW_SHARDS, (long) MAX_MENTIONS_PER_SHARD * shards)
        ? new PassKind.Small(new FeedWatch(log, cut))
        : PassKind.ORDINARY;
  }

  @Override
  public boolean getAsBoolean() {
    try {
      waits = waits || log.cut(cut).mentionsSince(cut) >= MIN_WAITING;
      return waits;
    } catch (IOException e) {
      return false; // The search then goes on, which is never wrong.
    }
  }
}
