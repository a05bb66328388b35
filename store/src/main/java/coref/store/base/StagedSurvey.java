package coref.store.base;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.inference.stages.fitting.BaseSurvey;
import coref.model.mentions.BadInputException;
import coref.store.BlobStore;
import coref.store.worker.TaskEnvironment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What one client has uploaded about its part of a base. Each sample, and the counts of the words,
 * is a list of blobs to be read one after another. The collector deletes them all once the service
 * is no longer empty.
 *
 * @param ticket tells the later of two surveys. The gateway draws it
 * @param sourceBlobs one for each source that the client found, or none if it found just one
 */
public record StagedSurvey(
    long ticket,
    int part,
    int parts,
    List<Long> sampleBlobs,
    List<List<Long>> sourceBlobs,
    List<Long> wordBlobs)
    implements BaseSurvey.Part {
  public static final int MAX_PARTS = 10_000;

  private static final ObjectMapper JSON = new ObjectMapper();

  public StagedSurvey {
    if (part < 0 || part >= parts || parts > MAX_PARTS) {
      throw new IllegalArgumentException("part " + part + " of " + parts);
    }
    sampleBlobs = List.copyOf(sampleBlobs);
    sourceBlobs = sourceBlobs.stream().map(List::copyOf).toList();
    wordBlobs = List.copyOf(wordBlobs);
  }

  public static StagedSurvey parse(byte[] json) {
    try {
      return Objects.requireNonNull(JSON.readValue(json, StagedSurvey.class));
    } catch (IOException | RuntimeException e) {
      throw new BadInputException("the body is not a survey as /openapi.json describes it");
    }
  }

  public byte[] toJson() throws IOException {
    return JSON.writeValueAsBytes(this);
  }

  public void store(BlobStore blobs, long drawnTicket) throws IOException {
    StagedSurvey ordered =
        new StagedSurvey(drawnTicket, part, parts, sampleBlobs, sourceBlobs, wordBlobs);
    blobs.write(ordered.toJson(), BlobStore.STAGED_SURVEY);
  }

  /** How many have been stored, repeats included. It reads none. */
  public static int count(BlobStore blobs) throws IOException {
    return blobs.listStaged(BlobStore.STAGED_SURVEY).size();
  }

  /** The newest survey of each part, of the base that was surveyed last. */
  public static Optional<BaseSurvey> readAll(BlobStore blobs) throws IOException {
    List<StagedSurvey> all = new ArrayList<>();
    for (BlobStore.ListedBlob blob : blobs.listStaged(BlobStore.STAGED_SURVEY)) {
      try {
        all.add(parse(blobs.read(blob.id())));
      } catch (BlobStore.IncompleteBlobException neverConfirmed) {
        // Its client sends it again, or else its part counts as missing.
      }
    }
    if (all.isEmpty()) {
      return Optional.empty();
    }
    all.sort(Comparator.comparingLong(StagedSurvey::ticket));
    int parts = all.get(all.size() - 1).parts;
    Map<Integer, BaseSurvey.Part> newest = new TreeMap<>();
    all.stream().filter(it -> it.parts == parts).forEach(it -> newest.put(it.part, it));
    return Optional.of(new BaseSurvey(parts, List.copyOf(newest.values())));
  }

  @Override
  public byte[] sample() {
    return read(sampleBlobs);
  }

  @Override
  public Stream<byte[]> samplesBySource() {
    return (sourceBlobs.isEmpty() ? Stream.of(sampleBlobs) : sourceBlobs.stream())
        .map(StagedSurvey::read);
  }

  @Override
  public byte[] words() {
    return read(wordBlobs);
  }

  private static byte[] read(List<Long> chunks) {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    try {
      for (long chunk : chunks) {
        whole.writeBytes(TaskEnvironment.current().storage().blobs().read(chunk));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return whole.toByteArray();
  }
}
