package coref.feeds.s3;

import coref.inference.batch.InputFile;
import coref.inference.batch.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** The inputs and results of commands, in S3. */
public final class S3Objects implements ObjectStore {
  /** One request may bring 5 GB at most, and is sent again whole if it fails. */
  private static final long MIN_PART_BYTES = 16 << 20;

  private static final int MAX_PARTS = 10_000;

  @Override
  public List<InputFile> list(String address) throws IOException {
    return S3Store.list(address);
  }

  @Override
  public Optional<String> firstBelow(String folder, Predicate<String> test) throws IOException {
    Matcher parts = S3Store.parse(folder.endsWith("/") ? folder : folder + "/");
    String prefix = parts.group(2);
    try {
      return S3Store.client()
          .listObjectsV2Paginator(list -> list.bucket(parts.group(1)).prefix(prefix))
          .contents()
          .stream()
          .map(object -> object.key().substring(prefix.length()))
          // A console makes an object with the name of an empty folder.
          .filter(name -> !name.isEmpty() && test.test(name))
          .findFirst();
    } catch (SdkException e) {
      throw new IOException(folder + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void upload(Path file, String address, boolean replace) throws IOException {
    Matcher parts = S3Store.parse(address);
    String bucket = parts.group(1);
    String key = parts.group(2);
    String unless = replace ? null : "*";
    try {
      if (Files.size(file) <= MIN_PART_BYTES) {
        S3Store.client().putObject(put -> put.bucket(bucket).key(key).ifNoneMatch(unless), file);
      } else {
        uploadInParts(file, bucket, key, unless);
      }
    } catch (SdkException e) {
      int status = e instanceof S3Exception refused ? refused.statusCode() : 0;
      // If an answer is lost, the SDK's retry finds the name taken, or the upload ended.
      if ((status == 412 || status == 404) && holds(bucket, key, file)) {
        return;
      }
      if (status == 412) {
        throw new FileAlreadyExistsException(address);
      }
      throw new IOException(address + ": " + e.getMessage(), e);
    }
  }

  /** False also if the credentials may only write. */
  private static boolean holds(String bucket, String key, Path file) throws IOException {
    try (InputStream stored = S3Store.client().getObject(get -> get.bucket(bucket).key(key));
        InputStream sent = Files.newInputStream(file)) {
      for (byte[] some; (some = sent.readNBytes(1 << 20)).length > 0; ) {
        if (!Arrays.equals(some, stored.readNBytes(some.length))) {
          return false;
        }
      }
      return stored.read() < 0;
    } catch (SdkException e) {
      return false;
    }
  }

  private static void uploadInParts(Path file, String bucket, String key, String unless)
      throws IOException {
    S3Client s3 = S3Store.client();
    int partBytes = Math.toIntExact(Math.max(MIN_PART_BYTES, Files.size(file) / MAX_PARTS + 1));
    String upload =
        s3.createMultipartUpload(
                it -> it.bucket(bucket).key(key).checksumAlgorithm(ChecksumAlgorithm.CRC32))
            .uploadId();
    try (InputStream in = Files.newInputStream(file)) {
      List<CompletedPart> sent = new ArrayList<>();
      for (byte[] bytes; (bytes = in.readNBytes(partBytes)).length > 0; ) {
        int number = sent.size() + 1;
        UploadPartResponse stored =
            s3.uploadPart(
                it ->
                    it.bucket(bucket)
                        .key(key)
                        .uploadId(upload)
                        .partNumber(number)
                        .checksumAlgorithm(ChecksumAlgorithm.CRC32),
                RequestBody.fromBytes(bytes));
        sent.add(
            CompletedPart.builder()
                .partNumber(number)
                .eTag(stored.eTag())
                .checksumCRC32(stored.checksumCRC32())
                .build());
      }
      s3.completeMultipartUpload(
          it ->
              it.bucket(bucket)
                  .key(key)
                  .uploadId(upload)
                  .ifNoneMatch(unless)
                  .multipartUpload(all -> all.parts(sent)));
    } catch (IOException | SdkException e) {
      try {
        s3.abortMultipartUpload(it -> it.bucket(bucket).key(key).uploadId(upload));
      } catch (SdkException notAborted) {
        e.addSuppressed(notAborted);
      }
      throw e;
    }
  }
}
