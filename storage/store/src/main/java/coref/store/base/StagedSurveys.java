package coref.store.base;

import coref.common.ThreadPools;
import coref.inference.stages.fitting.BaseSurvey;
import coref.store.BlobStore;
import coref.store.worker.TaskEnvironment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the surveys of a base from their blobs. */
public record StagedSurveys(List<StagedSurvey> surveys) implements BaseSurvey.Parts {
  /** Many parts have small samples, whose reading is mostly waiting. */
  private static final int READS_PER_THREAD = 32;

  private static final int MAX_THREADS = 32;

  /** How many have been stored, repeats included. It reads none. */
  public static int countStored(BlobStore blobs) throws IOException {
    return blobs.listStaged(BlobStore.STAGED_SURVEY).size();
  }

  /** The newest survey of each part, of the base that was surveyed last. */
  public static Optional<BaseSurvey> newest(BlobStore blobs) throws IOException {
    List<StagedSurvey> all = new ArrayList<>();
    readAhead(
        blobs.listStaged(BlobStore.STAGED_SURVEY),
        blob -> readSurvey(blobs, blob.id()),
        survey -> survey.ifPresent(all::add));
    if (all.isEmpty()) {
      return Optional.empty();
    }
    all.sort(Comparator.comparingLong(StagedSurvey::ticket));
    int parts = all.get(all.size() - 1).parts();
    Map<Integer, StagedSurvey> newest = new TreeMap<>();
    all.stream().filter(it -> it.parts() == parts).forEach(it -> newest.put(it.part(), it));
    return Optional.of(new BaseSurvey(parts, new StagedSurveys(List.copyOf(newest.values()))));
  }

  private static Optional<StagedSurvey> readSurvey(BlobStore blobs, long blob) {
    try {
      return Optional.of(StagedSurvey.parse(blobs.read(blob)));
    } catch (BlobStore.IncompleteBlobException neverConfirmed) {
      return Optional.empty(); // Its client sends it again, or else its part counts as missing.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public int count() {
    return surveys.size();
  }

  @Override
  public void forEachSample(Consumer<byte[]> consumer) {
    forEach(surveys.stream().map(StagedSurvey::sampleBlobs).toList(), consumer);
  }

  @Override
  public void forEachSampleOfSource(Consumer<byte[]> consumer) {
    List<List<Long>> samples = new ArrayList<>();
    for (StagedSurvey part : surveys) {
      samples.addAll(
          part.sourceBlobs().isEmpty() ? List.of(part.sampleBlobs()) : part.sourceBlobs());
    }
    forEach(samples, consumer);
  }

  @Override
  public byte[] words(int index) {
    return join(TaskEnvironment.current().storage().blobs(), surveys.get(index).wordBlobs());
  }

  private static void forEach(List<List<Long>> samples, Consumer<byte[]> consumer) {
    BlobStore blobs = TaskEnvironment.current().storage().blobs();
    readAhead(samples, chunks -> join(blobs, chunks), consumer);
  }

  private static byte[] join(BlobStore blobs, List<Long> chunks) {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    try {
      for (long chunk : chunks) {
        whole.writeBytes(blobs.read(chunk));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return whole.toByteArray();
  }

  /** Gives the results in order. */
  private static <K, V> void readAhead(List<K> keys, Function<K, V> read, Consumer<V> consumer) {
    int threads = Math.min(1 + keys.size() / READS_PER_THREAD, MAX_THREADS);
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      Deque<Future<V>> reading = new ArrayDeque<>();
      for (int next = 0; next < keys.size() || !reading.isEmpty(); ) {
        while (next < keys.size() && reading.size() < threads) {
          K key = keys.get(next++);
          reading.add(pool.submit(() -> read.apply(key)));
        }
        consumer.accept(reading.remove().get());
      }
    } catch (ExecutionException e) {
      throw ThreadPools.failureOf(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted while reading the surveys");
    } finally {
      pool.shutdownNow();
    }
  }
}
