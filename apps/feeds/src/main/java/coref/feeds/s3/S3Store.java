package coref.feeds.s3;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** This process's connection to S3. The SDK finds the credentials and the endpoint. */
public final class S3Store {
  public static final String SCHEME = "s3://";

  private static final Pattern ADDRESS = Pattern.compile("(?s)s3://([^/]+)/?(.*)");

  /** A folder that is a partition of a table, or Iceberg's "data", with the folder above it. */
  private static final Pattern WITHIN_TABLE = Pattern.compile("(?s)(|.*/)(?:data|[^/]+=[^/]*)/");

  /** Longer than the client's own timeout for an answer, which is 30 s. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(45);

  /** Each thread that reads an object keeps a connection, and must not wait for another's. */
  private static final int MAX_CONNECTIONS = 4096;

  private static S3Client client;

  private S3Store() {}

  static synchronized S3Client client() {
    if (client == null) {
      // Other stores seldom have a host name for each bucket.
      boolean otherStore =
          System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null;
      client =
          S3Client.builder()
              .httpClient(
                  new AbortingHttpClient(
                      Apache5HttpClient.builder().maxConnections(MAX_CONNECTIONS).build(),
                      STALL_TIMEOUT))
              .overrideConfiguration(all -> all.addExecutionInterceptor(new ResponseValidator()))
              .region(region())
              .forcePathStyle(otherStore)
              // Some refuse to delete objects without Content-MD5, which the SDK no longer sends.
              .addPlugin(otherStore ? LegacyMd5Plugin.create() : unchanged -> {})
              // Some refuse a checksum that comes after a signed body, so it goes into a header.
              .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(!otherStore))
              // Some stores answer a request for a range with the checksum of the whole object.
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .build();
    }
    return client;
  }

  /** AWS's own command also reads AWS_DEFAULT_REGION, after AWS_REGION and before the profile. */
  private static Region region() {
    String fallback = System.getenv().getOrDefault("AWS_DEFAULT_REGION", "");
    if (!fallback.isBlank() && SdkSystemSetting.AWS_REGION.getStringValue().orElse("").isBlank()) {
      return Region.of(fallback);
    }
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException e) {
      throw SdkClientException.create("no region is set; set AWS_REGION, such as to us-east-1", e);
    }
  }

  /** Its groups are the bucket and the key. */
  static Matcher parse(String address) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new BadInputException(address + ": names no bucket; expected s3://BUCKET/KEY");
    }
    return parts;
  }

  /** The object at this address, or else all those below it, as the files of a folder. */
  public static List<InputFile> list(String address) throws IOException {
    Matcher parts = parse(address);
    String bucket = parts.group(1);
    String key = parts.group(2);
    try {
      if (key.isEmpty() || key.endsWith("/")) {
        return folder(address, bucket, key);
      }
      for (S3Object first : firstObjects(bucket, key, 1)) {
        if (first.key().equals(key)) {
          String name = key.substring(key.lastIndexOf('/') + 1);
          return List.of(new S3File(bucket, key, first.eTag(), name, false, first.size()));
        }
      }
      return folder(address, bucket, key + "/");
    } catch (SdkException e) {
      throw new IOException(address + ": " + e.getMessage(), e);
    }
  }

  private static List<S3Object> firstObjects(String bucket, String prefix, int count) {
    return client()
        .listObjectsV2(list -> list.bucket(bucket).prefix(prefix).maxKeys(count))
        .contents();
  }

  private static Iterable<S3Object> objects(String bucket, String prefix) {
    return client().listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix)).contents();
  }

  private static List<InputFile> folder(String address, String bucket, String prefix) {
    requireOutsideVersionedTable(bucket, prefix);
    List<InputFile> files = new ArrayList<>();
    for (S3Object object : objects(bucket, prefix)) {
      String name = object.key().substring(prefix.length());
      InputFile.requirePlainFolder(address, name);
      if (!InputFile.isHidden(name) && object.size() > 0) {
        files.add(new S3File(bucket, object.key(), object.eTag(), name, true, object.size()));
      }
    }
    if (files.isEmpty()) {
      throw new BadInputException(address + ": no such object, and none below it; check the path");
    }
    return files;
  }

  /** A partition of a Delta, Hudi or Iceberg table has its deleted rows too. */
  private static void requireOutsideVersionedTable(String bucket, String prefix) {
    for (Matcher part = WITHIN_TABLE.matcher(prefix);
        part.matches();
        part = WITHIN_TABLE.matcher(part.group(1))) {
      String table = part.group(1);
      try {
        for (String log : List.of("_delta_log/", ".hoodie/", "metadata/")) {
          for (S3Object object : objects(bucket, table + log)) {
            InputFile.requirePlainFolder(
                SCHEME + bucket + "/" + table, object.key().substring(table.length()));
          }
        }
      } catch (S3Exception e) {
        // A feed's credentials may be for its own prefix only.
        if (e.statusCode() != 403) {
          throw e;
        }
      }
    }
  }
}
