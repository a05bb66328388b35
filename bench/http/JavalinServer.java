import io.javalin.Javalin;

/** Answers every request with 400 bytes. The argument is the port. */
public class JavalinServer {
  public static void main(String[] args) {
    Javalin.create(
            config ->
                config.routes.get(
                    "/x", context -> context.contentType("application/json").result("x".repeat(400))))
        .start("127.0.0.1", Integer.parseInt(args[0]));
  }
}
