package coref.store.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import coref.inference.context.ModelStore;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.model.Model;
import coref.store.BlobStore;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Models as blobs. An address is {@code blob:version}, so it names the same model in any storage
 * that has it, and a process needs only one cache.
 */
public final class BlobModelStore implements ModelStore {
  private static final long serialVersionUID = 1L;

  /** The model in use, the one of a refit, and some room for older snapshots. */
  private static final int CACHED = 4;

  private static final Cache<String, Model> CACHE =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(CACHED).build();

  /** Gives the bytes of the model at an address, which it has checked. */
  public interface Source {
    byte[] read(String address) throws IOException;
  }

  private long epoch;

  /** Only the distributor saves models. */
  private final transient List<Long> saved = new ArrayList<>();

  public BlobModelStore() {}

  /** Names the snapshot whose successor is being built, and owns the models saved from now on. */
  public void startEpoch(Manifest base) {
    this.epoch = base.epoch() + 1;
    saved.clear();
  }

  /** The blobs of the models that were saved since {@link #startEpoch}. */
  public List<Long> saved() {
    return List.copyOf(saved);
  }

  @Override
  public String save(Model model) {
    Path file = TaskEnvironment.current().segments().temporary();
    try {
      try {
        Files.write(file, model.toBytes());
        long blob = TaskEnvironment.current().storage().blobs().put(file, epoch);
        saved.add(blob);
        return blob + ":" + model.version();
      } finally {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Model load(String address) {
    try {
      return cached(TaskEnvironment.current().models(), address);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Model load(String address, Supplier<Model> derivation) {
    return CACHE.get(address, absent -> derivation.get());
  }

  /** The model at an address that a snapshot names. Cheap when repeated. */
  public static Model load(BlobStore blobs, String address) throws IOException {
    return cached(absent -> bytesOf(blobs, absent), address);
  }

  private static Model cached(Source source, String address) throws IOException {
    try {
      return CACHE.get(address, absent -> read(source, address));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static Model read(Source source, String address) {
    try {
      return Model.fromBytes(source.read(address));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The model's bytes, which may be of a format that this build does not read. */
  public static byte[] bytesOf(BlobStore blobs, String address) throws IOException {
    long blob = Manifest.blobOfModel(address);
    try {
      byte[] bytes = blobs.read(blob);
      if (!isAt(address, bytes)) {
        blobs.reportCorrupt(blob, file -> isAt(address, Files.readAllBytes(file)));
        throw new IOException("it is corrupt, and not the model " + address);
      }
      return bytes;
    } catch (IOException e) {
      throw new BlobStore.UnreadableBlobException(blob, e);
    }
  }

  /** Stores these models, given by their old addresses, and has the resolution name the copies. */
  public static ResolutionState withCopies(
      ResolutionState resolution, Map<String, byte[]> models, BlobStore blobs, long epoch)
      throws IOException {
    Map<String, String> addresses = new HashMap<>();
    for (var model : models.entrySet()) {
      addresses.put(
          model.getKey(),
          blobs.write(model.getValue(), epoch) + ":" + Model.versionOf(model.getValue()));
    }
    UnaryOperator<ModelRef> moved =
        model ->
            model == null
                ? null
                : model.withAddress(addresses.getOrDefault(model.address(), model.address()));
    RefitProgress refit = resolution.refit();
    return resolution.with(
        moved.apply(resolution.model()),
        refit == null ? null : refit.with(moved.apply(refit.model())));
  }

  /** Whether the bytes have the hash that the address names. */
  public static boolean isAt(String address, byte[] model) {
    return address.endsWith(":" + Model.versionOf(model));
  }
}
