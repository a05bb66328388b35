package coref.store.snapshot;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * How the attempts to build one epoch have gone. The distributor stores this beside the epoch
 * pointer, so that every gateway can report it and the next distributor can continue from it.
 *
 * @param running whether an attempt has begun and has not reported a failure
 * @param firstFailedAt milliseconds since 1970, for people to read. It decides nothing
 * @param cause the kind of the last failure, such as a class of exception. It holds no user data
 * @param error the last failure's message
 * @param onTrial the share that is blamed if the running attempt fails, or null
 * @param blamed the shares that have failed although the infrastructure worked, once for each time
 */
public record EpochAttempts(
    long epoch,
    boolean running,
    int failures,
    long firstFailedAt,
    String cause,
    String error,
    PassScope onTrial,
    List<BlamedScope> blamed) {
  public static final EpochAttempts NONE = of(0);

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_ERROR_CHARS = 1000;
  private static final int MAX_BLAME_CHARS = 300;

  /**
   * A share, and the start of the error that it failed with.
   *
   * @param ofCode whether that was a bug or a lack of memory, which no machine's fault looks like
   */
  public record BlamedScope(PassScope share, String error, boolean ofCode, boolean outOfMemory) {}

  public EpochAttempts {
    blamed = blamed == null ? List.of() : List.copyOf(blamed);
  }

  /** What {@link #cause} says of this failure. */
  public static String causeOf(Throwable failure) {
    return rootCause(failure).getClass().getSimpleName();
  }

  /** The failure and its root cause, in one line of bounded length. */
  public static String describe(Throwable failure) {
    String text = firstLine(failure);
    String root = firstLine(rootCause(failure));
    return text.contains(root) ? text : text + "; caused by " + root;
  }

  private static Throwable rootCause(Throwable failure) {
    return failure.getCause() == null ? failure : rootCause(failure.getCause());
  }

  private static String firstLine(Throwable failure) {
    String line = failure.toString().lines().findFirst().orElseThrow();
    return line.substring(0, Math.min(line.length(), MAX_ERROR_CHARS));
  }

  /** None yet at this epoch. */
  public static EpochAttempts of(long epoch) {
    return new EpochAttempts(epoch, false, 0, 0, null, null, null, List.of());
  }

  /** Whether an attempt at an epoch after this snapshot has failed. */
  public boolean areFailingAfter(Manifest newest) {
    return failures > 0 && epoch > newest.epoch();
  }

  public EpochAttempts running(PassScope onTrial) {
    return new EpochAttempts(epoch, true, failures, firstFailedAt, cause, error, onTrial, blamed);
  }

  /** The share has succeeded, so its failures were not its own. */
  public EpochAttempts succeeded(PassScope share) {
    List<BlamedScope> left = blamed.stream().filter(one -> !one.share.equals(share)).toList();
    return new EpochAttempts(epoch, true, failures, firstFailedAt, cause, error, null, left);
  }

  public EpochAttempts failed(String cause, String error, long now) {
    return failed(cause, error, false, false, now);
  }

  public EpochAttempts failed(
      String cause, String error, boolean ofCode, boolean outOfMemory, long now) {
    String start = error.substring(0, Math.min(error.length(), MAX_BLAME_CHARS));
    Stream<BlamedScope> blame =
        Stream.ofNullable(onTrial).map(scope -> new BlamedScope(scope, start, ofCode, outOfMemory));
    return new EpochAttempts(
        epoch,
        false,
        failures + 1,
        failures == 0 ? now : firstFailedAt,
        cause,
        error,
        null,
        Stream.concat(blamed.stream(), blame).toList());
  }

  public byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(this);
  }

  /** Bytes that this version cannot read count as no attempts, which only costs repeating them. */
  public static EpochAttempts fromBytes(byte[] bytes) {
    try {
      return JSON.readValue(bytes, EpochAttempts.class);
    } catch (IOException e) {
      return NONE;
    }
  }
}
