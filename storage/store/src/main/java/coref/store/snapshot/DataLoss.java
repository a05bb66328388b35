package coref.store.snapshot;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The ledgers that a snapshot or the next epoch needs, and of which no copy can be read. The
 * distributor stores this beside the epoch pointer, so that every gateway can report it.
 *
 * @param epoch of that snapshot
 * @param ledgers those that cannot be made again come first
 */
public record DataLoss(long epoch, List<LostLedger> ledgers) {
  public static final DataLoss NONE = new DataLoss(0, List.of());

  /** So that it fits in a znode. */
  private static final int MAX_STORED = 4_000;

  private static final String DOWN_NODES = "downNodes";
  private static final String NODE_LISTS = "nodeLists";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** What a ledger held. */
  public enum Kind {
    /** Acknowledged mentions and decisions that no snapshot has yet. */
    LOG,
    /** A segment of {@link TableFamily#RECORD}. */
    RECORD,
    /** A model of an earlier release that has the only copy of its learned weights. */
    WEIGHTS,
    /** A segment of another family, or any other model. */
    DERIVED,
    /** An archive of the audit trail. No epoch needs it. */
    AUDIT;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * @param shard that of a segment, or else null
   * @param mentions how many wait in a ledger of the log, or else null
   * @param downNodes the nodes that may still have a copy: they are down, or their disk fails the
   *     read. With none, it is lost
   */
  public record LostLedger(
      long id, Kind kind, Integer shard, Long mentions, List<String> downNodes) {}

  /**
   * An operator's consent to go on without the ledgers of one {@link DataLoss}.
   *
   * @param damage its {@link #fingerprint}
   * @param goneNodes those that the operator has given up. It covers no ledger that another node
   *     may have
   */
  public record SalvageConsent(long damage, List<String> goneNodes) {
    public static final SalvageConsent NONE = new SalvageConsent(0, List.of());

    public boolean covers(DataLoss found) {
      return damage == found.fingerprint() && goneNodes.containsAll(found.awaitedNodes());
    }

    public byte[] toBytes() throws IOException {
      return JSON.writeValueAsBytes(this);
    }

    /** One of an older version names no nodes, and has to be given again. */
    public static SalvageConsent fromBytes(byte[] bytes) throws IOException {
      JsonNode json = JSON.readTree(bytes);
      return json.has("goneNodes") ? JSON.treeToValue(json, SalvageConsent.class) : NONE;
    }
  }

  public DataLoss {
    ledgers =
        ledgers.stream()
            .sorted(Comparator.comparing(LostLedger::kind).thenComparingLong(LostLedger::id))
            .toList();
  }

  /**
   * What still holds of this at that snapshot. An epoch can succeed without reading a lost segment
   * of the record, so only a salvage ends that loss.
   */
  public DataLoss ifCurrentAt(Manifest newest) {
    if (epoch >= newest.epoch()) {
      return this;
    }
    Provenance.SalvageInfo last = newest.provenance().salvage();
    boolean salvaged = last != null && last.epoch() > epoch;
    return new DataLoss(newest.epoch(), ledgers)
        .only(kind -> kind == Kind.AUDIT || (kind == Kind.RECORD && !salvaged));
  }

  /** The part that the epoch after that snapshot has to deal with. */
  public DataLoss ofEpochsAfter(Manifest newest) {
    return ifCurrentAt(newest).only(kind -> kind != Kind.AUDIT);
  }

  public DataLoss only(Predicate<Kind> wanted) {
    List<LostLedger> some = ledgers.stream().filter(ledger -> wanted.test(ledger.kind)).toList();
    return some.isEmpty() ? NONE : new DataLoss(epoch, some);
  }

  /** Those that cannot be made again. Epochs wait for them. */
  public List<LostLedger> irreplaceable() {
    return only(kind -> kind != Kind.DERIVED && kind != Kind.AUDIT).ledgers;
  }

  /** Whether any of it stays listed until an operator gives it up. */
  public boolean needsSalvage() {
    return ledgers.size() > count(Kind.DERIVED);
  }

  /** The nodes whose return might bring back a ledger that cannot be made again. */
  public List<String> awaitedNodes() {
    return only(kind -> kind != Kind.DERIVED).ledgers.stream()
        .flatMap(ledger -> ledger.downNodes.stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** The ids of those that are blobs, and not streams of the log. */
  public Set<Long> blobs() {
    return ledgers.stream().filter(it -> it.kind != Kind.LOG).map(LostLedger::id).collect(toSet());
  }

  public long count(Kind kind) {
    return ledgers.stream().filter(ledger -> ledger.kind == kind).count();
  }

  /** Names the snapshot and its {@link #irreplaceable} ledgers, as far as they are stored. */
  public long fingerprint() {
    ByteWriter ids = new ByteWriter().varint(epoch);
    irreplaceable().stream().limit(MAX_STORED).forEach(ledger -> ids.fixed64(ledger.id));
    return Hashes.of(ids.toBytes());
  }

  /** What has happened and what to do about it, for an operator. */
  public String advice() {
    if (!needsSalvage()) {
      return "No copy can be read of %d ledgers of derived data. It is being made again."
          .formatted(ledgers.size());
    }
    String what = "";
    if (count(Kind.WEIGHTS) > 0) {
      what +=
          "No copy can be read of the model, and only it has the weights that `coref tune` has learned, so the upgrade waits. After a salvage, learn them again. ";
    }
    if (count(Kind.LOG) + count(Kind.RECORD) > 0) {
      what +=
          "No copy can be read of %d ledgers of the log and %d segments of the record, so epochs wait. "
              .formatted(count(Kind.LOG), count(Kind.RECORD));
    }
    if (count(Kind.AUDIT) > 0) {
      what +=
          "No copy can be read of %d archives of the audit trail. ".formatted(count(Kind.AUDIT));
    }
    return awaitedNodes().isEmpty()
        ? what + "Put a disk with them back, or run `coref salvage` to go on without them."
        : what
            + "Start the nodes %s, or mend their disks. If they are gone for good, run `coref salvage --nodes-are-gone`."
                .formatted(awaitedNodes());
  }

  /** Each list of nodes is stored once, since thousands of files may name the same hundreds. */
  public byte[] toBytes() throws IOException {
    Map<List<String>, Integer> lists = new LinkedHashMap<>();
    ObjectNode json = JSON.createObjectNode().put("epoch", epoch);
    ArrayNode stored = json.putArray("ledgers");
    for (LostLedger ledger : ledgers.stream().limit(MAX_STORED).toList()) {
      ObjectNode entry = JSON.valueToTree(ledger);
      if (!ledger.downNodes.isEmpty()) {
        entry.put(DOWN_NODES, lists.computeIfAbsent(ledger.downNodes, absent -> lists.size()));
      }
      stored.add(entry);
    }
    if (!lists.isEmpty()) {
      json.set(NODE_LISTS, JSON.valueToTree(lists.keySet()));
    }
    return JSON.writeValueAsBytes(json);
  }

  public static DataLoss fromBytes(byte[] bytes) throws IOException {
    ObjectNode json = JSON.readValue(bytes, ObjectNode.class);
    JsonNode lists = json.remove(NODE_LISTS);
    for (JsonNode entry : json.path("ledgers")) {
      if (entry.path(DOWN_NODES).isInt()) {
        ((ObjectNode) entry).set(DOWN_NODES, lists.get(entry.path(DOWN_NODES).asInt()));
      }
    }
    return JSON.treeToValue(json, DataLoss.class);
  }
}
