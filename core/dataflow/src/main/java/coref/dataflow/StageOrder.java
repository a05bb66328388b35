package coref.dataflow;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that each stage of a pass fits the one before it. It reads only their {@link Channels}, so
 * a wrong order fails whatever the input is. Each runtime has one for each pass.
 */
public final class StageOrder {
  private String previous = "the start of the pass";
  private Channels ofPrevious = new Channels();

  /**
   * Call it before the stage runs.
   *
   * @throws ChannelException if the stage would lose mail, or waits for mail that cannot come
   */
  public void advanceTo(Stage stage) {
    Channels channels = stage.channels();
    Set<String> unread = new TreeSet<>(ofPrevious.sent());
    unread.removeAll(channels.incoming());
    if (!unread.isEmpty()) {
      throw new ChannelException(
          "%s sends on %s, but %s follows it, which neither reads nor discards that mail"
              .formatted(previous, unread, stage.name()));
    }
    if (stage.needsMail()
        && !channels.read().isEmpty()
        && Collections.disjoint(channels.read(), ofPrevious.outgoing())) {
      throw new ChannelException(
          "%s acts only on mail on %s, but it follows %s, which sends none"
              .formatted(stage.name(), channels.read(), previous));
    }
    previous = stage.name();
    ofPrevious = channels;
  }
}
