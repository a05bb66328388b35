package coref.coordination.health;

import coref.config.NodeAddress;
import coref.config.NodePort;
import coref.coordination.health.LinkQuality.Answer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Opens connections to other nodes' supervisors, and notes after how many ticks each is open. The
 * peer's kernel answers, and a tick that comes late only makes a probe look quicker. So neither
 * node's load is taken for the network's.
 */
final class LinkProbes {
  static final Duration TICK = Duration.ofMillis(80);

  /** TCP sends a lost request to connect again after a second. */
  private static final int LOST_AFTER_TICKS = 10;

  private static final class Probe {
    final NodeAddress peer;
    final SocketChannel channel;
    int age;

    /** Null until it is known. */
    Answer answer;

    Probe(NodeAddress peer, SocketChannel channel) {
      this.peer = peer;
      this.channel = channel;
    }
  }

  private final LinkQuality quality;
  private final Queue<Probe> open = new ArrayDeque<>();

  LinkProbes(LinkQuality quality) {
    this.quality = quality;
  }

  /** A peer whose name cannot be resolved, or to which there is no route, is skipped. */
  void begin(NodeAddress peer) {
    InetSocketAddress address = peer.socket(NodePort.SUPERVISOR);
    if (address.isUnresolved()) {
      return;
    }
    SocketChannel channel = null;
    try {
      channel = SocketChannel.open();
      channel.setOption(StandardSocketOptions.SO_LINGER, 0).configureBlocking(false);
      channel.connect(address);
      open.add(new Probe(peer, channel));
    } catch (IOException e) {
      close(channel);
    }
  }

  /**
   * Call it a tick after the last call, or after a probe was begun. Probes count in the order in
   * which they began, or else the end of one outage would look like several.
   */
  void tick() {
    for (Probe probe : open) {
      if (probe.answer == null) {
        probe.age++;
        if (isAnswered(probe.channel)) {
          end(probe, probe.age == 1 ? Answer.QUICK : Answer.LATE);
        } else if (probe.age == LOST_AFTER_TICKS) {
          end(probe, Answer.LOST);
        }
      }
    }
    while (!open.isEmpty() && open.element().answer != null) {
      quality.add(open.element().peer, open.remove().answer);
    }
  }

  private static void end(Probe probe, Answer answer) {
    probe.answer = answer;
    close(probe.channel);
  }

  private static boolean isAnswered(SocketChannel channel) {
    try {
      return channel.finishConnect();
    } catch (IOException refused) {
      return true;
    }
  }

  private static void close(SocketChannel channel) {
    try (SocketChannel unused = channel) {
      // Closing is all.
    } catch (IOException e) {
      // The probe has told what it could.
    }
  }
}
