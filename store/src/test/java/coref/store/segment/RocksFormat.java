package coref.store.segment;

import coref.inference.stage.Table;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongFunction;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Segments as RocksDB's table files, ingested into a database that never compacts. */
record RocksFormat(boolean smallBlocks) implements SegmentBench.Format {
  @Override
  public LongFunction<byte[]> write(
      Path folder, Table table, List<NavigableMap<Long, byte[]>> layers) throws Exception {
    RocksDB.loadLibrary();
    boolean text = table.kind() == Table.Kind.TEXT;
    BlockBasedTableConfig blocks =
        new BlockBasedTableConfig()
            .setFilterPolicy(new BloomFilter(10))
            .setBlockSize(!smallBlocks ? 4096 : text ? 2048 : 512);
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setDisableAutoCompactions(true)
            .setAllowMmapReads(true)
            .setTableFormatConfig(blocks)
            .setCompressionType(
                text ? CompressionType.ZSTD_COMPRESSION : CompressionType.NO_COMPRESSION)
            .setCompressionOptions(new CompressionOptions().setMaxDictBytes(text ? 64 << 10 : 0));
    RocksDB database =
        RocksDB.open(options, Files.createTempDirectory(folder.getParent(), "db").toString());
    for (int i = 0; i < layers.size(); i++) {
      String file = folder.resolve(i + ".sst").toString();
      try (SstFileWriter writer = new SstFileWriter(new EnvOptions(), options)) {
        writer.open(file);
        for (Map.Entry<Long, byte[]> row : layers.get(i).entrySet()) {
          writer.put(bytes(row.getKey()), row.getValue());
        }
        writer.finish();
      }
      Path link = Files.createLink(Path.of(file + ".link"), Path.of(file));
      database.ingestExternalFile(
          List.of(link.toString()), new IngestExternalFileOptions().setMoveFiles(true));
      Files.deleteIfExists(link);
    }
    return key -> {
      try {
        return database.get(bytes(key));
      } catch (RocksDBException e) {
        throw new IllegalStateException(e);
      }
    };
  }

  static byte[] bytes(long key) {
    return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
  }
}
