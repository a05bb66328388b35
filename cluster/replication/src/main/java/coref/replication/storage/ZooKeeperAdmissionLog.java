package coref.replication.storage;

import static coref.coordination.zookeeper.ZooKeeperClients.callRepeatable;

import com.google.common.primitives.Longs;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.Decision;
import coref.store.log.AdmissionLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Each batch is a child of one znode. That znode's version is the end of the log, and its data is
 * the number of the first batch that is not trimmed.
 */
record ZooKeeperAdmissionLog(CuratorFramework curator) implements AdmissionLog {
  private static final String ZNODE = "/coref/admitted";

  /** So many full batches fit into one of ZooKeeper's replies. */
  private static final int BATCHES_PER_READ = 16;

  private static final int MAX_TRIMMED_AT_ONCE = 1000;

  /** Comes before the ticket of a revocation. No ticket has this number. */
  private static final long REVOCATION = 0;

  private record Bounds(long first, long end) {}

  @Override
  public Tail read(long from) throws IOException {
    return callRepeatable(
        () -> {
          Bounds bounds = bounds();
          // The end can go back if two voters lose their disks.
          long first = from > bounds.end ? bounds.first : Math.max(from, bounds.first);
          List<Op> reads =
              LongStream.range(first, bounds.end).mapToObj(it -> Op.getData(znode(it))).toList();
          Map<Long, List<Entry>> batches = new TreeMap<>();
          long number = first;
          for (OpResult result : ZooKeeperClients.readAll(session(), reads, BATCHES_PER_READ)) {
            if (result instanceof OpResult.GetDataResult found) {
              batches.put(number, decode(found.getData()));
            }
            number++;
          }
          return new Tail(batches, bounds.end);
        });
  }

  @Override
  public boolean append(long end, List<Entry> batch, long trimBefore) throws IOException {
    return callRepeatable(
        () -> {
          Bounds bounds = bounds();
          if (bounds.end != end) {
            return false;
          }
          long first =
              Longs.constrainToRange(
                  trimBefore, bounds.first, Math.min(end, bounds.first + MAX_TRIMMED_AT_ONCE));
          List<Op> ops = new ArrayList<>();
          ops.add(Op.setData(ZNODE, Longs.toByteArray(first), Math.toIntExact(end)));
          ops.add(ZooKeeperClients.create(znode(end), encode(batch)));
          LongStream.range(bounds.first, first).forEach(it -> ops.add(Op.delete(znode(it), -1)));
          try {
            session().multi(ops);
            return true;
          } catch (KeeperException.BadVersionException e) {
            return false;
          }
        });
  }

  private Bounds bounds() throws IOException, KeeperException, InterruptedException {
    Stat stat = new Stat();
    try {
      byte[] first = session().getData(ZNODE, false, stat);
      return new Bounds(stat.getVersion() == 0 ? 0 : Longs.fromByteArray(first), stat.getVersion());
    } catch (KeeperException.NoNodeException e) {
      ZooKeeperClients.ensure(curator, ZNODE);
      return new Bounds(0, 0);
    }
  }

  private static byte[] encode(List<Entry> batch) {
    ByteWriter out = new ByteWriter();
    for (Entry entry : batch) {
      entry.decision().writeTo(out);
      if (entry.revokes()) {
        out.varint(REVOCATION);
      }
      out.varint(entry.ticket());
    }
    return out.toBytes();
  }

  private static List<Entry> decode(byte[] bytes) {
    List<Entry> batch = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      Decision decision = Decision.readFrom(in);
      long number = in.varint();
      boolean revokes = number == REVOCATION;
      batch.add(new Entry(decision, revokes, revokes ? in.varint() : number));
    }
    return batch;
  }

  private static String znode(long batch) {
    return ZNODE + "/" + batch;
  }

  private ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
  }
}
