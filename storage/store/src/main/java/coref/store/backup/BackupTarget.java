package coref.store.backup;

import coref.common.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.ServiceLoader;

/** Where a backup's files lie: a folder, or a prefix in S3. Names use slashes. Thread-safe. */
public interface BackupTarget {
  String S3 = "s3://";

  int MAX_ADDRESS_LENGTH = 512;

  /** Opens targets in S3. It is found as a service, since its libraries are optional. */
  interface S3Provider {
    /** The prefix is empty, or ends with a slash. */
    BackupTarget open(String bucket, String prefix);
  }

  /** Takes the files of a listing, and returns whether it wants more. */
  interface FileVisitor {
    boolean visit(String name, long bytes);
  }

  /** The file appears whole or not at all, and is durable when this returns. */
  void put(String name, Path file) throws IOException;

  void put(String name, byte[] bytes) throws IOException;

  /** Stores the file unless there is one of that name. Only the marker makes a missing target. */
  void putFirst(String name, byte[] bytes) throws IOException;

  /**
   * Opens a file.
   *
   * @throws java.nio.file.NoSuchFileException if there is none
   */
  InputStream get(String name) throws IOException;

  /** Lists a folder and those below it. Its name is empty, or ends with a slash. */
  void list(String folder, FileVisitor visitor) throws IOException;

  /** Those that are gone already are passed over. */
  void delete(List<String> names) throws IOException;

  default byte[] read(String name) throws IOException {
    try (InputStream in = get(name)) {
      return in.readAllBytes();
    }
  }

  /**
   * The one spelling of what a user has typed. A refusal does not repeat the text, since it may
   * hold a password.
   */
  static String normalize(String address) {
    if (address.length() > MAX_ADDRESS_LENGTH
        || address.chars().anyMatch(Character::isISOControl)) {
      throw new BadInputException(
          "The target has a control character, or over %d characters."
              .formatted(MAX_ADDRESS_LENGTH));
    }
    if (address.startsWith("/")) {
      return Path.of(address).normalize().toString();
    }
    if (!address.matches("s3://[A-Za-z0-9._-]+(/[^?#@]*)?")) {
      throw new BadInputException(
          "The target is neither an absolute path nor s3://BUCKET/PREFIX. It may hold no credentials,"
              + " and no @, ? or #: each node takes its credentials from its own environment.");
    }
    return S3 + address.substring(S3.length()).replaceAll("/+", "/").replaceFirst("/$", "");
  }

  /** The address is {@linkplain #normalize normalized}. Nothing is read or written yet. */
  static BackupTarget at(String address) throws IOException {
    if (!address.startsWith(S3)) {
      return new FolderTarget(Path.of(address));
    }
    String[] parts = address.substring(S3.length()).split("/", 2);
    try {
      return ServiceLoader.load(S3Provider.class, S3Provider.class.getClassLoader())
          .findFirst()
          .orElseThrow()
          .open(parts[0], parts.length == 1 ? "" : parts[1] + "/");
    } catch (NoSuchElementException | NoClassDefFoundError e) {
      throw new BackupRefusedException(
          "This installation lacks the libraries for S3, in lib/feeds.", e);
    }
  }
}
