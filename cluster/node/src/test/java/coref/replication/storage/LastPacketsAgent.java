package coref.replication.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPacket;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * A Java agent for a voter. When that leads, and proposes other voters, each follower gets its
 * packets up to a chosen one, and no more. The agent's folder has the choice for each follower in a
 * file named by its id.
 */
public final class LastPacketsAgent {
  /** Appears in the folder once the change has been proposed. */
  static final String PROPOSED = "proposed";

  /** A type of packet that ZooKeeper does not make public. */
  private static final int COMMIT_AND_ACTIVATE = 9;

  /** The last that a follower gets of a change. */
  enum Reach {
    NOTHING,
    PROPOSAL,
    /** Another proposal, and the leader dies before it commits the change. */
    NEXT_PROPOSAL,
    COMMIT
  }

  private LastPacketsAgent() {}

  /** The option that gives a JVM this agent. */
  static String option(Path folder) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", LastPacketsAgent.class.getName());
    Path jar = folder.resolveSibling("agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return "-javaagent:" + jar + "=" + folder;
  }

  public static void premain(String folder) {
    var unused =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleWithFixedDelay(() -> filterLinks(Path.of(folder)), 0, 200, MILLISECONDS);
  }

  private static void filterLinks(Path folder) {
    for (QuorumPeer peer :
        Iterables.filter(Thread.getAllStackTraces().keySet(), QuorumPeer.class)) {
      Leader leader = peer.leader;
      if (leader != null) {
        leader.getForwardingFollowers().forEach(link -> filter(peer, link, folder));
      }
    }
  }

  private static void filter(QuorumPeer peer, LearnerHandler link, Path folder) {
    try {
      Field field = field(LearnerHandler.class, "oa");
      BinaryOutputArchive out = (BinaryOutputArchive) field.get(link);
      if (!(out instanceof Filter)) {
        field.set(
            link,
            new Filter(
                peer, out, folder.resolve(link.getLearnerHandlerInfo().get("sid").toString())));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("ZooKeeper sends its packets in another way", e);
    }
  }

  /** So that no supervisor hears of the change either. */
  private static void stopCommitting(Leader leader) {
    try {
      field(Leader.class, "allowedToCommit").set(leader, false);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("ZooKeeper commits in another way", e);
    }
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static final class Filter extends BinaryOutputArchive {
    private final QuorumPeer peer;
    private final BinaryOutputArchive out;
    private final Path choice;

    /** Null before the change. */
    private Reach reach;

    private boolean cut;

    Filter(QuorumPeer peer, BinaryOutputArchive out, Path choice) {
      super(null);
      this.peer = peer;
      this.out = out;
      this.choice = choice;
    }

    @Override
    public void writeRecord(org.apache.jute.Record sent, String tag) throws IOException {
      QuorumPacket packet = (QuorumPacket) sent;
      boolean commits = packet.getType() == COMMIT_AND_ACTIVATE;
      if (reach != null) {
        cut |= reach == Reach.PROPOSAL || (reach == Reach.NEXT_PROPOSAL && commits);
      } else if (changesVotes(packet) && Files.exists(choice)) {
        reach = Reach.valueOf(Files.readString(choice));
        cut = reach == Reach.NOTHING;
        if (reach == Reach.NEXT_PROPOSAL) {
          stopCommitting(peer.leader);
        }
        proposeAnotherAfter(packet.getZxid());
        Files.writeString(choice.resolveSibling(PROPOSED), "");
      }
      if (!cut) {
        out.writeRecord(packet, tag);
      }
      cut |= reach != null && commits;
    }

    private static boolean changesVotes(QuorumPacket packet) {
      String text =
          packet.getType() == Leader.PROPOSAL ? new String(packet.getData(), ISO_8859_1) : "";
      return text.contains(":participant") && !text.contains(":observer");
    }

    private void proposeAnotherAfter(long zxid) {
      peer.getActiveServer().closeSession(/* sessionId= */ 1);
      while (peer.leader.getLastProposed() == zxid) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      }
    }
  }
}
