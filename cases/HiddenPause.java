import coref.server.gateway.access.UserCache;
import coref.store.AccessStore;
import coref.store.LeaseClock;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;

/** See hidden-suspension. The argument says whether the pause is hidden from the clocks. */
public final class HiddenPause {
  /** Longer than any other gateway waits before it confirms a revocation. */
  private static final long PAUSE_MILLIS = 7_000;

  public static void main(String[] args) throws Exception {
    AtomicBoolean suspended = new AtomicBoolean();
    InvocationHandler zooKeeper =
        (proxy, method, arguments) -> {
          if (method.getName().equals("isShared")) {
            return true;
          }
          if (suspended.get()) {
            throw new IOException("The machine is suspended");
          }
          return AccessStore.Versioned.NONE;
        };
    Class<?>[] type = {AccessStore.class};
    UserCache users =
        new UserCache(
            (AccessStore) Proxy.newProxyInstance(type[0].getClassLoader(), type, zooKeeper));

    long began = LeaseClock.nanoTime();
    users.newest().join();
    suspended.set(true);
    Thread.sleep(PAUSE_MILLIS);
    if (Boolean.parseBoolean(args[0])) {
      setBack(LeaseClock.nanoTime() - began);
    }
    System.out.println(users.ifFresh().isPresent() ? "trusted" : "distrusted");
    System.exit(0);
  }

  /** What a hypervisor does that stops both of a guest's clocks. */
  private static void setBack(long nanos) throws ReflectiveOperationException {
    Field system = LeaseClock.class.getDeclaredField("SYSTEM");
    Field skipped = LeaseClock.class.getDeclaredField("skippedNanos");
    system.setAccessible(true);
    skipped.setAccessible(true);
    skipped.setLong(system.get(null), skipped.getLong(system.get(null)) - nanos);
  }
}
