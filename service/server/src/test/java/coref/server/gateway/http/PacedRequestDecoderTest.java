package coref.server.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.vertx.core.http.HttpServerOptions;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PacedRequestDecoderTest {
  private final AtomicLong held = new AtomicLong();
  private final PacedRequestDecoder decoder =
      new PacedRequestDecoder(new HttpServerOptions(), held::set);
  private final EmbeddedChannel channel = new EmbeddedChannel(decoder);

  @Test
  void requestsThatAreSentAheadStayBytesAndAreCharged() {
    String requests = "GET / HTTP/1.1\r\n\r\n".repeat(1000);
    channel.writeInbound(Unpooled.copiedBuffer(requests, US_ASCII));
    assertThat(channel.inboundMessages()).filteredOn(HttpRequest.class::isInstance).hasSize(1);
    assertThat(channel.config().isAutoRead()).isFalse();
    assertThat(held.get()).isGreaterThan(requests.length());

    decoder.answered();
    channel.runPendingTasks();
    assertThat(channel.inboundMessages()).filteredOn(HttpRequest.class::isInstance).hasSize(2);
  }

  @Test
  void aBodyStaysBytesUntilItsSenderIsAdmitted() {
    String head = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    channel.writeInbound(Unpooled.copiedBuffer(head + "1\r\nx\r\n".repeat(1000), US_ASCII));
    assertThat(channel.inboundMessages()).hasSize(1);

    decoder.admitted();
    channel.runPendingTasks();
    assertThat(channel.inboundMessages()).hasSize(1001);
    assertThat(channel.config().isAutoRead()).isTrue();
  }
}
