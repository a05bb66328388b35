package coref.store.restore;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.store.BlobStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What has been uploaded for a restore. It is all kept in blobs, so it is as durable as a mention,
 * and any gateway or distributor can go on where another stopped. The collector deletes it once the
 * service is no longer empty. Thread-safe.
 */
public final class RestoreStaging {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreStaging.class);
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A blob that holds a submission, or the reason why the distributor refused one. */
  private record StagedNote(RestoreSubmission submission, String refusal) {}

  /**
   * @param slices those of one export that have arrived, in order, each once
   * @param submissions the same, but each as often as it came
   * @param refusal why the last restore was given up, or null
   */
  public record StagingState(
      List<RestoreSubmission> slices, List<RestoreSubmission> submissions, String refusal) {
    private static StagingState of(List<RestoreSubmission> submissions) {
      Map<Integer, RestoreSubmission> slices = new TreeMap<>();
      submissions.forEach(slice -> slices.merge(slice.part(), slice, RestoreSubmission::and));
      return new StagingState(List.copyOf(slices.values()), submissions, null);
    }

    public boolean isComplete() {
      return refusal == null && !slices.isEmpty() && slices.size() == slices.get(0).parts();
    }
  }

  private final BlobStore blobs;
  private final Map<Long, StagedNote> notes = new ConcurrentHashMap<>();

  public RestoreStaging(BlobStore blobs) {
    this.blobs = blobs;
  }

  /** Checks and stores lines of this {@link StagedChunk#kind}. */
  public StagedChunk upload(String kind, InputStream body) throws IOException {
    return StagedChunk.store(kind, body, blobs);
  }

  public StagedChunk upload(String kind, byte[] body) throws IOException {
    return upload(kind, new ByteArrayInputStream(body));
  }

  /** Reads a submission as the API takes it. */
  public static RestoreSubmission parse(byte[] json) {
    try {
      RestoreSubmission submission = JSON.readValue(json, RestoreSubmission.class);
      if (submission != null) {
        return submission;
      }
    } catch (IOException e) {
      if (e.getCause() instanceof BadInputException reason) {
        throw reason;
      }
    }
    throw new BadInputException("the body is not a slice as /openapi.json describes it");
  }

  /** Stores the submission, and withdraws any earlier refusal. Repeating it does no harm. */
  public void submit(RestoreSubmission submission) throws IOException {
    List<Long> refusals = new ArrayList<>();
    notes(blobs.listStaged(BlobStore.STAGED_NOTE))
        .forEach(
            (id, note) -> {
              if (note.refusal != null) {
                refusals.add(id);
              }
            });
    blobs.deleteAll(refusals);
    write(new StagedNote(submission, null));
  }

  /** The export that is furthest along. A slice counts only while all of its chunks are there. */
  public StagingState state() throws IOException {
    Collection<StagedNote> found = notes(blobs.listStaged(BlobStore.STAGED_NOTE)).values();
    LongPredicate stored =
        BlobStore.isAmong(
            found.isEmpty()
                ? Stream.empty()
                : blobs.list().stream().filter(BlobStore.ListedBlob::isStaged));
    Map<String, List<RestoreSubmission>> exports = new TreeMap<>();
    for (StagedNote note : found) {
      if (note.refusal != null) {
        return new StagingState(List.of(), List.of(), note.refusal);
      }
      RestoreSubmission slice = note.submission;
      if (slice != null && slice.chunks().stream().mapToLong(StagedChunk::id).allMatch(stored)) {
        exports.computeIfAbsent(slice.export(), name -> new ArrayList<>()).add(slice);
      }
    }
    return exports.values().stream()
        .map(StagingState::of)
        .max(
            Comparator.comparing(StagingState::isComplete)
                .thenComparing(state -> state.slices.size()))
        .orElse(StagingState.of(List.of()));
  }

  /** Drops all that was uploaded, and leaves the reason for the client that waits. */
  public void refuse(String reason) throws IOException {
    List<Long> uploaded = uploaded();
    write(new StagedNote(null, reason));
    blobs.deleteAll(uploaded);
  }

  /**
   * Says that the restore is about to be published as this epoch. Returns its submissions, if it
   * still may. This writes and then looks for the upload; {@link #clear} deletes and then looks for
   * the claim. So at least one of them sees the other.
   */
  public Optional<List<RestoreSubmission>> claim(String export, long epoch) throws IOException {
    blobs.write(new byte[1], BlobStore.STAGED_CLAIM);
    StagingState now = state();
    return now.isComplete()
            && now.slices.stream().allMatch(it -> it.export().equals(export) && it.above() < epoch)
        ? Optional.of(now.submissions)
        : Optional.empty();
  }

  /** Their blobs. They are never read, so one counts also while its bookies are away. */
  public List<Long> claims() throws IOException {
    return blobs.listStaged(BlobStore.STAGED_CLAIM).stream().map(BlobStore.ListedBlob::id).toList();
  }

  /**
   * Drops all that was uploaded.
   *
   * @return false if it may be published even so, which a later call will tell
   */
  public boolean clear() throws IOException {
    blobs.deleteAll(uploaded());
    return claims().isEmpty();
  }

  private List<Long> uploaded() throws IOException {
    return blobs.list().stream()
        .filter(blob -> blob.isStaged() && blob.epoch() != BlobStore.STAGED_CLAIM)
        .map(BlobStore.ListedBlob::id)
        .toList();
  }

  private void write(StagedNote note) throws IOException {
    blobs.write(JSON.writeValueAsBytes(note), BlobStore.STAGED_NOTE);
  }

  /**
   * Skips a note that is incomplete, since its client will retry. One that cannot be read is a
   * failure: without it, an epoch could be published that ends a restore which was confirmed.
   */
  private Map<Long, StagedNote> notes(List<BlobStore.ListedBlob> listed) throws IOException {
    Map<Long, StagedNote> found = new TreeMap<>();
    for (BlobStore.ListedBlob blob : listed) {
      if (blob.epoch() == BlobStore.STAGED_NOTE) {
        try {
          found.put(blob.id(), read(blob));
        } catch (BlobStore.IncompleteBlobException | JsonProcessingException e) {
          LOG.debug("passing over the staged blob {}", blob.id(), e);
        } catch (IOException e) {
          failUnlessDeleted(blob, e);
        }
      }
    }
    notes.putAll(found);
    notes.keySet().retainAll(found.keySet());
    return found;
  }

  private StagedNote read(BlobStore.ListedBlob blob) throws IOException {
    StagedNote note = notes.get(blob.id());
    return note != null ? note : JSON.readValue(blobs.read(blob.id()), StagedNote.class);
  }

  private void failUnlessDeleted(BlobStore.ListedBlob blob, IOException failure)
      throws IOException {
    if (blobs.listStaged(BlobStore.STAGED_NOTE).contains(blob)) {
      throw new IOException(
          "An upload for a restore cannot be read. If its nodes are gone for good, run `coref restore --abort`, and restore again",
          failure);
    }
  }
}
