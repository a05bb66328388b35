package coref.coordination.patches;

import java.lang.reflect.Field;
import java.util.Map;
import org.apache.zookeeper.server.command.FourLetterCommands;

/** ZooKeeper answers "srvr" to anyone, whatever its whitelist says. */
public final class FourLetterWords {
  private FourLetterWords() {}

  /** Empties ZooKeeper's private table of the words. */
  public static void disable() throws ReflectiveOperationException {
    Field words = FourLetterCommands.class.getDeclaredField("cmd2String");
    words.setAccessible(true);
    ((Map<?, ?>) words.get(null)).clear();
  }
}
