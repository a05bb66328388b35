package coref.replication.replicas.store;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.replication.replicas.BlobFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A blob that is no segment, as its znode describes it.
 *
 * @param partChecksums one for each {@link #PART_BYTES}. An archive of the audit trail has no
 *     checks of its own, so these tell a salvage which parts of a damaged copy are sound
 */
record RegisteredBlob(BlobFile file, List<Integer> partChecksums) {
  static final int PART_BYTES = 256 << 10;

  static RegisteredBlob of(long id, Path path) throws IOException {
    List<Integer> parts = new ArrayList<>();
    CRC32C whole = new CRC32C();
    try (InputStream in = Files.newInputStream(path)) {
      for (byte[] part = in.readNBytes(PART_BYTES);
          part.length > 0;
          part = in.readNBytes(PART_BYTES)) {
        whole.update(part);
        parts.add(checksumOf(part));
      }
    }
    return new RegisteredBlob(new BlobFile(id, Files.size(path), (int) whole.getValue()), parts);
  }

  boolean hasPart(long offset, byte[] part) {
    int index = (int) (offset / PART_BYTES);
    return index < partChecksums.size() && partChecksums.get(index) == checksumOf(part);
  }

  private static int checksumOf(byte[] part) {
    CRC32C crc = new CRC32C();
    crc.update(part);
    return (int) crc.getValue();
  }

  byte[] toBytes() {
    ByteWriter out = file.writeTo(new ByteWriter()).varint(partChecksums.size());
    partChecksums.forEach(out::fixed32);
    return out.toBytes();
  }

  static RegisteredBlob fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new RegisteredBlob(
        BlobFile.read(in), Stream.generate(in::fixed32).limit(in.count()).toList());
  }
}
