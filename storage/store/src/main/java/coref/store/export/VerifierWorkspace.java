package coref.store.export;

import coref.common.ThreadPools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** The threads, the memory and the temporary folder of one verification. */
final class VerifierWorkspace implements AutoCloseable {
  /** How much larger than its text a mention may be in the heap, as a summary. */
  private static final int EXPANSION = 16;

  /** The objects of so small a bucket seldom outlive a collection. */
  private static final int SMALL_BUCKET_BYTES = 512 << 10;

  /** More would be written in too small pieces. */
  private static final int MAX_SMALL_BUCKETS = 256;

  /** One of several jobs, by its number. */
  interface IndexedTask {
    void run(int index) throws IOException;
  }

  private final Path folder;
  private final ExecutorService pool;
  private final long bucketBytes;

  VerifierWorkspace(Path temporary, int threads, long memoryBytes) throws IOException {
    this.folder = Files.createTempDirectory(temporary, "coref-verify");
    this.pool = Executors.newFixedThreadPool(threads);
    this.bucketBytes = Math.max(1, Math.min(8 << 20, memoryBytes / threads / EXPANSION));
  }

  /** Into how many buckets to partition these files, so that each thread can hold one. */
  int buckets(List<Path> files) throws IOException {
    long bytes = 0;
    for (Path file : files) {
      bytes += Files.size(file);
    }
    return buckets(bytes);
  }

  int buckets(long bytes) {
    long small = Math.min(MAX_SMALL_BUCKETS, bytes / SMALL_BUCKET_BYTES);
    return Math.toIntExact(Math.max(small, bytes / bucketBytes) + 1);
  }

  Path file(String kind, int bucket) {
    return folder.resolve(kind + "-" + bucket);
  }

  /** Runs all the jobs, and throws the failure of the first that had one. */
  void run(int count, IndexedTask job) throws IOException {
    List<Callable<Void>> jobs = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int index = i;
      jobs.add(
          () -> {
            job.run(index);
            return null;
          });
    }
    try {
      ThreadPools.runAll(pool, jobs);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void close() throws IOException {
    pool.shutdownNow();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }
}
