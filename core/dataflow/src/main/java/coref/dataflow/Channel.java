package coref.dataflow;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * One kind of message between stages: a name, a type and its encoding. Declare it as a constant
 * beside that type, and list it in the {@link Channels} of the stages that send or read it.
 *
 * <p>A packet names its channel by a hash of the name, so no list has to hand out numbers. Neither
 * is ever stored.
 */
public final class Channel<T> {
  /** Three bytes in a packet's header. */
  private static final int NUMBER_BITS = 21;

  private static final Map<Integer, String> NAMES = new ConcurrentHashMap<>();

  private final String name;
  final int number;
  final BiConsumer<T, ByteWriter> encoder;
  final Function<ByteReader, T> decoder;

  private Channel(String name, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    this.name = name;
    this.number = numberOf(name);
    this.encoder = encoder;
    this.decoder = decoder;
    String other = NAMES.putIfAbsent(number, name);
    if (other != null) {
      throw new IllegalArgumentException(
          "The channels %s and %s have the same number. Rename one".formatted(other, name));
    }
  }

  /** No other channel may have the name. */
  public static <T> Channel<T> of(
      String name, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    return new Channel<>(name, encoder, decoder);
  }

  /** For messages that say nothing but their key. */
  public static Channel<Void> ofKeys(String name) {
    return of(name, (none, out) -> {}, in -> null);
  }

  /** For an id or a hash, which takes all eight bytes. */
  public static Channel<Long> ofLong(String name) {
    return of(name, (value, out) -> out.fixed64(value), ByteReader::fixed64);
  }

  public static Channel<long[]> ofLongs(String name) {
    return of(name, (values, out) -> out.longs(values), ByteReader::longs);
  }

  public static Channel<byte[]> ofBytes(String name) {
    return of(name, (bytes, out) -> out.bytes(bytes), ByteReader::bytes);
  }

  public static Channel<String> ofString(String name) {
    return of(name, (text, out) -> out.string(text), ByteReader::string);
  }

  public String name() {
    return name;
  }

  static int numberOf(String name) {
    return (int) (Hashes.of(name) >>> (Long.SIZE - NUMBER_BITS));
  }

  /** The number itself, if this process has not loaded the channel's class. */
  static String nameOf(int number) {
    return NAMES.getOrDefault(number, "#" + number);
  }

  @Override
  public String toString() {
    return name;
  }
}
