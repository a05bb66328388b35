package coref.workers;

import coref.dataflow.Stage;
import coref.dataflow.codec.Hashes;
import coref.store.snapshot.Manifest;
import coref.store.worker.EarlySegments;
import coref.workers.protocol.ObjectCodec;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hashes by which two distributors recognize the same work. A stage's serialized bytes would not
 * do: they tell a list that was built from one that was read, and shared objects from equal ones.
 * Whatever is neither a record nor a collection is still compared so, which at worst repeats work.
 */
final class Fingerprints {
  /** Each distributor stores its own copy of a model, so only the version counts. */
  private static final Pattern MODEL_ADDRESS = Pattern.compile("-?\\d+:([0-9a-f]{12,16})");

  private Fingerprints() {}

  static long of(Manifest base) {
    long hash = Hashes.of(base.sharding().shards(), base.sharding().keyParts());
    return Hashes.of(hash, base.stacks().digest());
  }

  static long of(Stage stage) {
    return ofValue(stage);
  }

  private static long ofValue(Object value) {
    // A request follows the free space, which each distributor measures anew, and changes no
    // result.
    if (value == null || value instanceof EarlySegments.Request) {
      return 0;
    } else if (value instanceof String text) {
      Matcher address = MODEL_ADDRESS.matcher(text);
      return Hashes.of(address.matches() ? address.group(1) : text);
    } else if (value instanceof Number || value instanceof Boolean) {
      return Hashes.of(value.toString());
    } else if (value instanceof Enum<?> constant) {
      return Hashes.of(constant.name());
    } else if (value instanceof Record fields) {
      return ofFields(fields);
    } else if (value instanceof Collection<?> items) {
      return items.stream().mapToLong(Fingerprints::ofValue).reduce(items.size(), Hashes::of);
    } else if (value instanceof Map<?, ?> map) {
      return Hashes.of(ofValue(map.keySet()), ofValue(map.values()));
    }
    return Hashes.of(ObjectCodec.write((Serializable) value));
  }

  private static long ofFields(Record value) {
    long hash = Hashes.of(value.getClass().getName());
    for (Field field : value.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        try {
          hash = Hashes.of(hash, ofValue(field.get(value)));
        } catch (IllegalAccessException e) {
          throw new LinkageError(field.toString(), e);
        }
      }
    }
    return hash;
  }
}
