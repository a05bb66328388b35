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
    private boolean closed;
    private ProblemException refusal;

    private Share(String account) {
      this.account = account;
    }

    /** Takes so many more bytes. Where the size is known, call it before they are allocated. */
    public void charge(long more) {
      charge(more, Purpose.ANSWER);
    }

    /** The same for the request's body, and for what that expands to. */
    public void chargeBody(long more) {
      charge(more, Purpose.BODY);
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
        set(reply);
      }
    }

    void close() {
      holdOnly(0, /* refusable= */ false);
    }

    private void growTo(long wanted, Purpose purpose) {
      long more = wanted - bytes;
      if (more <= 0) {
        return;
      }
      double left = account.equals(NO_TOKEN) ? LEFT_WITHOUT_A_TOKEN : LEFT_BY_A_CALLER;
      double limit = wanted <= SMALL_BYTES ? capacity * (1 + RESERVE) : (double) capacity;
      if (held + more + left * (heldByAccount.getOrDefault(account, 0L) + more) > limit) {
        long alone = (long) (limit / (1 + left));
        refusal = wanted > alone ? purpose.tooLarge(alone) : purpose.busy();
        close();
        throw refusal;
      }
      set(wanted);
    }

    private void set(long now) {
      held += now - bytes;
      heldByAccount.merge(account, now - bytes, Long::sum);
      heldByAccount.remove(account, 0L);
      bytes = now;
    }
  }
}
