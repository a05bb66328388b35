package coref.workers.protocol;

import com.google.common.base.Throwables;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.Serializable;
import org.apache.commons.lang3.SerializationUtils;

/**
 * Java serialization of stages, and of the exceptions that they throw. Reading accepts only our own
 * classes and plain values, so no library on the class path can be made to run through it.
 */
public final class ObjectCodec {
  private static final ObjectInputFilter VALUES =
      ObjectInputFilter.Config.createFilter(
          "maxdepth=200;coref.**;java.lang.*;java.lang.invoke.SerializedLambda;java.time.*;"
              + "java.util.*;com.google.common.collect.*;it.unimi.dsi.fastutil.**;!*");

  private ObjectCodec() {}

  public static byte[] write(Serializable value) {
    return SerializationUtils.serialize(value);
  }

  /** Subclasses of the type are accepted too, wherever they are declared. */
  public static <T> T read(byte[] bytes, Class<T> type) {
    try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      in.setObjectInputFilter(
          next ->
              next.serialClass() != null && type.isAssignableFrom(next.serialClass())
                  ? ObjectInputFilter.Status.ALLOWED
                  : check(next));
      return type.cast(in.readObject());
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalArgumentException(
          "cannot read a " + type.getSimpleName() + ": " + Throwables.getRootCause(e));
    }
  }

  private static ObjectInputFilter.Status check(ObjectInputFilter.FilterInfo next) {
    ObjectInputFilter.Status status = VALUES.checkInput(next);
    if (status == ObjectInputFilter.Status.REJECTED) {
      // The stream's own exception would not name the class.
      throw new SecurityException(next.serialClass() + " is not accepted from other nodes");
    }
    return status;
  }
}
