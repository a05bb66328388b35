import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.Server;
import java.net.InetSocketAddress;

/** Answers every request with 400 bytes. The argument is the port. */
public class ArmeriaServer {
  public static void main(String[] args) {
    Server.builder()
        .http(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])))
        .service(
            "/x",
            (context, request) -> HttpResponse.of(HttpStatus.OK, MediaType.JSON, "x".repeat(400)))
        .build()
        .start()
        .join();
  }
}
