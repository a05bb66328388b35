package coref.workers.protocol;

import coref.dataflow.Packet;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Packs a task's mail, as a rule into parcels for one node each. A later view may route a parcel
 * differently, which costs only the work of opening it. See journal/parcels.md.
 *
 * @param self the packing node's place in the view
 */
public record ParcelPacker(View view, int self) {
  /**
   * Empties the list, so that each packet can be collected once it is copied.
   *
   * @return a digest of the packets, which does not depend on the view
   */
  public long pack(List<Packet> packets, Consumer<Parcel> parcels) {
    long digest = 0;
    ByteWriter out = new ByteWriter();
    for (List<Packet> group : takeGroups(packets)) {
      boolean compress = view.compresses() && view.runner(group.get(0).to()) != self;
      for (int i = 0; i < group.size(); i++) {
        int start = out.size();
        Mail.write(group.set(i, null), out);
        digest += Mail.checksum(out.array(), start, out.size());
        if (out.size() >= view.settings.batchBytes() || i == group.size() - 1) {
          parcels.accept(Parcel.of(out.toBytes(), compress));
          out.clear();
        }
      }
    }
    return digest;
  }

  /** For packets that were taken out of other parcels. */
  public Parcel repack(byte[] packets) {
    return Parcel.of(packets, view.compresses());
  }

  /**
   * Where all mail takes two hops, a node's share may be too small to compress well. Such shares
   * are grouped by their relay. Each node begins with another, or all would send to the same one.
   */
  private List<List<Packet>> takeGroups(List<Packet> packets) {
    int nodes = view.nodes.size();
    long[] bytesTo = new long[nodes];
    packets.forEach(packet -> bytesTo[view.runner(packet.to())] += packet.bytes().length);
    Map<Integer, List<Packet>> groups = new TreeMap<>();
    for (Packet packet : packets) {
      int node = view.runner(packet.to());
      boolean shared =
          view.relaysAll() && node != self && bytesTo[node] < view.settings.directBytes();
      int group = shared ? nodes + distanceTo(view.relay(self, node)) : distanceTo(node);
      groups.computeIfAbsent(group, any -> new ArrayList<>()).add(packet);
    }
    packets.clear();
    return List.copyOf(groups.values());
  }

  private int distanceTo(int node) {
    return Math.floorMod(node - self, view.nodes.size());
  }
}
