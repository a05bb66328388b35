package coref.replication.replicas;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.store.snapshot.EpochNumbers;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Names an immutable file, and says enough to check a copy of it.
 *
 * @param id is never given to another file. It tells the epoch that the file was written for
 * @param checksum the CRC-32C of all its bytes
 */
public record BlobFile(long id, long bytes, int checksum) {
  private static final int BUFFER_BYTES = 64 << 10;

  public static BlobFile of(Segment segment) {
    return new BlobFile(segment.blob(), segment.bytes(), segment.checksum());
  }

  /** Describes the bytes that are at the path now. */
  public static BlobFile of(long id, Path path) throws IOException {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, Files.size(path) + 1)];
    long length = 0;
    try (InputStream in = Files.newInputStream(path)) {
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        crc.update(buffer, 0, count);
        length += count;
      }
    }
    return new BlobFile(id, length, (int) crc.getValue());
  }

  /** Whether the file was written for a later epoch. Uploads and archives belong to none. */
  public static boolean isAfter(long id, long epoch) {
    return LedgerIds.epochOf(id) > epoch && belongsToAnEpoch(id);
  }

  public static boolean belongsToAnEpoch(long id) {
    return LedgerIds.epochOf(id) <= EpochNumbers.LAST;
  }

  /** Whether the path has exactly this file's bytes. */
  public boolean isAt(Path path) throws IOException {
    return Files.size(path) == bytes && equals(of(id, path));
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.fixed64(id).varint(bytes).fixed32(checksum);
  }

  public static BlobFile read(ByteReader in) {
    return new BlobFile(in.fixed64(), in.varint(), in.fixed32());
  }
}
