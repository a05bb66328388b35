package coref.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import coref.client.streams.BlankLineFilter;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What a stream's pace and a body's destination are, for one kind of request. */
record ResponseReceiver(BodyHandler<byte[]> handler, LongSupplier progress) {
  static ResponseReceiver inMemory() {
    AtomicLong received = new AtomicLong();
    return new ResponseReceiver(
        head -> {
          ByteArrayOutputStream body = new ByteArrayOutputStream();
          Consumer<byte[]> keep =
              part -> {
                body.writeBytes(part);
                received.addAndGet(part.length);
              };
          return BodySubscribers.mapping(
              BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(keep)),
              done -> body.toByteArray());
        },
        received::get);
  }

  /** The same for a stream, whose blank lines count as progress and are not kept. */
  ResponseReceiver withoutBlankLines() {
    AtomicLong blankLines = new AtomicLong();
    return new ResponseReceiver(
        BlankLineFilter.before(handler, ApiConstants.BLANK_LINES_HEADER, blankLines),
        () -> progress.getAsLong() + blankLines.get());
  }

  /** The body of an error is kept in memory. */
  static ResponseReceiver toFile(Path file) {
    BodyHandler<byte[]> toFile =
        head ->
            head.statusCode() == 200
                ? BodySubscribers.mapping(
                    BodySubscribers.ofFile(file, CREATE, WRITE, TRUNCATE_EXISTING),
                    f -> new byte[0])
                : BodySubscribers.ofByteArray();
    return new ResponseReceiver(toFile, file.toFile()::length);
  }

  /** Keeps nothing of a success. Its progress ends at the length of the body. */
  static ResponseReceiver counting() {
    AtomicLong received = new AtomicLong();
    BodyHandler<byte[]> counting =
        head -> {
          received.set(0);
          return head.statusCode() == 200
              ? BodySubscribers.mapping(
                  BodySubscribers.ofByteArrayConsumer(
                      part -> part.ifPresent(bytes -> received.addAndGet(bytes.length))),
                  done -> new byte[0])
              : BodySubscribers.ofByteArray();
        };
    return new ResponseReceiver(counting, received::get);
  }
}
