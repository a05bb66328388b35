import io.vertx.core.Vertx;

/** Answers every request with 400 bytes. The argument is the port. */
public class VertxServer {
  public static void main(String[] args) {
    Vertx.vertx()
        .createHttpServer()
        .requestHandler(
            request ->
                request.response().putHeader("Content-Type", "application/json").end("x".repeat(400)))
        .listen(Integer.parseInt(args[0]), "127.0.0.1");
  }
}
