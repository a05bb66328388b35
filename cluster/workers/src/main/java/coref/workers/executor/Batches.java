package coref.workers.executor;

import coref.dataflow.codec.ByteWriter;
import coref.workers.protocol.Parcel;
import coref.workers.protocol.ParcelPacker;
import coref.workers.protocol.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Parcels that wait to fill a call, by the node that they go to next. A parcel is opened only if
 * its packets part ways here.
 */
final class Batches {
  /** The next node of a packet that is not to be sent. */
  static final int NOWHERE = -1;

  private static final class Batch {
    final List<Parcel> parcels = new ArrayList<>();
    final ByteWriter loosePackets = new ByteWriter(0);
    long parcelBytes;
  }

  private final View view;
  private final ParcelPacker packer;
  private final IntUnaryOperator nextNodeOfShard;
  private final Batch[] batches;

  Batches(Peers peers, IntUnaryOperator nextNodeOfShard) {
    this.nextNodeOfShard = nextNodeOfShard;
    view = peers.view();
    packer = new ParcelPacker(view, peers.self());
    batches = new Batch[view.nodes.size()];
  }

  /**
   * @param full is given each batch that this parcel fills, with its node
   */
  void add(Parcel parcel, ObjIntConsumer<List<Parcel>> full) {
    int[] nodes = IntStream.of(parcel.recipients()).map(nextNodeOfShard).distinct().toArray();
    if (nodes.length > 1) {
      parcel.forEachPacket(this::addPacket);
    } else if (nodes[0] != NOWHERE) {
      append(batchOf(nodes[0]), parcel);
    }
    for (int node : nodes) {
      if (node != NOWHERE && bytesFor(node) >= view.settings.callBytes(batches.length)) {
        full.accept(take(node), node);
      }
    }
  }

  private void addPacket(int shard, byte[] bytes, int from, int length) {
    int node = nextNodeOfShard.applyAsInt(shard);
    if (node != NOWHERE) {
      Batch batch = batchOf(node);
      if (batch.loosePackets.raw(bytes, from, length).size() >= view.settings.batchBytes()) {
        packLoosePackets(batch);
      }
    }
  }

  private Batch batchOf(int node) {
    if (batches[node] == null) {
      batches[node] = new Batch();
    }
    return batches[node];
  }

  private static void append(Batch batch, Parcel parcel) {
    batch.parcels.add(parcel);
    batch.parcelBytes += parcel.bytes().length;
  }

  private void packLoosePackets(Batch batch) {
    if (batch.loosePackets.size() > 0) {
      append(batch, packer.repack(batch.loosePackets.toBytes()));
      batch.loosePackets.clear();
    }
  }

  /** Zero only if nothing waits for the node. */
  long bytesFor(int node) {
    Batch batch = batches[node];
    return batch == null ? 0 : batch.parcelBytes + batch.loosePackets.size();
  }

  List<Parcel> take(int node) {
    Batch batch = batchOf(node);
    batches[node] = null;
    packLoosePackets(batch);
    return batch.parcels;
  }
}
