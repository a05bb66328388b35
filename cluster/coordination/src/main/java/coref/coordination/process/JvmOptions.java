package coref.coordination.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.config.NodeConfig;
import coref.rpc.tls.NodeTls;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How the JVMs of a node are started. Several of them share a core, so each must be frugal. */
public final class JvmOptions {
  /** For a JVM that mostly moves bytes: the optimizing compiler would cost more than it saves. */
  public static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  /**
   * The optimizing compiler shares the core. With these it does far less work, and the code is a
   * few percent slower. See journal/a-day-on-a-cluster.md.
   */
  public static final List<String> FRUGAL_COMPILER =
      List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=500", "-XX:LoopUnrollLimit=0");

  /** Loading a base or fitting a model fills a heap. Then the shards' pages need the memory. */
  public static final List<String> SHRINK_HEAP_AT_ONCE =
      List.of("-XX:-ShrinkHeapInSteps", "-XX:MaxHeapFreeRatio=55");

  /** The system property that says how much of the log is echoed to standard error. */
  public static final String ECHO_LEVEL = "coref.log.echo";

  private static final String CLASS_DATA = "coref.classData";

  private static final List<String> ADD_OPENS =
      List.of(
          "java.io",
          "java.lang",
          "java.lang.invoke",
          "java.lang.reflect",
          "java.net",
          "java.nio",
          "java.util",
          "java.util.concurrent",
          "java.util.concurrent.atomic",
          "java.util.zip",
          "jdk.internal.misc",
          "jdk.internal.ref",
          "sun.nio.ch",
          "sun.nio.cs",
          "sun.security.action");

  private JvmOptions() {}

  /** The options for a JVM that logs as {@code name}, apart from its heap and class path. */
  public static List<String> options(NodeConfig node, String name) {
    List<String> options = new ArrayList<>();
    options.add("-XX:+IgnoreUnrecognizedVMOptions");
    options.add("-XX:+UseSerialGC");
    options.addAll(classData());
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.add("-XX:-UsePerfData");
    options.add("-XX:ActiveProcessorCount=" + node.cores());
    options.add("--enable-native-access=ALL-UNNAMED");
    ADD_OPENS.forEach(opened -> options.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED"));
    options.add("-Dio.netty.bootstrap.extensions=serviceload"); // For LoginGuards.
    options.add("-Dio.netty.jfr.enabled=false"); // It would load the flight recorder's classes.
    options.add("-Dio.netty.tryReflectionSetAccessible=true");
    options.add("-D" + NodeTls.HOST_NAME_CHECK_PROPERTY + "=NONE");
    options.add("-Djava.net.preferIPv4Stack=true");
    options.add("-Djava.io.tmpdir=" + scratch(node, name));
    logging(node, name).forEach((key, value) -> options.add("-D" + key + "=" + value));
    return options;
  }

  /**
   * Passes on the class-data archive that the launcher has made, if it is still there. A JVM starts
   * without one that is damaged or was made for other jars.
   */
  public static List<String> classData() {
    String archive = System.getProperty(CLASS_DATA);
    if (archive == null || !Files.isReadable(Path.of(archive))) {
      return List.of();
    }
    return List.of(
        "-XX:SharedArchiveFile=" + archive,
        "-XX:+VerifySharedSpaces",
        "-Xlog:cds*=off",
        "-D" + CLASS_DATA + "=" + archive);
  }

  /** Asks for huge pages for the heap, where Linux gives them only on request. */
  public static List<String> hugePages() {
    try {
      String mode = Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"));
      return mode.contains("[madvise]") ? List.of("-XX:+UseTransparentHugePages") : List.of();
    } catch (IOException notOffered) {
      return List.of();
    }
  }

  /** Those of the setting {@code NAME-java-options}. They come last. */
  public static List<String> optionsOfOperator(NodeConfig node, String name) {
    return node.setting(name + "-java-options")
        .map(options -> List.of(options.strip().split("\\s+", -1)))
        .orElse(List.of());
  }

  /** The JVM's temporary folder. */
  public static Path scratch(NodeConfig node, String name) {
    return node.path("tmp").resolve(name);
  }

  /** Gives this JVM a bounded log, echoed to standard error. Call it before anything logs. */
  public static void logLikeChild(NodeConfig node, String name) {
    logging(node, name).forEach(System::setProperty);
    System.getProperties().putIfAbsent(ECHO_LEVEL, "info");
  }

  private static Map<String, String> logging(NodeConfig node, String name) {
    return Map.of(
        "log4j2.configurationFile", "classpath:coref/node/log4j2.properties",
        "log4j2.disableJmx", "true",
        // The default selector walks the stack whenever a logger is asked for.
        "log4j2.contextSelector", "org.apache.logging.log4j.core.selector.BasicContextSelector",
        "coref.log", node.path("logs").resolve(name).toString());
  }

  /** Whether the process is a JVM, other than this one, whose last argument is the given one. */
  public static boolean runsWith(ProcessHandle process, String lastArgument) {
    if (process.pid() == ProcessHandle.current().pid()
        || !process.info().command().orElse("").endsWith("/java")) {
      return false;
    }
    try {
      // On Linux, Java reads only the first page of a command line, and a class path can fill it.
      Path full = Path.of("/proc/" + process.pid() + "/cmdline");
      return new String(Files.readAllBytes(full), UTF_8).endsWith("\0" + lastArgument + "\0");
    } catch (IOException e) {
      return process.info().commandLine().orElse("").endsWith(" " + lastArgument);
    }
  }

  public static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** This JVM's class path, valid in any working directory. */
  public static String classPath() {
    List<Path> jars =
        classPathEntries().filter(entry -> entry.toString().endsWith(".jar")).toList();
    Map<Path, Long> wholeFolders =
        jars.stream().collect(Collectors.groupingBy(Path::getParent, Collectors.counting()));
    wholeFolders.entrySet().removeIf(folder -> folder.getValue() != jarsIn(folder.getKey()));
    return classPathEntries()
        .map(
            entry ->
                jars.contains(entry) && wholeFolders.containsKey(entry.getParent())
                    ? entry.resolveSibling("*")
                    : entry)
        .distinct()
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static int jarsIn(Path folder) {
    String[] names = folder.toFile().list((parent, name) -> name.endsWith(".jar"));
    return names == null ? 0 : names.length;
  }

  private static Stream<Path> classPathEntries() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath());
  }
}
