package coref.workers.executor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Packet;
import coref.rpc.RpcClient.PeerAddress;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Parcel;
import coref.workers.protocol.ParcelPacker;
import coref.workers.protocol.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four nodes in two rows, whose mail all takes two hops. Node 1 relays from 0 to 1 and 3. */
class BatchesTest {
  private static final int SHARDS = 8;
  private static final int OWN_PARCEL_BYTES = 1000;
  private static final View VIEW = view(shard -> shard % 4);

  private static View view(IntUnaryOperator runner) {
    int[] runners = IntStream.range(0, SHARDS).map(runner).toArray();
    return new View(
        new View.Id(1, 1, 1),
        IntStream.range(0, 4).mapToObj(node -> new PeerAddress("n" + node, 1)).toList(),
        2,
        runners,
        1,
        new ExchangeSettings(1, 1, OWN_PARCEL_BYTES, 1 << 20, 1 << 30));
  }

  private static List<Packet> oneForEachShard(int bytes) {
    return IntStream.range(0, SHARDS)
        .mapToObj(to -> new Packet(0, to, 1, to, new byte[bytes]))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<Parcel> packed(int bytes) {
    List<Parcel> parcels = new ArrayList<>();
    new ParcelPacker(VIEW, 0).pack(oneForEachShard(bytes), parcels::add);
    return parcels;
  }

  private static Batches sorted(List<Parcel> parcels, IntUnaryOperator nextNode) {
    Batches batches = new Batches(new Peers(VIEW, 1, null), nextNode);
    parcels.forEach(parcel -> batches.add(parcel, (full, node) -> assertThat(full).isNull()));
    return batches;
  }

  private static List<Integer> shardsOfPackets(List<Parcel> parcels) {
    List<Packet> packets = new ArrayList<>();
    for (Parcel parcel : parcels) {
      parcel.forEachPacket(
          (to, bytes, from, length) ->
              Mail.decode(Arrays.copyOfRange(bytes, from, from + length), packets));
    }
    return packets.stream().map(Packet::to).toList();
  }

  @Test
  void aRelayPassesANodesParcelOnUnopened() {
    List<Parcel> parcels = packed(OWN_PARCEL_BYTES);

    assertThat(parcels.get(3).recipients()).containsExactly(3, 7);
    assertThat(parcels.get(3).bytes()).hasSizeLessThan(OWN_PARCEL_BYTES / 10);
    assertThat(sorted(parcels, VIEW::runner).take(3)).singleElement().isSameAs(parcels.get(3));
  }

  @Test
  void smallSharesTravelTogetherAsFarAsTheirRelay() {
    List<Parcel> parcels = packed(10);

    assertThat(parcels.get(2).recipients()).containsExactly(1, 3, 5, 7);
    assertThat(shardsOfPackets(sorted(parcels, VIEW::runner).take(3))).containsExactly(3, 7);
  }

  @Test
  void aReplaySendsOnlyTheMovedShardsPartOfAParcel() {
    Batches batches = sorted(packed(OWN_PARCEL_BYTES), to -> to == 7 ? 2 : Batches.NOWHERE);

    assertThat(shardsOfPackets(batches.take(2))).containsExactly(7);
    assertThat(batches.bytesFor(3)).isZero();
  }

  @Test
  void theDigestFollowsThePacketsAndNotTheirParcels() {
    long digest = new ParcelPacker(VIEW, 0).pack(oneForEachShard(10), parcel -> {});
    ParcelPacker elsewhere = new ParcelPacker(view(shard -> shard / 2), 3);

    assertThat(elsewhere.pack(oneForEachShard(10), parcel -> {})).isEqualTo(digest);
    assertThat(elsewhere.pack(oneForEachShard(11), parcel -> {})).isNotEqualTo(digest);
  }
}
