package coref.feeds.s3;

import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.IoUtils;

/**
 * An object's bytes from some position on. If the connection breaks, as it does while a busy
 * service keeps the reader waiting, the rest is asked for again. The SDK retries only the requests.
 */
final class S3FileStream extends InputStream {
  private static final int MAX_TRIES_WITHOUT_PROGRESS = 4;

  private final S3File file;
  private long position;
  private InputStream body;

  S3FileStream(S3File file, long position) {
    this.file = file;
    this.position = position;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] bytes, int from, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    for (int tries = 1; position < file.size(); tries++) {
      if (body == null) {
        body = requestRest();
      }
      try {
        int read = body.read(bytes, from, length);
        if (read < 0) {
          throw new IOException("the answer ended early");
        }
        position += read;
        return read;
      } catch (IOException | SdkException e) {
        close();
        if (tries == MAX_TRIES_WITHOUT_PROGRESS) {
          throw new IOException(file + ": " + e.getMessage(), e);
        }
      }
    }
    return -1;
  }

  private InputStream requestRest() throws IOException {
    try {
      ResponseInputStream<GetObjectResponse> rest =
          S3Store.client()
              .getObject(
                  get ->
                      get.bucket(file.bucket())
                          .key(file.key())
                          .ifMatch(file.eTag())
                          .range("bytes=" + position + "-"));
      if (!isRest(rest.response())) {
        rest.abort();
        throw new IOException(
            file
                + ": the store sends other bytes than it has listed. If it unpacks objects that have Content-Encoding: gzip, upload this one without that header. A proxy has to pass on the header Range");
      }
      return rest;
    } catch (SdkException e) {
      boolean replaced = e instanceof S3Exception refused && refused.statusCode() == 412;
      throw new IOException(
          file + ": " + (replaced ? "it has changed while it was read; try again" : e.getMessage()),
          e);
    }
  }

  private boolean isRest(GetObjectResponse answer) {
    return answer.contentRange() == null
        ? Long.valueOf(file.size() - position).equals(answer.contentLength())
        : answer
            .contentRange()
            .equals("bytes " + position + "-" + (file.size() - 1) + "/" + file.size());
  }

  /** As for a local file. A reader of gzip asks this to learn whether another member follows. */
  @Override
  public int available() {
    return (int) Math.min(Math.max(file.size() - position, 0), Integer.MAX_VALUE);
  }

  @Override
  public void close() {
    IoUtils.closeQuietlyV2(body, null);
    body = null;
  }
}
