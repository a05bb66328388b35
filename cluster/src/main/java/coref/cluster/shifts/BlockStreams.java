package coref.cluster.shifts;

import java.lang.reflect.Field;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.server.OneForOneStreamManager;
import org.apache.spark.network.server.RpcHandler;
import org.apache.spark.network.server.TransportServer;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;

/**
 * Has an executor's block port hand over a block by its name, in one round trip. Spark's own fetch
 * takes two: it opens the blocks, and then asks for each.
 */
final class BlockStreams extends OneForOneStreamManager {
  private final BlockManager blocks;

  private BlockStreams(BlockManager blocks) {
    this.blocks = blocks;
  }

  /** From the port's next connection on. Spark has no setting for this. */
  static void install(BlockManager blocks) {
    try {
      Object server = Doorkeeper.valueOfType(TransportServer.class, blocks.blockTransferService());
      Object handler = Doorkeeper.valueOfType(RpcHandler.class, server);
      Field streams = Doorkeeper.fieldOfType(OneForOneStreamManager.class, handler);
      streams.set(handler, new BlockStreams(blocks));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("This version of Spark serves blocks in another way", e);
    }
  }

  @Override
  public void checkAuthorization(TransportClient client, String name) {
    if (client.getClientId() == null) {
      throw new SecurityException("The peer has not logged in");
    }
  }

  @Override
  public ManagedBuffer openStream(String name) {
    return blocks.getLocalBlockData(BlockId.apply(name));
  }

  // Spark would take the name for that of a block that it has opened.

  @Override
  public void streamBeingSent(String name) {}

  @Override
  public void streamSent(String name) {}
}
