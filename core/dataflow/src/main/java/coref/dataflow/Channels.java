package coref.dataflow;

import java.io.Serializable;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a {@link Stage} does with mail, by the names of the channels. {@link StageOrder} holds each
 * stage to the one before it, and the {@link Exchange} holds each task to its stage.
 *
 * @param read it reads all of its mail on these
 * @param discarded it may leave its mail on these unread
 * @param sent the next stage has to read or discard these, even if they happen to have no mail
 * @param maybeSent the next stage has to only if they have mail
 */
public record Channels(
    Set<String> read, Set<String> discarded, Set<String> sent, Set<String> maybeSent)
    implements Serializable {

  /** Those of a stage that has nothing to do with mail. */
  public Channels() {
    this(Set.of(), Set.of(), Set.of(), Set.of());
  }

  public Channels reads(Channel<?>... channels) {
    return new Channels(plus(read, channels), discarded, sent, maybeSent);
  }

  public Channels discards(Channel<?>... channels) {
    return new Channels(read, plus(discarded, channels), sent, maybeSent);
  }

  public Channels sends(Channel<?>... channels) {
    return new Channels(read, discarded, plus(sent, channels), maybeSent);
  }

  /** For channels whose reader is run only if a counter says that there is mail. */
  public Channels maySend(Channel<?>... channels) {
    return new Channels(read, discarded, sent, plus(maybeSent, channels));
  }

  /** With those of a helper that the stage calls, or of a stage that it is fused with. */
  public Channels and(Channels other) {
    return new Channels(
        plus(read, other.read.stream()),
        plus(discarded, other.discarded.stream()),
        plus(sent, other.sent.stream()),
        plus(maybeSent, other.maybeSent.stream()));
  }

  /** The channels on which the stage may be sent mail. */
  public Set<String> incoming() {
    return plus(read, discarded.stream());
  }

  /** The channels on which the stage may send mail. */
  public Set<String> outgoing() {
    return plus(sent, maybeSent.stream());
  }

  private static Set<String> plus(Set<String> names, Channel<?>[] channels) {
    return plus(names, Arrays.stream(channels).map(Channel::name));
  }

  private static Set<String> plus(Set<String> names, Stream<String> more) {
    Set<String> all = new TreeSet<>(names);
    more.forEach(all::add);
    return Collections.unmodifiableSet(all);
  }
}
