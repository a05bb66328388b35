package coref.feeds.s3;

import coref.inference.batch.InputFile;
import java.io.InputStream;

/** An object as it was when it was listed. Reading it fails if it has been replaced since. */
record S3File(String bucket, String key, String eTag, String shortName, boolean inFolder, long size)
    implements InputFile {

  @Override
  public String version() {
    return eTag == null ? "" : eTag;
  }

  @Override
  public InputStream open(long position) {
    return new S3FileStream(this, position);
  }

  @Override
  public String toString() {
    return S3Store.SCHEME + bucket + "/" + key;
  }
}
