package coref.common;

import java.time.Duration;

/** The defaults and the syntax of those settings of the epochs that users can change. */
public final class EpochOptions {
  public static final Duration DEFAULT_ERASURE_DEADLINE = Duration.ofDays(30);

  /** The idle delay of a service, as {@link #parseIdleDelay} takes it. */
  public static final String DEFAULT_IDLE_DELAY = "30";

  /**
   * By default, shards with fewer mentions are split only on request. A day keeps each of them busy
   * for just a few seconds, and every small epoch pays for every shard.
   */
  public static final long DEFAULT_AUTO_SPLIT_MENTIONS = 200_000;

  private EpochOptions() {}

  /** From a number of mentions, or from "off". */
  public static long parseAutoSplit(String text) {
    if (!text.matches("off|[1-9][0-9]{0,11}")) {
      throw new BadInputException(
          "auto-split is \"%s\"; expected a number of mentions for each shard, or \"off\"."
              .formatted(text));
    }
    return text.equals("off") ? Long.MAX_VALUE : Long.parseLong(text);
  }

  /** From a number of seconds, or null from "off". */
  public static Duration parseIdleDelay(String text) {
    if (!text.matches("off|[0-9]{1,9}")) {
      throw new BadInputException(
          "idle-search is \"%s\"; expected a number of seconds, or \"off\".".formatted(text));
    }
    return text.equals("off") ? null : Duration.ofSeconds(Long.parseLong(text));
  }
}
