package coref.client.streams;

import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow.Subscription;
import java.util.concurrent.atomic.AtomicLong;

/** Leaves out the blank lines by which a sparse stream shows that it is alive, and counts them. */
public final class BlankLineFilter<T> implements BodySubscriber<T> {
  private final BodySubscriber<T> next;
  private final AtomicLong blankLines;
  private boolean atLineStart = true;

  private BlankLineFilter(BodySubscriber<T> next, AtomicLong blankLines) {
    this.next = next;
    this.blankLines = blankLines;
  }

  /** Filters only an answer with this header, which says that it has such lines. */
  public static <T> BodyHandler<T> before(
      BodyHandler<T> handler, String header, AtomicLong blankLines) {
    return head ->
        head.headers().firstValue(header).isPresent()
            ? new BlankLineFilter<>(handler.apply(head), blankLines)
            : handler.apply(head);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    List<ByteBuffer> kept = new ArrayList<>();
    for (ByteBuffer buffer : buffers) {
      int from = buffer.position();
      for (int i = from; i < buffer.limit(); i++) {
        boolean endsLine = buffer.get(i) == '\n';
        if (endsLine && atLineStart) {
          kept.add(buffer.slice(from, i - from));
          from = i + 1;
          blankLines.incrementAndGet();
        }
        atLineStart = endsLine;
      }
      kept.add(buffer.slice(from, buffer.limit() - from));
    }
    next.onNext(kept);
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    next.onSubscribe(subscription);
  }

  @Override
  public void onError(Throwable failure) {
    next.onError(failure);
  }

  @Override
  public void onComplete() {
    next.onComplete();
  }

  @Override
  public CompletionStage<T> getBody() {
    return next.getBody();
  }
}
