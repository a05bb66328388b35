package coref.dataflow;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * One kind of result that tasks return to the distributor: a name, a type and its encoding. It is
 * to the distributor what a {@link Channel} is to the next stage. Declare it as a constant beside
 * the stage. A task's reports must not grow with the corpus or the day.
 */
public final class Report<T> {
  private static final Set<String> NAMES = ConcurrentHashMap.newKeySet();

  final String name;
  final BiConsumer<T, ByteWriter> encoder;
  final Function<ByteReader, T> decoder;

  private Report(String name, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    if (!NAMES.add(name)) {
      throw new IllegalArgumentException("Two reports are named %s. Rename one".formatted(name));
    }
    this.name = name;
    this.encoder = encoder;
    this.decoder = decoder;
  }

  /** No other report may have the name. The decoder's input ends where the value does. */
  public static <T> Report<T> of(
      String name, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    return new Report<>(name, encoder, decoder);
  }

  public static Report<Long> ofLong(String name) {
    return of(name, (value, out) -> out.fixed64(value), ByteReader::fixed64);
  }

  public static Report<long[]> ofLongs(String name) {
    return of(name, (values, out) -> out.longs(values), ByteReader::longs);
  }

  public static Report<byte[]> ofBytes(String name) {
    return of(name, (bytes, out) -> out.bytes(bytes), ByteReader::bytes);
  }

  public static Report<String> ofString(String name) {
    return of(name, (text, out) -> out.string(text), ByteReader::string);
  }

  @Override
  public String toString() {
    return name;
  }
}
