package coref.replication.audit;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.AccessStore.AuditRecord;
import coref.store.BlobStore;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What is left of an archive of the audit trail. Nothing marks where a record begins, so those can
 * be told that lead from its start to the first hole, and from the last hole to its end.
 */
final class DamagedArchive implements BlobStore.PartConsumer {
  private final ByteArrayOutputStream head = new ByteArrayOutputStream();
  private final ByteArrayOutputStream tail = new ByteArrayOutputStream();
  private long reached;

  @Override
  public void accept(long offset, byte[] bytes) {
    if (offset != reached) {
      tail.reset();
    }
    (offset == head.size() ? head : tail).writeBytes(bytes);
    reached = offset + bytes.length;
  }

  /** The archive of those records, and one that stands for the others. */
  byte[] repaired(long last) {
    List<AuditRecord> records = recordsIn(head.toByteArray(), 0, -1, last);
    long kept = records.isEmpty() ? -1 : records.get(records.size() - 1).number();
    if (kept < last) {
      List<AuditRecord> after = recordsOfTail(kept + 1, last);
      records.add(AuditRecord.inPlaceOfLost(after.isEmpty() ? last : after.get(0).number() - 1));
      records.addAll(after);
    }
    ByteWriter out = new ByteWriter();
    records.forEach(record -> out.varint(record.number()).bytes(record.bytes()));
    return out.toBytes();
  }

  /** From the first place at which records follow each other up to the last, with no byte over. */
  private List<AuditRecord> recordsOfTail(long above, long last) {
    byte[] bytes = tail.toByteArray();
    for (int from = 0; from < bytes.length; from++) {
      List<AuditRecord> records = recordsIn(bytes, from, above, last);
      ByteWriter again = new ByteWriter();
      records.forEach(record -> again.varint(record.number()).bytes(record.bytes()));
      if (from + again.size() == bytes.length && records.get(records.size() - 1).number() == last) {
        return records;
      }
    }
    return List.of();
  }

  /** For as long as they are whole, and their numbers rise. */
  private static List<AuditRecord> recordsIn(byte[] bytes, int from, long above, long last) {
    List<AuditRecord> records = new ArrayList<>();
    for (int at = from; at < bytes.length; ) {
      // Room for two numbers. What lies past the end reads as zeros.
      ByteReader in = new ByteReader(Arrays.copyOfRange(bytes, at, at + 20));
      long number;
      long length;
      try {
        number = in.varint();
        length = in.varint();
      } catch (IndexOutOfBoundsException | IllegalArgumentException notNumbers) {
        break;
      }
      at += new ByteWriter().varint(number).varint(length).size();
      if (number <= above || number > last || length <= 0 || length > bytes.length - at) {
        break;
      }
      records.add(new AuditRecord(number, Arrays.copyOfRange(bytes, at, at + (int) length)));
      at += (int) length;
      above = number;
    }
    return records;
  }
}
