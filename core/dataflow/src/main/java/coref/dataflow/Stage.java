package coref.dataflow;

import java.io.Serializable;

/**
 * One step of an epoch, run once for each shard. Its writes, messages and counters depend only on
 * its own fields, the shard's rows and the incoming messages, so it may be run again or twice at
 * once.
 */
public interface Stage extends Serializable {
  void run(Shard shard, Exchange exchange, Counters counters);

  /**
   * The channels that it reads and sends on. Using any other fails the pass, so a stage that wraps
   * another has to return that one's.
   */
  default Channels channels() {
    return new Channels();
  }

  /** Whether it does nothing on a shard that has no mail, so that it need not be run there. */
  default boolean needsMail() {
    return false;
  }

  /**
   * Whether its tasks spend much of their time waiting for the storage, and hold little beyond the
   * pass's writes. Several of them may then share a core. An epoch's stage that stores blobs has to
   * say so, since a later distributor must not reuse its results.
   */
  default boolean waitsForStorage() {
    return false;
  }

  /**
   * Whether its tasks are held to a small share of the usual memory. Few keys are then looked up,
   * each on a cold page, so several tasks share a core and wait for the disk together.
   */
  default boolean isLight() {
    return false;
  }

  /** A stage that only acts on its mail. */
  interface MailDriven extends Stage {
    @Override
    default boolean needsMail() {
      return true;
    }
  }

  /** A lambda as a stage with these channels. */
  static Stage of(Channels channels, Stage body) {
    record LambdaStage(Channels channels, Stage body) implements Stage {
      @Override
      public void run(Shard shard, Exchange exchange, Counters counters) {
        body.run(shard, exchange, counters);
      }
    }
    return new LambdaStage(channels, body);
  }

  /** What reports call it. */
  default String name() {
    return getClass().getSimpleName();
  }

  /** This stage and then another, with no exchange between them. */
  default Stage then(Stage next) {
    return new FusedStage(this, next);
  }

  /** Two stages in one task. They share their incoming messages and their outgoing ones. */
  record FusedStage(Stage first, Stage second) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.runPart(first, shard, counters);
      exchange.runPart(second, shard, counters);
    }

    @Override
    public Channels channels() {
      return first.channels().and(second.channels());
    }

    @Override
    public boolean needsMail() {
      return first.needsMail() && second.needsMail();
    }

    @Override
    public boolean waitsForStorage() {
      return second.waitsForStorage();
    }

    @Override
    public String name() {
      return first.name() + "+" + second.name();
    }
  }
}
