package coref.inference.stage;

import java.io.Serializable;

/**
 * One step of an epoch, run once for each shard. Its writes, messages and tally depend only on its
 * own fields, the shard's rows and the incoming messages, so it may be run again or twice at once.
 */
public interface Stage extends Serializable {
  void run(Shard shard, Mail mail, Tally tally);

  /** What reports call it. */
  default String name() {
    return getClass().getSimpleName();
  }
}
