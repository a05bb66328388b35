import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.RequestRecord;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.TxnLog;
import org.apache.zookeeper.txn.MultiTxn;
import org.apache.zookeeper.txn.Txn;

/** Counts the transactions in a voter's logs, by the first znode that each one changes. */
public final class Transactions {
  /** FOLDER FROM TO, with both times in milliseconds since 1970. */
  public static void main(String[] args) throws IOException {
    long from = Long.parseLong(args[1]);
    long to = Long.parseLong(args[2]);
    Map<String, LongSummaryStatistics> bytes = new TreeMap<>();
    Map<Long, Integer> byTenSeconds = new TreeMap<>();
    try (TxnLog.TxnIterator log = new FileTxnLog(new File(args[0])).read(0)) {
      for (boolean more = log.getHeader() != null; more; more = log.next()) {
        if (from <= log.getHeader().getTime() && log.getHeader().getTime() < to) {
          byTenSeconds.merge((log.getHeader().getTime() - from) / 10_000, 1, Integer::sum);
          Record txn = log.getTxn();
          byte[] body = txn == null ? new byte[0] : RequestRecord.fromRecord(txn).readBytes();
          Txn first =
              txn instanceof MultiTxn multi
                  ? firstChange(multi)
                  : new Txn(log.getHeader().getType(), body);
          for (String source : new String[] {"all", sourceOf(first)}) {
            bytes.computeIfAbsent(source, any -> new LongSummaryStatistics()).accept(body.length);
          }
        }
      }
    }
    double seconds = (to - from) / 1e3;
    System.out.printf("%9s %9s %12s  in %.0f s%n", "count", "a second", "bytes", seconds);
    bytes.forEach(
        (source, of) ->
            System.out.printf(
                "%9d %9.1f %12d  %s%n", of.getCount(), of.getCount() / seconds, of.getSum(), source));
    System.out.println("transactions in each ten seconds: " + byTenSeconds.values());
  }

  private static Txn firstChange(MultiTxn multi) {
    return multi.getTxns().stream()
        .filter(txn -> txn.getType() != OpCode.check)
        .findFirst()
        .orElse(multi.getTxns().get(0));
  }

  private static String sourceOf(Txn txn) throws IOException {
    String kind = Request.op2String(txn.getType());
    if (txn.getType() < 0) {
      return kind; // An error, or the start or end of a session.
    }
    String path =
        BinaryInputArchive.getArchive(new ByteArrayInputStream(txn.getData())).readString("path");
    return kind + " " + path.replaceAll("/[^/]*[0-9][^/]*", "/*");
  }
}
