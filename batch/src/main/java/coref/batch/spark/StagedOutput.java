package coref.batch.spark;

import coref.batch.spark.HadoopFiles.HadoopFile;
import coref.inference.batch.InputFile;
import coref.model.mentions.BadInputException;
import coref.store.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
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
  static StagedOutput create(HadoopFiles files, String name, List<InputFile> inputs)
      throws IOException {
    if (name == null) {
      return null;
    }
    FileSystem system = files.system(name);
    Path path = new Path(files.qualified(name));
    if (system.exists(path) && (isFolder(name) || system.getFileStatus(path).isDirectory())) {
      throw new BadInputException(name + ": exists already; name a file, or a new folder");
    }
    if (inputs.stream().anyMatch(input -> ((HadoopFile) input).path().equals(path.toString()))) {
      throw new BadInputException(name + ": is also an input; name another file for the output");
    }
    Path folder = new Path(path.getParent(), "." + path.getName() + "." + UUID.randomUUID());
    if (!system.mkdirs(folder)) {
      throw new BadInputException(name + ": cannot be written; check the path and its permissions");
    }
    // For a driver that is told to stop. Hadoop does this only for the systems that it caches.
    folder.getFileSystem(files.configuration().value().value()).deleteOnExit(folder);
    return new StagedOutput(files, path.toString(), folder.toString());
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
    String whole = folder + "/parts";
    files.system(whole).mkdirs(new Path(whole));
    for (int i = 0; i < parts.size(); i++) {
      files.rename(parts.get(i).path(), "%s/part-%05d%s".formatted(whole, i, extension));
    }
    files.rename(whole, destination);
    files.write(destination + "/_SUCCESS", out -> {});
  }

  @Override
  public void close() throws IOException {
    files.system(folder).delete(new Path(folder), true);
  }
}
