package coref.coordination.register;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Named parts of ZooKeeper's tree, and its voters, as they all were at one moment. Immutable. */
public final class RegisterValue {
  /** What a register holds before its first load. It has no voters, so none can confirm it. */
  public static final RegisterValue EMPTY = of(0, VoterEnsemble.initial(List.of()), Map.of());

  /**
   * What a register tells of its value.
   *
   * @param zxid the last transaction that changed any of it
   * @param hash of all of it. A transaction that is lost leaves its number to another
   */
  record Version(long zxid, HashCode hash) {}

  private record Part(HashCode hash, byte[] bytes) {}

  private final Version version;
  private final VoterEnsemble voters;
  private final SortedMap<String, Part> parts;

  private RegisterValue(long zxid, VoterEnsemble voters, SortedMap<String, Part> parts) {
    Hasher hasher = Hashing.sha256().newHasher().putString(voters.text(), UTF_8);
    parts.forEach((name, part) -> hasher.putString(name, UTF_8).putBytes(part.hash.asBytes()));
    this.version = new Version(zxid, hasher.hash());
    this.voters = voters;
    this.parts = parts;
  }

  public static RegisterValue of(long zxid, VoterEnsemble voters, Map<String, byte[]> parts) {
    SortedMap<String, Part> hashed = new TreeMap<>();
    parts.forEach((name, it) -> hashed.put(name, new Part(Hashing.sha256().hashBytes(it), it)));
    return new RegisterValue(zxid, voters, hashed);
  }

  /** The caller must not change the bytes. */
  public Optional<byte[]> part(String name) {
    return Optional.ofNullable(parts.get(name)).map(Part::bytes);
  }

  Version version() {
    return version;
  }

  VoterEnsemble voters() {
    return voters;
  }

  Map<HashCode, byte[]> partsByHash() {
    Map<HashCode, byte[]> byHash = new HashMap<>();
    parts.values().forEach(part -> byHash.put(part.hash, part.bytes));
    return byHash;
  }

  /** Leaves out the bytes of the parts that the receiver has. */
  void writeTo(ByteWriter out, Set<HashCode> known) {
    out.varint(version.zxid).string(voters.text()).varint(parts.size());
    parts.forEach(
        (name, part) -> {
          out.string(name).bytes(part.hash.asBytes());
          if (!known.contains(part.hash)) {
            out.bytes(part.bytes);
          }
        });
  }

  static RegisterValue read(ByteReader in, Map<HashCode, byte[]> known) {
    long zxid = in.varint();
    VoterEnsemble voters = VoterEnsemble.parse(in.string());
    SortedMap<String, Part> parts = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      String name = in.string();
      HashCode hash = HashCode.fromBytes(in.bytes());
      parts.put(name, new Part(hash, known.containsKey(hash) ? known.get(hash) : in.bytes()));
    }
    return new RegisterValue(zxid, voters, parts);
  }
}
