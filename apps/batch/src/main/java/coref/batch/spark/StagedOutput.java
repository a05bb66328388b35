package coref.batch.spark;

import coref.batch.spark.HadoopFiles.HadoopFile;
import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.inference.batch.InputFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * An output that appears whole or not at all. Its files are written in a hidden staging folder
 * beside it. Each attempt of a task writes a file of its own, and the driver commits those that the
 * successful attempts named, so a rerun or a speculative copy does no harm.
 */
record StagedOutput(HadoopFiles files, String destination, String folder)
    implements Serializable, Closeable {

  /**
   * Makes the staging folder, and so finds out before the work if the output cannot be written.
   *
   * @param name a file, which is replaced; or, if it ends in a slash, a folder, which must be new.
   *     Null, for an output that was not asked for, gives null
   */
  static StagedOutput create(HadoopFiles files, String name) throws IOException {
    if (name == null) {
      return null;
    }
    FileSystem system = files.system(name);
    Path path = new Path(files.target(name));
    if (system.exists(path) && (isFolder(name) || system.getFileStatus(path).isDirectory())) {
      throw new BadInputException(name + ": exists already; name a file, or a new folder");
    }
    Path folder = new Path(path.getParent(), "./." + path.getName() + "." + UUID.randomUUID());
    if (!system.mkdirs(folder)) {
      throw new BadInputException(name + ": cannot be written; check the path and its permissions");
    }
    // For a driver that is told to stop. Hadoop does this only for the systems that it caches.
    folder.getFileSystem(files.configuration().value().value()).deleteOnExit(folder);
    return new StagedOutput(files, path.toString(), folder.toString());
  }

  /** Refuses an output that is also an input or another output, under whatever name. */
  static void requireDistinct(HadoopFiles files, List<String> outputs, List<InputFile> inputs)
      throws IOException {
    Set<String> read = new HashSet<>();
    for (InputFile input : inputs) {
      read.add(files.target(((HadoopFile) input).path()));
    }
    Set<String> written = new HashSet<>();
    for (String name : outputs) {
      if (read.contains(files.target(name))) {
        throw new BadInputException(name + ": is also an input; name another file for the output");
      }
      if (!written.add(files.target(name))) {
        throw new BadInputException(name + ": is named for two outputs; give each its own file");
      }
    }
  }

  static boolean isFolder(String name) {
    return name.endsWith("/");
  }

  /** Writes a file that nobody sees unless it is committed. */
  HadoopFile write(DurableFiles.Content content) throws IOException {
    return files.write(folder + "/" + UUID.randomUUID(), content);
  }

  void commit(HadoopFile file) throws IOException {
    files.rename(file.path(), destination);
  }

  /** Object stores do not rename a folder in one step, so _SUCCESS says that it is whole. */
  void commitAsFolder(List<HadoopFile> parts, String extension) throws IOException {
    String whole = folder + "/" + UUID.randomUUID();
    files.system(whole).mkdirs(new Path(whole));
    for (int i = 0; i < parts.size(); i++) {
      files.rename(parts.get(i).path(), "%s/part-%05d%s".formatted(whole, i, extension));
    }
    // Hadoop moves a folder into one that exists, so only afterwards is it certain where it went.
    FileSystem system = files.system(destination);
    Path inside = new Path(destination, new Path(whole).getName());
    if (system.exists(new Path(destination))
        || !system.rename(new Path(whole), new Path(destination))
        || system.delete(inside, true)) {
      throw new IOException(
          destination
              + ": something else has made it meanwhile, or it cannot be written. This job's output is not there");
    }
    files.syncIfLocal(new Path(destination).getParent());
    files.write(destination + "/_SUCCESS", out -> {});
  }

  @Override
  public void close() throws IOException {
    files.system(folder).delete(new Path(folder), true);
  }
}
