package coref.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * A connection that has yet to finish its handshake or its login. It has a deadline, and a process
 * keeps only so many: the oldest makes room.
 */
public final class PendingLogin {
  private static final int MAX_PENDING = 2048;
  private static final Set<PendingLogin> ALL = new LinkedHashSet<>();

  private final Channel channel;
  private final BooleanSupplier isDone;

  private PendingLogin(Channel channel, BooleanSupplier isDone) {
    this.channel = channel;
    this.isDone = isDone;
  }

  /** The supplier is asked on the channel's event loop, before the channel is closed. */
  public static PendingLogin begin(Channel channel, long millis, BooleanSupplier isDone) {
    PendingLogin login = new PendingLogin(channel, isDone);
    synchronized (ALL) {
      ALL.add(login);
      if (ALL.size() > MAX_PENDING) {
        PendingLogin oldest = ALL.iterator().next();
        oldest.end();
        oldest.channel.eventLoop().execute(oldest::giveUp);
      }
    }
    var deadline = channel.eventLoop().schedule(login::giveUp, millis, MILLISECONDS);
    var unused =
        channel
            .closeFuture()
            .addListener(
                closed -> {
                  deadline.cancel(false);
                  login.end();
                });
    return login;
  }

  public void end() {
    synchronized (ALL) {
      ALL.remove(this);
    }
  }

  private void giveUp() {
    end();
    if (!isDone.getAsBoolean()) {
      var unused = channel.close();
    }
  }
}
