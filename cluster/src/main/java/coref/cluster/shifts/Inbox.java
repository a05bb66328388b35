package coref.cluster.shifts;

import java.util.function.Consumer;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.rpc.ThreadSafeRpcEndpoint;
import scala.PartialFunction;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** Receives messages over Spark's own connections: one at a time, and each sender's in order. */
record Inbox(RpcEnv rpcEnv, Consumer<Object> reader) implements ThreadSafeRpcEndpoint {

  static RpcEndpointRef open(RpcEnv rpc, String name, Consumer<Object> reader) {
    return rpc.setupEndpoint(name, new Inbox(rpc, reader));
  }

  @Override
  public PartialFunction<Object, BoxedUnit> receive() {
    return new AbstractPartialFunction<>() {
      @Override
      public boolean isDefinedAt(Object message) {
        return true;
      }

      @Override
      public BoxedUnit apply(Object message) {
        reader.accept(message);
        return BoxedUnit.UNIT;
      }
    };
  }
}
