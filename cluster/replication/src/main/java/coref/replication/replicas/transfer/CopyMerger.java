package coref.replication.replicas.transfer;

import coref.replication.replicas.BlobFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Makes an intact file of copies that are damaged in different places. Each block is taken from two
 * copies that agree on it. For each range on which none agree, every copy is tried in turn, until
 * the file's checksum is right.
 *
 * <p>If that fails, blocks of zeros are taken for holes, and get no vote. A file that was written
 * as a ledger has those on each bookie that joined it half way, and may be whole on none.
 */
final class CopyMerger {
  private static final int BLOCK_BYTES = 4 << 10;

  /** Each try has a chance of one in 2^32 to pass wrongly. */
  private static final int MAX_TRIES = 256;

  /** Each try also reads the whole file. */
  private static final long MAX_READ_BYTES = 2L << 30;

  private record Disputed(long from, long end) {}

  private final BlobFile file;
  private final List<RandomAccessFile> copies;
  private final RandomAccessFile merged;
  private boolean zerosAreHoles;

  private CopyMerger(BlobFile file, List<RandomAccessFile> copies, RandomAccessFile merged) {
    this.file = file;
    this.copies = copies;
    this.merged = merged;
  }

  /** Returns whether the new file at the target is intact. */
  static boolean merge(BlobFile file, List<Path> damaged, Path target) throws IOException {
    List<RandomAccessFile> copies = new ArrayList<>();
    try (RandomAccessFile merged = new RandomAccessFile(target.toFile(), "rw")) {
      for (Path copy : damaged) {
        copies.add(new RandomAccessFile(copy.toFile(), "r"));
      }
      return new CopyMerger(file, copies, merged).mergeInto(target);
    } finally {
      for (RandomAccessFile copy : copies) {
        copy.close();
      }
    }
  }

  private boolean mergeInto(Path target) throws IOException {
    if (tryChoices(target)) {
      return true;
    }
    zerosAreHoles = true;
    return tryChoices(target);
  }

  private boolean tryChoices(Path target) throws IOException {
    List<Disputed> disputed = writeAgreedBlocks();
    double choices = Math.pow(copies.size(), disputed.size());
    long limit = Math.min(MAX_TRIES, 1 + MAX_READ_BYTES / (file.bytes() + 1));
    for (int choice = 0; choice < choices && choice < limit; choice++) {
      int digits = choice;
      for (Disputed range : disputed) {
        for (long at = range.from; at < range.end; at += BLOCK_BYTES) {
          write(at, blockOf(copies.get(digits % copies.size()), at));
        }
        digits /= copies.size();
      }
      if (file.isAt(target)) {
        return true;
      }
    }
    return false;
  }

  private List<Disputed> writeAgreedBlocks() throws IOException {
    List<Disputed> disputed = new ArrayList<>();
    for (long at = 0; at < file.bytes(); at += BLOCK_BYTES) {
      List<ByteBuffer> blocks = new ArrayList<>();
      for (RandomAccessFile copy : copies) {
        blockOf(copy, at).ifPresent(blocks::add);
      }
      if (zerosAreHoles && !blocks.stream().allMatch(CopyMerger::isZeros)) {
        blocks.removeIf(CopyMerger::isZeros);
      }
      Optional<ByteBuffer> agreed =
          blocks.stream()
              .filter(it -> 2 * Collections.frequency(blocks, it) > blocks.size())
              .findAny();
      write(at, agreed);
      if (agreed.isEmpty()) {
        int last = disputed.size() - 1;
        boolean continues = last >= 0 && disputed.get(last).end == at;
        disputed.add(new Disputed(continues ? disputed.remove(last).from : at, at + BLOCK_BYTES));
      }
    }
    return disputed;
  }

  private static boolean isZeros(ByteBuffer block) {
    return block.equals(ByteBuffer.allocate(block.remaining()));
  }

  /** Absent if the copy ends before the block does. */
  private Optional<ByteBuffer> blockOf(RandomAccessFile copy, long at) throws IOException {
    byte[] block = new byte[(int) Math.min(BLOCK_BYTES, file.bytes() - at)];
    if (copy.length() < at + block.length) {
      return Optional.empty();
    }
    copy.seek(at);
    copy.readFully(block);
    return Optional.of(ByteBuffer.wrap(block));
  }

  private void write(long at, Optional<ByteBuffer> block) throws IOException {
    while (block.isPresent() && block.get().hasRemaining()) {
      merged.getChannel().write(block.get(), at + block.get().position());
    }
  }
}
