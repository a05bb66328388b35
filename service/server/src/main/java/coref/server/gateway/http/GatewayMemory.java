package coref.server.gateway.http;

import java.util.HashMap;
import java.util.Map;

/**
 * The memory that all of a gateway's requests may hold together: their bodies, what those expand
 * to, what they read from the shards, and their replies until they are sent. A request that does
 * not fit is refused at once, and gives back all that it held, so that the others can finish.
 * Thread-safe.
 */
public final class GatewayMemory {
  /** A request that holds no more may use a reserve, so that large ones cannot crowd it out. */
  private static final long SMALL_BYTES = 256 << 10;

  private static final double RESERVE = 0.125;

  /** A caller has to leave this part of what it holds free for the others. */
  private static final double LEFT_BY_A_CALLER = 0.25;

  private static final double LEFT_WITHOUT_A_TOKEN = 4;

  private static final String NO_TOKEN = "";

  /** What the memory is for, which decides how it is refused. */
  private enum Purpose {
    BODY,
    ANSWER;

    private ProblemException busy() {
      return this == BODY
          ? ProblemException.overloaded(
              "Too many bytes are on their way; send this again shortly. Nothing was stored.")
          : ProblemException.unavailable(
              "This node has too many large answers under way; try again shortly, or ask another.");
    }

    private ProblemException tooLarge(long maxBytes) {
      String limit =
          "the %d MiB of memory that this node gives to one request".formatted(maxBytes >> 20);
      return this == BODY
          ? new ProblemException(
              413,
              "With a filing's fields copied to each of its mentions, the body needs more than %s; send it in several requests. Nothing was stored."
                  .formatted(limit))
          : new ProblemException(
              422, "The answer needs more than %s; ask for fewer items.".formatted(limit));
    }
  }

  private final long capacity;
  private final Map<String, Long> heldByAccount = new HashMap<>();
  private long held;

  /** The one share whose expansion goes on beyond the capacity, or null. */
  private Share overdrawn;

  public GatewayMemory(long capacity) {
    this.capacity = capacity;
  }

  /** The caller is null if it has shown no token. */
  Share open(Caller caller) {
    return new Share(caller == null ? NO_TOKEN : caller.account());
  }

  /** What one request holds. A refusal is a {@link ProblemException}, and is final. */
  public final class Share {
    private final String account;

    private long bytes;
    private long prepaid;
    private long overdraft;
    private boolean closed;
    private ProblemException refusal;

    private Share(String account) {
      this.account = account;
    }

    /** Takes so many more bytes. Where the size is known, call it before they are allocated. */
    public void charge(long more) {
      charge(more, Purpose.ANSWER);
    }

    /** The same for the request's body. */
    public void chargeBody(long more) {
      charge(more, Purpose.BODY);
    }

    /**
     * The same for what a body expands to. Bodies that wait for a parser can fill the memory, and
     * each would then be refused in its turn. So one at a time may go on as if it were alone.
     */
    public void chargeExpansion(long more) {
      synchronized (GatewayMemory.this) {
        if (overdrawn == null && !closed && !fits(bytes + more)) {
          overdrawn = this;
        }
        if (!equals(overdrawn)) {
          chargeBody(more);
          return;
        }
        overdraft += more;
        if (bytes + overdraft > maxBytes()) {
          throw refuse(Purpose.BODY.tooLarge(maxBytes()));
        }
      }
    }

    private void charge(long more, Purpose purpose) {
      synchronized (GatewayMemory.this) {
        if (closed) {
          throw refusal == null ? purpose.busy() : refusal;
        }
        long covered = Math.min(more, prepaid);
        prepaid -= covered;
        growTo(bytes + more - covered, purpose);
      }
    }

    /** Takes bytes for later charges, so that long work is refused before it begins. */
    public void prepay(long expected) {
      synchronized (GatewayMemory.this) {
        charge(expected);
        prepaid += expected;
      }
    }

    /** Exchanges all that it holds for a reply. One that cannot be refused is always taken. */
    void holdOnly(long reply, boolean refusable) {
      synchronized (GatewayMemory.this) {
        if (refusable) {
          growTo(reply, Purpose.ANSWER);
        }
        closed = true;
        overdrawn = equals(overdrawn) ? null : overdrawn;
        set(reply);
      }
    }

    void close() {
      holdOnly(0, /* refusable= */ false);
    }

    private void growTo(long wanted, Purpose purpose) {
      if (wanted <= bytes) {
        return;
      }
      if (!fits(wanted)) {
        throw refuse(wanted > maxBytes() ? purpose.tooLarge(maxBytes()) : purpose.busy());
      }
      set(wanted);
    }

    private boolean fits(long wanted) {
      long more = wanted - bytes;
      double limit = capacity * (wanted <= SMALL_BYTES ? 1 + RESERVE : 1.0);
      return held + more + leftToOthers() * (heldByAccount.getOrDefault(account, 0L) + more)
          <= limit;
    }

    private long maxBytes() {
      return (long) (capacity / (1 + leftToOthers()));
    }

    private double leftToOthers() {
      return account.equals(NO_TOKEN) ? LEFT_WITHOUT_A_TOKEN : LEFT_BY_A_CALLER;
    }

    private ProblemException refuse(ProblemException reason) {
      refusal = reason;
      close();
      return reason;
    }

    private void set(long now) {
      held += now - bytes;
      heldByAccount.merge(account, now - bytes, Long::sum);
      heldByAccount.remove(account, 0L);
      bytes = now;
    }
  }
}
