package coref.config;

import static coref.common.EpochOptions.DEFAULT_AUTO_SPLIT_MENTIONS;
import static coref.common.EpochOptions.DEFAULT_ERASURE_DEADLINE;
import static coref.common.EpochOptions.DEFAULT_IDLE_DELAY;
import static coref.common.EpochOptions.parseAutoSplit;
import static coref.common.EpochOptions.parseIdleDelay;
import static coref.config.NodeConfig.REPLICATION_FACTOR;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.common.DurableFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * All that a node and its children are told. The supervisor saves it in the node's folder, and
 * gives each child that folder as its first argument.
 *
 * @param id the node's name, unique in the cluster
 * @param seeds the nodes that found the cluster, the same on every node. Later they are only a way
 *     to find it
 * @param shards how many shards the cluster has, if it is new
 * @param memoryMb for all of the node's processes together
 * @param lostAfterSeconds how long a node may be away before it is replaced
 * @param settings for the roles above this module, such as TLS and retention
 */
public record NodeConfig(
    String id,
    String dir,
    NodeAddress address,
    List<NodeAddress> seeds,
    String secretFile,
    int shards,
    int cores,
    int memoryMb,
    int lostAfterSeconds,
    Map<String, String> settings) {

  /** Each mention is kept on this many nodes, so no cluster is smaller. */
  public static final int REPLICATION_FACTOR = 3;

  /** The setting that names the node's rack or zone. */
  public static final String ZONE = "zone";

  private static final long MIN_PASS_MENTIONS = 50_000;
  private static final int USUAL_MB_PER_CORE = 4096;
  private static final String FILE = "node.json";
  private static final int SHARDS_PER_TIMEOUT_STEP = 256;
  private static final int MAX_TIMEOUT_FACTOR = 4;

  public NodeConfig {
    if (!id.matches("[A-Za-z0-9][A-Za-z0-9._-]*")) {
      throw new BadInputException(
          "The node's id is \"%s\"; use letters, digits, dots, dashes and underscores."
              .formatted(id));
    }
    requireUsable(dir);
    if (new HashSet<>(seeds).size() != seeds.size() || seeds.size() < REPLICATION_FACTOR) {
      throw new BadInputException(
          "The seeds are %s; name at least %d different nodes, since each mention is kept on %d. For one process, use `coref serve`."
              .formatted(seeds, REPLICATION_FACTOR, REPLICATION_FACTOR));
    }
    parseIdleDelay(settings.getOrDefault("idle-search", DEFAULT_IDLE_DELAY));
    erasureDeadlineIn(settings);
    autoSplitMentionsIn(settings);
    keepsRebuildReserveIn(settings);
    derivedCopiesIn(settings);
    if (settings.containsKey(ZONE) && !settings.get(ZONE).matches("[A-Za-z0-9][A-Za-z0-9._-]*")) {
      throw new BadInputException(
          "The zone is \"%s\"; use letters, digits, dots, dashes and underscores."
              .formatted(settings.get(ZONE)));
    }
    seeds = List.copyOf(seeds);
    settings = Map.copyOf(settings);
  }

  /** BookKeeper takes lists of folders, and would write outside this one. */
  public static void requireUsable(String dir) {
    if (dir.contains(",")) {
      throw new BadInputException(
          dir + " has a comma in its path, which a node's folder cannot; choose another.");
    }
  }

  public static NodeConfig load(Path dir) throws IOException {
    return read(dir.resolve(FILE));
  }

  public static NodeConfig read(Path file) throws IOException {
    try {
      return new ObjectMapper().readValue(file.toFile(), NodeConfig.class);
    } catch (FileNotFoundException | JsonProcessingException e) {
      if (e.getCause() instanceof BadInputException refused) {
        throw new BadInputException(file + ": " + refused.getMessage());
      }
      throw new BadInputException(
          "%s does not hold a node's settings, as docs/deploy.md describes them: %s"
              .formatted(file, e.getMessage()));
    }
  }

  public void save() throws IOException {
    write(path(FILE));
  }

  public void write(Path file) throws IOException {
    DurableFiles.replace(
        file, new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  /** A file or folder inside the node's folder. */
  public Path path(String name) {
    return Path.of(dir, name);
  }

  /** The local copies of segments, which the executor and the shard server share. */
  public Path segments() {
    return path("segments");
  }

  /** Where clients reach this node. */
  public String url() {
    return (setting("tls-cert").isPresent() ? "https://" : "http://")
        + address.hostAndPort(NodePort.HTTP);
  }

  public ClusterSecret secret() throws IOException {
    return ClusterSecret.read(Path.of(secretFile));
  }

  /** The machines that may fail together with this one. Empty if it names none. */
  public String zone() {
    // Zones let a cluster outlast the loss of a whole rack: six nodes lost nothing with one zone
    // killed. Off, since only the operator knows which machines fail together. Name them if there
    // are three or more. See journal/zones.md.
    return setting(ZONE).orElse("");
  }

  /** Whether ingest leaves the disk space free that an upgrade or a salvage needs. */
  public boolean keepsRebuildReserve() {
    return keepsRebuildReserveIn(settings);
  }

  private static boolean keepsRebuildReserveIn(Map<String, String> settings) {
    // With "off", a disk takes about a third more mentions. That is not the default, since an
    // upgrade, a purge or a salvage then has to wait for more disk. Choose it if you can add disk
    // or nodes at short notice. See journal/room-for-a-rebuild.md.
    String value = settings.getOrDefault("rebuild-reserve", "on");
    if (!value.matches("on|off")) {
      throw new BadInputException(
          "rebuild-reserve is \"%s\"; expected \"on\" or \"off\".".formatted(value));
    }
    return value.equals("on");
  }

  /** How many copies derived tables have. It is absent for three, of which one can be lent. */
  public OptionalInt derivedCopies() {
    return derivedCopiesIn(settings);
  }

  private static OptionalInt derivedCopiesIn(Map<String, String> settings) {
    // With "2", epochs send two fifths less to other disks. That is not the default, since two
    // nodes that are down together can then stop the epochs and some queries. Choose it if a day's
    // time counts for more. See journal/a-third-copy-in-the-reserve.md.
    String value = settings.getOrDefault("derived-copies", "auto");
    if (!value.matches("auto|2|3")) {
      throw new BadInputException(
          "derived-copies is \"%s\"; expected \"auto\", 2 or 3.".formatted(value));
    }
    return value.equals("auto") ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(value));
  }

  public Duration lostAfter() {
    return Duration.ofSeconds(lostAfterSeconds);
  }

  /** How many mentions for each shard fill an epoch. As many again may arrive while it runs. */
  public long backlogPerShard() {
    return backlogPerShard(passMentions());
  }

  /** The same, if a pass has the memory for so many. */
  public long backlogPerShard(long passMentions) {
    return setting("backlog").map(Long::parseLong).orElse(passMentions);
  }

  /** How many mentions of a shard one pass has the memory for, with four shards to a core. */
  public long passMentions() {
    return MIN_PASS_MENTIONS * Math.max(USUAL_MB_PER_CORE, memoryMb / cores) / USUAL_MB_PER_CORE;
  }

  /**
   * By what factor sessions and leases are longer than in a small cluster. Each is kept alive by a
   * request to one of five voters, and a large network is more often slow.
   */
  public int timeoutFactor() {
    return Math.max(1, Math.min(shards / SHARDS_PER_TIMEOUT_STEP, MAX_TIMEOUT_FACTOR));
  }

  /** How long the cluster is idle before the idle search runs; null if that is switched off. */
  public Duration idleDelay() {
    return parseIdleDelay(setting("idle-search").orElse(DEFAULT_IDLE_DELAY));
  }

  /** How long the bytes of an erased mention may stay on the disks. */
  public Duration erasureDeadline() {
    return erasureDeadlineIn(settings);
  }

  private static Duration erasureDeadlineIn(Map<String, String> settings) {
    String seconds = settings.get("erasure-deadline");
    if (seconds != null && !seconds.matches("[0-9]{1,9}")) {
      throw new BadInputException(
          "erasure-deadline is \"%s\"; expected a number of seconds.".formatted(seconds));
    }
    return seconds == null ? DEFAULT_ERASURE_DEADLINE : Duration.ofSeconds(Long.parseLong(seconds));
  }

  /** How many mentions a shard must have to be split unasked. */
  public long autoSplitMentions() {
    return autoSplitMentionsIn(settings);
  }

  private static long autoSplitMentionsIn(Map<String, String> settings) {
    String value = settings.get("auto-split");
    return value == null ? DEFAULT_AUTO_SPLIT_MENTIONS : parseAutoSplit(value);
  }

  NodeConfig withShards(int count) {
    return new NodeConfig(
        id, dir, address, seeds, secretFile, count, cores, memoryMb, lostAfterSeconds, settings);
  }

  /** The same node without these settings. */
  public NodeConfig without(List<String> names) {
    Map<String, String> kept = new HashMap<>(settings);
    names.forEach(kept::remove);
    return new NodeConfig(
        id, dir, address, seeds, secretFile, shards, cores, memoryMb, lostAfterSeconds, kept);
  }

  public Optional<String> setting(String name) {
    return Optional.ofNullable(settings.get(name));
  }
}
