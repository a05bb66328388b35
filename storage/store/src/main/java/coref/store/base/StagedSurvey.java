package coref.store.base;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.store.BlobStore;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Objects;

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
    implements Serializable {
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
}
