package coref.batch.spark;

import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.GlobFilter;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/**
 * Globs in Hadoop's notation. Hadoop's own search enters hidden folders, passes over dead links in
 * silence, and fails at a name with a colon.
 */
final class HadoopGlob {
  /** A brace or a comma means nothing after a backslash, or between square brackets. */
  private static final Pattern TOKEN = Pattern.compile("\\\\.|\\[(?:\\\\.|[^]])+]|[{,}]");

  private HadoopGlob() {}

  /** In order. A hidden name matches only a part of the glob that begins as hidden names do. */
  static List<FileStatus> matches(HadoopFiles files, String glob) throws IOException {
    FileSystem system = files.system(glob);
    Path whole = new Path(files.qualified(glob));
    if (system.exists(whole)) {
      return List.of(system.getFileStatus(whole));
    }
    Set<FileStatus> matches = new TreeSet<>(Comparator.comparing(FileStatus::getPath));
    // Before the working folder is put in front, whose braces are no part of the glob.
    for (String choice : withoutBraces(glob)) {
      if (!choice.isEmpty()) {
        matches.addAll(search(system, new Path(files.qualified(choice))));
      }
    }
    return List.copyOf(matches);
  }

  /** Braces may span several names, so they go first. */
  private static List<String> withoutBraces(String glob) {
    List<Integer> marks = new ArrayList<>();
    for (Matcher token = TOKEN.matcher(glob); token.find(); ) {
      if (token.group().equals("{")) {
        marks.clear();
        marks.add(token.start());
      } else if (token.group().equals(",") && !marks.isEmpty()) {
        marks.add(token.start());
      } else if (token.group().equals("}") && !marks.isEmpty()) {
        marks.add(token.start());
        List<String> choices = new ArrayList<>();
        for (int i = 1; i < marks.size(); i++) {
          String choice = glob.substring(marks.get(i - 1) + 1, marks.get(i));
          choices.addAll(
              withoutBraces(
                  glob.substring(0, marks.get(0)) + choice + glob.substring(token.end())));
        }
        return choices.stream().distinct().toList();
      }
    }
    return List.of(glob);
  }

  private static List<FileStatus> search(FileSystem system, Path glob) throws IOException {
    if (system.exists(glob)) {
      return List.of(system.getFileStatus(glob));
    }
    List<FileStatus> found = new ArrayList<>();
    GlobFilter wanted =
        new GlobFilter(
            glob.getName(),
            path -> InputFile.isHidden(glob.getName()) || !InputFile.isHidden(path.getName()));
    for (FileStatus parent : glob.isRoot() ? found : search(system, glob.getParent())) {
      if (parent.isDirectory()) {
        if (system instanceof RawLocalFileSystem local) {
          requireNoDeadLinks(local.pathToFile(parent.getPath()), wanted);
        }
        found.addAll(List.of(system.listStatus(parent.getPath(), wanted)));
      }
    }
    return found;
  }

  private static void requireNoDeadLinks(File folder, GlobFilter wanted) throws IOException {
    File[] all = folder.listFiles();
    for (File file : all == null ? new File[0] : all) {
      if (!file.exists() && wanted.accept(new Path("file", null, file.getPath()))) {
        LocalFile.of(file.toPath());
      }
    }
  }
}
