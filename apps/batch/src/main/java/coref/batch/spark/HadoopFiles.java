package coref.batch.spark;

import coref.batch.output.AtomicOutputFile;
import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.UnsupportedFileSystemException;
import org.apache.hadoop.util.VersionInfo;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Files on whatever file systems the user's Spark is set up for, from the driver or from a task.
 * Paths are strings, since Hadoop's own are not serializable in every version.
 */
record HadoopFiles(Broadcast<SerializableConfiguration> configuration) implements Serializable {
  static HadoopFiles of(JavaSparkContext spark) {
    return new HadoopFiles(
        spark.broadcast(new SerializableConfiguration(spark.hadoopConfiguration())));
  }

  /** A file, called by its path. */
  record HadoopFile(HadoopFiles files, String path, String shortName, boolean inFolder, long size)
      implements InputFile {
    @Override
    public InputStream open(long position) throws IOException {
      FSDataInputStream in = files.system(path).open(new Path(path));
      in.seek(position);
      return in;
    }

    @Override
    public String toString() {
      return path.replaceFirst("^file:", "");
    }
  }

  /** Hadoop's wrapper of the local file system would leave a checksum file beside each output. */
  FileSystem system(String path) throws IOException {
    try {
      FileSystem system = parse(path).getFileSystem(configuration.value().value());
      return system instanceof LocalFileSystem local ? local.getRaw() : system;
    } catch (UnsupportedFileSystemException | RuntimeException e) {
      boolean missing =
          e instanceof UnsupportedFileSystemException
              || e.getCause() instanceof ClassNotFoundException;
      if (missing && path.matches("(?s)s3a?://.*")) {
        throw new BadInputException(
            "%s: this Spark has no connector for S3. Write the address as s3a://, and add --conf spark.jars.packages=org.apache.hadoop:hadoop-aws:%s"
                .formatted(path, VersionInfo.getVersion()));
      }
      throw e;
    }
  }

  /** Hadoop would take "12:30.csv" for an address with the scheme "12". */
  private static Path parse(String path) {
    return new Path(path.matches("[^/:]*:(?!/).*") ? "./" + path : path);
  }

  /** The path with its scheme and from the root, so that it means the same on every machine. */
  String qualified(String path) throws IOException {
    FileSystem system = system(path);
    int steps = (path + "/").lastIndexOf("/../");
    if (steps < 0 || !(system instanceof RawLocalFileSystem)) {
      return system.makeQualified(parse(path)).toString();
    }
    // Hadoop strikes out ".." with the name before it, though that may be a link.
    int end = steps + "/..".length();
    java.nio.file.Path head =
        java.nio.file.Path.of(path.substring(0, end).replaceFirst("^file:", ""));
    if (!Files.isDirectory(head)) {
      throw new BadInputException(path + ": no such folder; check the path");
    }
    return system.makeQualified(new Path(head.toRealPath() + path.substring(end))).toString();
  }

  /** As {@link #qualified}, but a local link is followed, and a pipe or a device refused. */
  String target(String path) throws IOException {
    if (!(system(path) instanceof RawLocalFileSystem local)) {
      return qualified(path);
    }
    java.nio.file.Path target =
        AtomicOutputFile.target(local.pathToFile(new Path(qualified(path))).toPath());
    if (AtomicOutputFile.isStream(target)) {
      throw new BadInputException(
          path + ": Spark cannot use a pipe or a device; name a file, or leave out --spark");
    }
    return new Path("file", null, target.toString()).toString();
  }

  /** Other file systems have made a file or a name durable by the time that their call returns. */
  void syncIfLocal(Path path) throws IOException {
    if (system(path.toString()) instanceof RawLocalFileSystem local) {
      DurableFiles.sync(local.pathToFile(path).toPath());
    }
  }

  /** The files that a name or a glob stands for, with all files below those that are folders. */
  List<InputFile> list(String pattern) throws IOException {
    FileSystem system = system(pattern);
    target(pattern);
    List<FileStatus> matches = HadoopGlob.matches(this, pattern);
    if (matches.isEmpty()) {
      throw new BadInputException(pattern + ": no such file, or not readable; check the path");
    }
    List<InputFile> files = new ArrayList<>();
    for (FileStatus match : matches) {
      if (match.isDirectory()) {
        // Hadoop passes over a dead link, which this refuses, and over a name that it cannot
        // decode.
        int there =
            system instanceof RawLocalFileSystem local
                ? LocalFile.list(local.pathToFile(match.getPath()).toPath()).size()
                : 0;
        List<InputFile> listed = listFolder(match.getPath().toString());
        if (listed.size() < there) {
          throw new BadInputException(
              "%s: Spark finds only %d of its %d files; give them names in UTF-8, and set LC_ALL=C.UTF-8"
                  .formatted(match.getPath(), listed.size(), there));
        }
        files.addAll(listed);
      } else {
        files.add(file(match, match.getPath().getName(), false));
      }
    }
    return files;
  }

  private List<InputFile> listFolder(String folder) throws IOException {
    List<InputFile> files = new ArrayList<>();
    for (RemoteIterator<LocatedFileStatus> all = system(folder).listFiles(new Path(folder), true);
        all.hasNext(); ) {
      FileStatus file = all.next();
      String name = file.getPath().toString().substring(folder.length()).replaceFirst("^/", "");
      InputFile.requirePlainFolder(folder, name);
      if (!InputFile.isHidden(name) && file.getLen() > 0) {
        files.add(file(file, name, true));
      }
    }
    if (files.isEmpty()) {
      throw new BadInputException(folder + ": the folder holds no files; check the path");
    }
    files.sort(Comparator.comparing(InputFile::shortName));
    return files;
  }

  private HadoopFile file(FileStatus status, String shortName, boolean inFolder) {
    return new HadoopFile(this, status.getPath().toString(), shortName, inFolder, status.getLen());
  }

  /** Writes a new file, which may be empty. */
  HadoopFile write(String path, DurableFiles.Content content) throws IOException {
    FileSystem system = system(path);
    try (OutputStream out = new BufferedOutputStream(system.create(new Path(path)), 1 << 16)) {
      content.writeTo(out);
    }
    return file(system.getFileStatus(new Path(path)), new Path(path).getName(), true);
  }

  /** Replaces any file at the destination: in one step where the file system can do that. */
  void rename(String from, String to) throws IOException {
    FileSystem system = system(from);
    Path source = new Path(from);
    Path target = new Path(to);
    syncIfLocal(source);
    if (!system.rename(source, target)
        && !(system.delete(target, false) && system.rename(source, target))) {
      throw new IOException("could not rename " + from + " to " + to);
    }
    syncIfLocal(target.getParent());
  }
}
