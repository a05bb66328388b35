package coref.inference.batch;

import coref.common.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;

/** A file to be resolved, on any file system. Messages call it by its {@code toString}. */
public interface InputFile extends Serializable {
  /** The size of a pipe, which can be read only once, from its start. */
  long UNKNOWN_SIZE = -1;

  /** Its own name, or, for a file that was found in a folder, its path within that folder. */
  String shortName();

  /**
   * Whether it was found in a folder. Spark leaves empty files in its output folders, so those are
   * no error.
   */
  boolean inFolder();

  long size();

  /** Changes when it is written again. A copy may have another. Empty if that is not known. */
  default String version() {
    return "";
  }

  /** Whether a position counts the bytes that {@link #size} does, and is reached at no cost. */
  default boolean isSeekable() {
    return true;
  }

  InputStream open(long position) throws IOException;

  /**
   * Whether a path within a folder is Hadoop's bookkeeping, such as _SUCCESS or a checksum. A
   * partition such as _src=a is none.
   */
  static boolean isHidden(String pathInFolder) {
    String path = ("/" + pathInFolder).replaceAll("/_[^/=]*+=[^/]*+(?=/)", "");
    return path.contains("/_") || path.contains("/.");
  }

  /**
   * Refuses a folder that has this file in it, if it is a Delta, Hudi or Iceberg table. Those keep
   * the files of deleted rows, and only their logs say which rows count.
   */
  static void requirePlainFolder(String folder, String pathInFolder) {
    String path = "/" + pathInFolder;
    boolean iceberg =
        path.contains("/metadata/")
            && (path.endsWith(".metadata.json") || path.endsWith(".metadata.json.gz"));
    String kind =
        path.contains("/_delta_log/")
            ? "a Delta"
            : path.contains("/.hoodie/") ? "a Hudi" : iceberg ? "an Iceberg" : null;
    if (kind != null) {
      throw new BadInputException(
          "%s: holds %s table, whose files still have the deleted rows; write its current rows out as plain Parquet"
              .formatted(folder, kind));
    }
  }
}
