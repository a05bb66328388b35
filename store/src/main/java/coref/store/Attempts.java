package coref.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/**
 * How the attempts to build one epoch have gone. The distributor stores this beside the epoch
 * pointer, so that every gateway can report it and the next distributor can continue from it.
 *
 * @param running whether an attempt has begun and has not reported a failure
 * @param firstFailedAt milliseconds since 1970, for people to read. It decides nothing
 * @param cause the kind of the last failure, such as a class of exception. It holds no user data
 * @param error the last failure's message
 */
public record Attempts(
    long epoch, boolean running, int failures, long firstFailedAt, String cause, String error) {
  public static final Attempts NONE = of(0);

  private static final ObjectMapper JSON = new ObjectMapper();

  /** None yet at this epoch. */
  public static Attempts of(long epoch) {
    return new Attempts(epoch, false, 0, 0, null, null);
  }

  /** Whether an attempt at an epoch after this snapshot has failed. */
  public boolean areFailingAfter(Manifest newest) {
    return failures > 0 && epoch > newest.epoch();
  }

  public Attempts began() {
    return new Attempts(epoch, true, failures, firstFailedAt, cause, error);
  }

  public Attempts failed(String cause, String error, long now) {
    return new Attempts(
        epoch, false, failures + 1, failures == 0 ? now : firstFailedAt, cause, error);
  }

  public byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(this);
  }

  /** Bytes that this version cannot read count as no attempts: the record is only a hint. */
  public static Attempts fromBytes(byte[] bytes) {
    try {
      return JSON.readValue(bytes, Attempts.class);
    } catch (IOException e) {
      return NONE;
    }
  }
}
