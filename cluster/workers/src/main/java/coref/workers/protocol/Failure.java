package coref.workers.protocol;

import com.google.common.base.Throwables;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.apache.commons.lang3.SerializationException;

/**
 * Why an order was not carried out.
 *
 * @param node the place in the view of the node that is blamed
 * @param reporter the place of the node that blames it, or {@link #DISTRIBUTOR}
 * @param thrown a task's serialized exception; else empty
 */
public record Failure(Kind kind, int node, int reporter, String message, byte[] thrown) {
  public static final int DISTRIBUTOR = -1;

  public enum Kind {
    /** A call to the node has failed. The fault may as well be the reporter's. */
    UNREACHABLE,
    /** It has not answered a ping for a short while, and may well return. */
    SILENT,
    /** The distributor has changed the view, and waits no longer. Nobody is blamed. */
    WITHDRAWN,
    /** The node does not have the attempt, as after a restart, or runs another version. */
    REFUSED,
    /** The node knows a later distributor. */
    DEPOSED,
    INPUT_OUTPUT,
    BUG
  }

  public static Failure of(Kind kind, int node, int reporter, String message) {
    return new Failure(kind, node, reporter, message, new byte[0]);
  }

  /** A node's refusal. Its caller knows its place, and fills that in. */
  public static Failure ofCallee(Kind kind, String message) {
    return of(kind, DISTRIBUTOR, DISTRIBUTOR, message);
  }

  /** What a node's own task, or its spilling, has thrown. */
  public static Failure thrownOn(int node, Throwable wrapped) {
    Throwable thrown = unwrap(wrapped);
    boolean io = Throwables.getCausalChain(thrown).stream().anyMatch(IOException.class::isInstance);
    byte[] serialized;
    try {
      serialized = ObjectCodec.write(thrown);
    } catch (SerializationException e) {
      serialized = new byte[0];
    }
    return new Failure(
        io ? Kind.INPUT_OUTPUT : Kind.BUG, node, node, thrown.toString(), serialized);
  }

  static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  /** Whether the node may have died. */
  public boolean isLoss() {
    return kind == Kind.UNREACHABLE || kind == Kind.SILENT;
  }

  /** The exception that a task threw, or null if there is none that can be read. */
  public Throwable cause() {
    try {
      return thrown.length == 0 ? null : ObjectCodec.read(thrown, Throwable.class);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  Failure answeredBy(int callee) {
    return node == DISTRIBUTOR ? new Failure(kind, callee, callee, message, thrown) : this;
  }

  void writeTo(ByteWriter out) {
    out.varint(kind.ordinal()).signed(node).signed(reporter).string(message).bytes(thrown);
  }

  static Failure read(ByteReader in) {
    return new Failure(
        Kind.values()[in.count()], (int) in.signed(), (int) in.signed(), in.string(), in.bytes());
  }
}
