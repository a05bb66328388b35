package coref.distributor.checkpoint;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.snapshot.Segment;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The contents of a {@link Checkpoint}. Only the release that wrote them goes on with them, so they
 * use Java's serialization, as stages do.
 */
public final class FinishedSteps implements Serializable {
  private static final long serialVersionUID = 1L;

  private static final ObjectInputFilter VALUES =
      ObjectInputFilter.Config.createFilter("coref.**;java.lang.*;java.util.*;!*");

  private final List<String> names = new ArrayList<>();

  /** Encoded, since a caller may change the result that it was given. */
  private final List<byte[]> results = new ArrayList<>();

  /** For each series of passes, the stacks after its last. */
  private final Map<String, byte[]> stacks = new HashMap<>();

  private final Set<Long> otherBlobs = new HashSet<>();

  int size() {
    return names.size();
  }

  String name(int step) {
    return names.get(step);
  }

  Object result(int step) throws IOException {
    return decode(results.get(step));
  }

  void add(String name, Object result) throws IOException {
    results.add(encode(result));
    names.add(name);
  }

  public void keep(LongStream blobs) {
    blobs.forEach(otherBlobs::add);
  }

  /** They replace the earlier ones of that series. */
  public void keepStacks(String series, List<List<Segment>> latest) {
    ByteWriter out = new ByteWriter().varint(latest.size());
    latest.forEach(stack -> Segment.write(stack, out));
    stacks.put(series, out.toBytes());
  }

  List<List<Segment>> stacks(String series) {
    ByteReader in = new ByteReader(stacks.get(series));
    return LongStream.range(0, in.varint()).mapToObj(shard -> Segment.read(in)).toList();
  }

  Set<Long> blobs() {
    Set<Long> all = new HashSet<>(otherBlobs);
    for (String series : stacks.keySet()) {
      stacks(series).forEach(stack -> stack.forEach(segment -> all.add(segment.blob())));
    }
    return all;
  }

  byte[] toBytes() throws IOException {
    return encode(this);
  }

  static FinishedSteps fromBytes(byte[] bytes) throws IOException {
    return (FinishedSteps) decode(bytes);
  }

  private static byte[] encode(Object value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(value);
    }
    return bytes.toByteArray();
  }

  private static Object decode(byte[] bytes) throws IOException {
    try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      in.setObjectInputFilter(VALUES);
      return in.readObject();
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }
}
