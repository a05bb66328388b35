package coref.cluster.node;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** How the JVMs of a node are started. Several of them share a core, so each must be frugal. */
public final class Jvm {
  /** For a JVM that mostly moves bytes: the optimizing compiler would cost more than it saves. */
  public static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  private static final List<String> OPENED =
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

  private Jvm() {}

  /** The options for a JVM that logs as {@code name}, apart from its heap and class path. */
  public static List<String> options(NodeConfig node, String name) {
    List<String> options = new ArrayList<>();
    options.add("-XX:+IgnoreUnrecognizedVMOptions");
    options.add("-XX:+UseSerialGC");
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.add("-XX:-UsePerfData");
    options.add("-XX:ActiveProcessorCount=" + node.cores());
    options.add("--enable-native-access=ALL-UNNAMED");
    OPENED.forEach(opened -> options.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED"));
    options.add("-Dio.netty.tryReflectionSetAccessible=true");
    options.add("-Djava.net.preferIPv4Stack=true");
    options.add("-Djava.io.tmpdir=" + node.path("tmp"));
    options.add("-Dlog4j2.configurationFile=classpath:coref/cluster/node/log4j2.properties");
    options.add("-Dlog4j2.disableJmx=true");
    options.add("-Dcoref.log=" + node.path("logs").resolve(name));
    return options;
  }

  public static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** This JVM's class path, valid in any working directory. */
  public static String classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
