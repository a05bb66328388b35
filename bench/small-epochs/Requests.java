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
 * Sends small requests at a fixed rate: ingests of one mention, or logged look-ups of one. The
 * arguments are "ingest" or "read", the rate, the seconds, and the gateways' URLs.
 */
public final class Requests {
  public static void main(String[] args) throws Exception {
    System.setProperty("http.maxConnections", "200");
    boolean ingests = args[0].equals("ingest");
    int rate = Integer.parseInt(args[1]);
    long[] millis = new long[rate * Integer.parseInt(args[2])];
    if (!ingests) {
      call("PUT", args[3] + "/v1/audit/settings", "{\"log_searches\":true}");
      call("POST", args[3] + "/v1/mentions", mention(0));
      while (call("GET", args[3] + "/v1/mentions/small0", null) != 200) {
        Thread.sleep(200);
      }
    }
    AtomicInteger failed = new AtomicInteger();
    ExecutorService clients = Executors.newFixedThreadPool(400);
    long began = System.nanoTime();
    for (int i = 0; i < millis.length; i++) {
      int number = i;
      long due = began + i * 1_000_000_000L / rate;
      String url = args[3 + i % (args.length - 3)] + "/v1/mentions";
      TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
      clients.execute(
          () -> {
            int status =
                ingests ? call("POST", url, mention(number)) : call("GET", url + "/small0", null);
            failed.addAndGet(status == 200 ? 0 : 1);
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

  private static String mention(int number) {
    return "{\"id\":\"small%d\",\"type\":\"company\",\"name\":\"Firm %s\"}"
        .formatted(number, Long.toString(number * 2_654_435_761L, 36));
  }

  private static int call(String method, String url, String body) {
    try {
      HttpURLConnection http = (HttpURLConnection) URI.create(url).toURL().openConnection();
      http.setRequestMethod(method);
      http.setRequestProperty("Authorization", "Bearer " + System.getenv("COREF_TOKEN"));
      if (body != null) {
        http.setDoOutput(true);
        http.setRequestProperty("Content-Type", "application/json");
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
