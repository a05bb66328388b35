package coref.replication.patches;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerIds;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.Bookie.NoEntryException;

/**
 * A node's blobs, each a plain file named by its id. Earlier releases wrote them as ledgers, and a
 * bookie has to replay and read those until they have been migrated.
 *
 * <p>An entry is split. Its payload goes to its place in the file. Its <i>stub</i> is stored as any
 * entry is: BookKeeper's header with the digest, and the payload's length unless that is {@link
 * #ENTRY_BYTES}. The journal keeps the whole entry until {@link #sync()} has made the file durable.
 */
public final class BlobFiles {
  /** The payload of each entry of a blob but the last. */
  public static final int ENTRY_BYTES = 256 << 10;

  /** Ledger, entry, last confirmed entry, length of the ledger, and CRC-32C. */
  static final int HEADER_BYTES = 4 * Long.BYTES + Integer.BYTES;

  private static final long MAX_ENTRIES = 1 << 20;
  private static final String SUSPECT = ".suspect";

  private final Path folder;
  private final Set<Long> unsynced = ConcurrentHashMap.newKeySet();

  public BlobFiles(Path folder) {
    this.folder = folder;
  }

  public static Path folder(NodeConfig node) {
    return Bookies.folder(node).resolve("blobs");
  }

  /** Asks the node's bookie to check its copy of the blob soon. Any process may call it. */
  public static void requestCheck(NodeConfig node, long blob) throws IOException {
    Files.write(folder(node).resolve(blob + SUSPECT), new byte[0]);
  }

  /** The blobs that have come under suspicion since the last call. */
  public List<Long> takeCheckRequests() throws IOException {
    List<Long> suspects = new ArrayList<>();
    for (String name : names("[0-9]+\\" + SUSPECT)) {
      suspects.add(Long.parseLong(name.replace(SUSPECT, "")));
      // A request that cannot be deleted is served again, and must not hold up the others.
      var unused = folder.resolve(name).toFile().delete();
    }
    return suspects;
  }

  /** Whether the entry, or its stub, is a blob's. A damaged journal may hold any nonsense. */
  static boolean isOfBlob(ByteBuf entry) {
    return entry.readableBytes() >= HEADER_BYTES
        && !LedgerIds.isStream(ledgerOf(entry))
        && numberOf(entry) >= 0
        && numberOf(entry) < MAX_ENTRIES;
  }

  /** Whether a blob's entry has more than its header. A full one's stub has not. */
  static boolean hasPayload(ByteBuf entry) {
    return isOfBlob(entry) && entry.readableBytes() > HEADER_BYTES;
  }

  /** Writes the entry's payload, and returns its stub. */
  ByteBuf split(ByteBuf entry) throws IOException {
    int length = entry.readableBytes() - HEADER_BYTES;
    ByteBuffer payload = entry.nioBuffer(entry.readerIndex() + HEADER_BYTES, length);
    try (FileChannel file = FileChannel.open(fileOf(ledgerOf(entry)), CREATE, WRITE)) {
      file.position(numberOf(entry) * ENTRY_BYTES);
      while (payload.hasRemaining()) {
        file.write(payload);
      }
    }
    unsynced.add(ledgerOf(entry));
    ByteBuf stub =
        Unpooled.buffer(HEADER_BYTES).writeBytes(entry, entry.readerIndex(), HEADER_BYTES);
    return length == ENTRY_BYTES ? stub : stub.writeInt(length);
  }

  /**
   * The whole entry. Whoever reads it checks its digest.
   *
   * @throws NoEntryException if it is certainly gone. Any other failure may pass
   */
  ByteBuf join(ByteBuf stub) throws IOException {
    int length = hasPayload(stub) ? stub.getInt(stub.writerIndex() - Integer.BYTES) : ENTRY_BYTES;
    if (length < 0 || length > ENTRY_BYTES) {
      throw gone("is damaged", stub);
    }
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + length);
    entry.put(stub.nioBuffer(stub.readerIndex(), HEADER_BYTES));
    try (FileChannel file = FileChannel.open(fileOf(ledgerOf(stub)))) {
      file.position(numberOf(stub) * ENTRY_BYTES);
      while (entry.hasRemaining()) {
        if (file.read(entry) < 0) {
          throw gone("was cut short", stub);
        }
      }
    } catch (NoSuchFileException e) {
      throw gone("has no file", stub);
    }
    return Unpooled.wrappedBuffer(entry.array());
  }

  private static NoEntryException gone(String how, ByteBuf stub) {
    String message = "Blob %d %s".formatted(ledgerOf(stub), how);
    return new NoEntryException(message, ledgerOf(stub), numberOf(stub));
  }

  /** Makes durable all that was written before the call. */
  void sync() throws IOException {
    List<Long> blobs = List.copyOf(unsynced);
    for (long blob : blobs) {
      unsynced.remove(blob);
      try {
        DurableFiles.sync(fileOf(blob));
      } catch (NoSuchFileException e) {
        // It has been deleted since.
      }
    }
    if (!blobs.isEmpty()) {
      DurableFiles.sync(folder);
    }
  }

  boolean isSynced(long blob) {
    return !unsynced.contains(blob);
  }

  private List<String> names(String pattern) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(Pattern.compile(pattern).asMatchPredicate())
          .toList();
    }
  }

  private Path fileOf(long blob) {
    return folder.resolve(Long.toString(blob));
  }

  static long ledgerOf(ByteBuf entry) {
    return entry.getLong(entry.readerIndex());
  }

  static long numberOf(ByteBuf entry) {
    return entry.getLong(entry.readerIndex() + Long.BYTES);
  }
}
