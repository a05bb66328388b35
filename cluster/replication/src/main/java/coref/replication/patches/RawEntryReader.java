package coref.replication.patches;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.LedgerMetadataFormat.DigestType;
import org.apache.bookkeeper.proto.checksum.DigestManager;

/**
 * One ledger's entries as one bookie stores them, with their header and digest. BookKeeper's public
 * client cannot ask a given bookie, and does not tell one that lacks an entry from one that is
 * down.
 */
public final class RawEntryReader {
  /** The answers of a bookie that is running and has no copy. */
  private static final Set<Integer> LACKING =
      Set.of(Code.NoSuchEntryException, Code.NoSuchLedgerExistsException);

  private final BookKeeper client;
  private final LedgerMetadata ledger;
  private final DigestManager digests;

  public RawEntryReader(BookKeeper client, LedgerMetadata ledger) {
    this.client = client;
    this.ledger = ledger;
    try {
      this.digests =
          DigestManager.instantiate(
              ledger.getLedgerId(),
              ledger.getPassword(),
              DigestType.CRC32C,
              UnpooledByteBufAllocator.DEFAULT,
              /* useV2Protocol= */ false);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("CRC-32C needs no key", e);
    }
  }

  /** What a bookie wants before it stores an entry. No ledger has a password. */
  public static byte[] masterKey() {
    try {
      return DigestManager.generateMasterKey(new byte[0]);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("An empty password needs no digest", e);
    }
  }

  /** What its writer gave. */
  public static byte[] payloadOf(byte[] stored) {
    return Arrays.copyOfRange(stored, BlobFiles.HEADER_BYTES, stored.length);
  }

  public boolean isIntact(long entry, ByteBuf stored) {
    try {
      digests.verifyDigestAndReturnData(entry, stored);
      return true;
    } catch (BKException | IndexOutOfBoundsException damaged) {
      return false;
    }
  }

  /** Whether a failure of {@link #read} is the bookie's answer that its disk gave an error. */
  public static boolean isDiskError(IOException failure) {
    return failure.getCause() instanceof BKException cause && cause.getCode() == Code.ReadException;
  }

  /** Asks them all at once, as {@link #read} does. */
  public Map<BookieId, CompletableFuture<Optional<byte[]>>> readEach(
      Set<BookieId> bookies, long entry) {
    return bookies.stream().collect(Collectors.toMap(it -> it, it -> read(it, entry)));
  }

  /** Empty if the bookie answers that it has no intact copy. Fails if it cannot tell. */
  public CompletableFuture<Optional<byte[]>> read(BookieId bookie, long entry) {
    CompletableFuture<Optional<byte[]>> result = new CompletableFuture<>();
    client
        .getClientCtx()
        .getBookieClient()
        .readEntry(
            bookie,
            ledger.getLedgerId(),
            entry,
            (code, ledgerId, entryId, bytes, context) -> {
              if (code == Code.OK) {
                byte[] stored = ByteBufUtil.getBytes(bytes);
                boolean intact = isIntact(entry, Unpooled.wrappedBuffer(stored));
                result.complete(intact ? Optional.of(stored) : Optional.empty());
              } else if (LACKING.contains(code)) {
                result.complete(Optional.empty());
              } else {
                result.completeExceptionally(BKException.create(code));
              }
            },
            null,
            BookieProtocol.FLAG_NONE);
    return result;
  }
}
