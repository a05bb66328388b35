package coref.store.restore;

import java.util.AbstractList;
import java.util.HexFormat;
import java.util.List;
import java.util.RandomAccess;

/**
 * A list of chunks in a tenth of the memory. Each gateway holds those of the whole export, and that
 * may have a million.
 */
final class PackedChunks extends AbstractList<StagedChunk> implements RandomAccess {
  private final String[] kinds;
  private final long[] blobs;
  private final long[] checksums;

  PackedChunks(List<StagedChunk> chunks) {
    kinds = chunks.stream().map(chunk -> chunk.kind().intern()).toArray(String[]::new);
    blobs = chunks.stream().mapToLong(StagedChunk::id).toArray();
    checksums =
        chunks.stream().mapToLong(it -> HexFormat.fromHexDigitsToLong(it.checksum())).toArray();
  }

  @Override
  public StagedChunk get(int index) {
    return new StagedChunk(
        kinds[index],
        Long.toUnsignedString(blobs[index]),
        HexFormat.of().toHexDigits(checksums[index]));
  }

  @Override
  public int size() {
    return kinds.length;
  }
}
