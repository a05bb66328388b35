package coref.coordination.patches;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus.Memory;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.rpc.tls.NodeTls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's files: {@code voter/ID/} in the node's folder. */
public final class VoterFolder {
  private static final Logger LOG = LoggerFactory.getLogger(VoterFolder.class);
  private static final int SNAPSHOTS_KEPT = 3;
  private static final String DATA = "version-2";
  private static final String LIST = "zoo.cfg.dynamic.";
  private static final String ACCEPTED_LIST = LIST + "next";

  /** A silent leader is given up after 3 s (syncLimit). */
  private static final String SETTINGS =
      """
      tickTime=500
      syncLimit=6
      initLimit=14
      connectToLearnerMasterLimit=5
      maxSessionTimeout=%d
      sslQuorum=%b
      maxClientCnxns=0
      reconfigEnabled=true
      standaloneEnabled=false
      quorum.auth.enableSasl=true
      quorum.auth.learnerRequireSasl=true
      quorum.auth.serverRequireSasl=true
      quorum.cnxn.threads.size=10
      """;

  private final NodeConfig node;
  private final Path dir;
  private final long id;
  private final int maxSessionMillis;
  private final boolean tls;

  public VoterFolder(NodeConfig node, long id) throws IOException {
    this.dir = Files.createDirectories(node.path("voter").resolve(Long.toString(id)));
    this.node = node;
    this.id = id;
    this.maxSessionMillis = ZooKeeperClients.sessionMillis(node);
    this.tls = NodeTls.isOn(node);
    NodeIdentity.labelVoterFiles(node);
  }

  /** Only now can it drop what the node kept when it voted under another id. */
  void caughtUp() {
    try (Stream<Path> all = Files.list(dir.getParent())) {
      NodeIdentity.endFounding(node);
      for (Path other : all.filter(it -> Files.isDirectory(it) && !it.equals(dir)).toList()) {
        DurableFiles.deleteTree(other);
      }
    } catch (IOException e) {
      LOG.warn("Could not tidy {}: {}", dir.getParent(), e.toString());
    }
  }

  Memory memory() throws IOException {
    if (NodeIdentity.isFounder(node)) {
      return Memory.FOUNDER;
    }
    return VoterEnsemble.isKnownFirstHand(node) ? Memory.VOTERS : Memory.NONE;
  }

  /**
   * Whether the log goes on past a change of the voters that it knows nothing of. Old disks have
   * then made a quorum among themselves, and their terms may well be the higher ones.
   */
  private boolean hasForkedBefore(VoterEnsemble known) throws IOException {
    if (!Files.isDirectory(dir.resolve(DATA))) {
      return false;
    }
    Path accepted = dir.resolve(ACCEPTED_LIST);
    long seen =
        Math.max(
            savedVersion(),
            Files.notExists(accepted)
                ? 0
                : VoterEnsemble.parse(Files.readString(accepted, ISO_8859_1)).version());
    try (FileTxnLog log = new FileTxnLog(dir.resolve(DATA).toFile())) {
      return 0 < seen
          && seen < known.version()
          && !known.wasForcedFrom(seen)
          && log.getLastLoggedZxid() >= known.version();
    }
  }

  /** ZooKeeper's settings, with the voters that it saved itself unless newer ones are known. */
  public QuorumPeerConfig configure(VoterEnsemble known) throws IOException {
    if (hasForkedBefore(known)) {
      discardDataAndHalt("that of the voters who replaced its own");
    }
    DurableFiles.replace(dir.resolve("myid"), Long.toString(id).getBytes(UTF_8));
    Path file = dir.resolve("zoo.cfg");
    long saved = savedVersion();
    Path voters = dir.resolve(LIST + Long.toHexString(Math.max(saved, known.version())));
    if (saved <= known.version()) {
      DurableFiles.replace(voters, String.join("\n", known.servers()).getBytes(UTF_8));
    }
    if (saved < known.version()) {
      Files.deleteIfExists(dir.resolve(ACCEPTED_LIST));
    }
    String settings =
        SETTINGS.formatted(maxSessionMillis, tls)
            + "dataDir="
            + escaped(dir)
            + "\ndynamicConfigFile="
            + escaped(voters)
            + "\n";
    DurableFiles.replace(file, settings.getBytes(UTF_8));
    try {
      return parse(file);
    } catch (IOException e) {
      // All else has just been written, so a malformed line is one of the accepted list.
      if (saved > known.version() || Throwables.getRootCause(e) instanceof IOException) {
        throw e;
      }
      LOG.warn("Deleting {}, which is damaged: {}", dir.resolve(ACCEPTED_LIST), e.toString());
      Files.deleteIfExists(dir.resolve(ACCEPTED_LIST));
      return parse(file);
    }
  }

  /** ZooKeeper reads its settings as properties, in Latin-1. */
  private static String escaped(Path path) {
    return path.toString()
        .chars()
        .mapToObj(
            c -> c > ' ' && c <= '~' && c != '\\' ? Character.toString(c) : "\\u%04x".formatted(c))
        .collect(joining());
  }

  /** The version of the last list that this voter knew to be committed, or -1. */
  private long savedVersion() throws IOException {
    return DurableFiles.names(dir, Pattern.quote(LIST) + "\\p{XDigit}+").stream()
        .mapToLong(name -> Long.parseLong(name.substring(LIST.length()), 16))
        .max()
        .orElse(-1);
  }

  private QuorumPeerConfig parse(Path file) throws IOException {
    try {
      QuorumPeerConfig config = tls ? new SecureClientPortConfig() : new QuorumPeerConfig();
      config.parse(file.toString());
      return config;
    } catch (QuorumPeerConfig.ConfigException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** ZooKeeper does not sync most snapshots, yet refuses to start without one. */
  void sync() {
    try {
      Path data = dir.resolve(DATA);
      try (Stream<Path> files = Files.list(data)) {
        for (Path file : files.toList()) {
          syncIfThere(file);
        }
      }
      for (Path folder : List.of(data, dir, dir.getParent(), dir.getParent().getParent())) {
        DurableFiles.sync(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void syncIfThere(Path file) throws IOException {
    try {
      DurableFiles.sync(file);
    } catch (NoSuchFileException e) {
      // A temporary file of ZooKeeper's.
    }
  }

  /** ZooKeeper's own purge runs hourly at best, too seldom for a small disk. */
  public void purge() throws IOException {
    sync();
    PurgeTxnLog.purge(dir.toFile(), dir.toFile(), SNAPSHOTS_KEPT);
  }

  /** In one step, so that the next start finds all of the voter's data or none. */
  public void discardDataAndHalt(String differsFrom) {
    Path kept = dir.resolve("differed");
    LOG.error(
        "This voter's tree differs from {}. It will copy the leader's. Its files are kept in {}: please report this",
        differsFrom,
        kept);
    try {
      DurableFiles.deleteTree(kept);
      Files.move(dir.resolve(DATA), kept);
    } catch (IOException e) {
      LOG.error("Could not move the voter's files: check the disk", e);
    }
    Runtime.getRuntime().halt(1);
  }

  public void delete() throws IOException {
    DurableFiles.deleteTree(dir);
  }
}
