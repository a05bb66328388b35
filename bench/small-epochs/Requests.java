import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Repeats one request at a fixed rate. The arguments are its path, its body or else nothing, the
 * rate, the seconds, and the gateways' URLs.
 */
public final class Requests {
  public static void main(String[] args) throws Exception {
    System.setProperty("http.maxConnections", "200");
    int rate = Integer.parseInt(args[2]);
    long[] millis = new long[rate * Integer.parseInt(args[3])];
    AtomicInteger failed = new AtomicInteger();
    ExecutorService clients = Executors.newFixedThreadPool(400);
    long began = System.nanoTime();
    for (int i = 0; i < millis.length; i++) {
      int number = i;
      long due = began + i * 1_000_000_000L / rate;
      String url = args[4 + i % (args.length - 4)] + args[0];
      TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
      clients.execute(
          () -> {
            failed.addAndGet(call(url, args[1]) == 200 ? 0 : 1);
            millis[number] = (System.nanoTime() - due) / 1_000_000;
          });
    }
    clients.shutdown();
    clients.awaitTermination(1, TimeUnit.HOURS);
    Arrays.sort(millis);
    System.out.printf(
        "%s: %.0f a second, %d failed, p50 %d ms, p99 %d ms%n",
        args[0],
        millis.length * 1e9 / (System.nanoTime() - began),
        failed.get(),
        millis[millis.length / 2],
        millis[millis.length * 99 / 100]);
  }

  private static int call(String url, String body) {
    try {
      HttpURLConnection http = (HttpURLConnection) URI.create(url).toURL().openConnection();
      http.setRequestProperty("Authorization", "Bearer " + System.getenv("COREF_TOKEN"));
      if (!body.isEmpty()) {
        http.setDoOutput(true);
        http.setRequestProperty("Content-Type", "application/x-ndjson");
        http.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
      }
      try (InputStream in = http.getInputStream()) {
        in.readAllBytes();
      }
      return http.getResponseCode();
    } catch (IOException e) {
      return 0;
    }
  }
}
