package coref.feeds.s3;

import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupTarget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A backup's files, as the objects below a prefix. */
final class S3Target implements BackupTarget {
  private static final int MAX_KEYS_PER_DELETE = 1000;
  private static final int PRECONDITION_FAILED = 412;

  private final String bucket;
  private final String prefix;

  private S3Target(String bucket, String prefix) {
    this.bucket = bucket;
    this.prefix = prefix;
  }

  static BackupTarget of(String bucket, String prefix) {
    return new S3Target(bucket, prefix);
  }

  @Override
  public void put(String name, Path file) throws IOException {
    var unused = call(name, s3 -> s3.putObject(put -> put.bucket(bucket).key(prefix + name), file));
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    var unused =
        call(
            name,
            s3 ->
                s3.putObject(
                    put -> put.bucket(bucket).key(prefix + name), RequestBody.fromBytes(bytes)));
  }

  @Override
  public void putFirst(String name, byte[] bytes) throws IOException {
    try {
      S3Store.client()
          .putObject(
              put -> put.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
              RequestBody.fromBytes(bytes));
    } catch (SdkException e) {
      if (!(e instanceof S3Exception answer && answer.statusCode() == PRECONDITION_FAILED)) {
        throw failure(name, e);
      }
    }
  }

  @Override
  public InputStream get(String name) throws IOException {
    return call(name, s3 -> s3.getObject(get -> get.bucket(bucket).key(prefix + name)));
  }

  @Override
  public void list(String folder, BackupTarget.FileVisitor visitor) throws IOException {
    var unused =
        call(
            folder,
            s3 ->
                s3
                    .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix + folder))
                    .contents()
                    .stream()
                    // A console makes such an object for an empty folder.
                    .filter(object -> !object.key().endsWith("/"))
                    .allMatch(
                        object ->
                            visitor.visit(object.key().substring(prefix.length()), object.size())));
  }

  @Override
  public void delete(List<String> names) throws IOException {
    for (int from = 0; from < names.size(); from += MAX_KEYS_PER_DELETE) {
      List<ObjectIdentifier> keys =
          names.subList(from, Math.min(names.size(), from + MAX_KEYS_PER_DELETE)).stream()
              .map(name -> ObjectIdentifier.builder().key(prefix + name).build())
              .toList();
      List<S3Error> errors =
          call(
                  "",
                  s3 ->
                      s3.deleteObjects(
                          delete ->
                              delete.bucket(bucket).delete(all -> all.objects(keys).quiet(true))))
              .errors();
      if (!errors.isEmpty()) {
        throw new IOException(
            "%s%s/%s cannot be deleted: %s"
                .formatted(S3Store.SCHEME, bucket, errors.get(0).key(), errors.get(0).code()));
      }
    }
  }

  private <T> T call(String name, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(S3Store.client());
    } catch (SdkException e) {
      throw failure(name, e);
    }
  }

  /** A store's own words may quote the request's credentials, so only its code is passed on. */
  private IOException failure(String name, SdkException e) {
    String address = S3Store.SCHEME + bucket + "/" + prefix + name;
    if (e instanceof NoSuchKeyException) {
      return new NoSuchFileException(address);
    }
    if (e instanceof NoSuchBucketException) {
      return new BackupRefusedException("There is no bucket \"%s\".".formatted(bucket));
    }
    return e instanceof S3Exception answer
        ? new IOException(
            "%s: the store answers %d (%s)"
                .formatted(address, answer.statusCode(), answer.awsErrorDetails().errorCode()))
        : new IOException(address + ": " + e.getMessage());
  }
}
