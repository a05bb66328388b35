package coref.feeds.s3;

import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Fails a request whose answer was cut off. The SDK takes an empty body for a success, such as a
 * listing without keys. The HTTP client notices only a body that is shorter than its head says.
 */
final class ResponseValidator implements ExecutionInterceptor {
  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling call, ExecutionAttributes attributes) {
    SdkHttpResponse head = call.httpResponse();
    if (head.statusCode() == 200 && !(isDelimited(head) && isComplete(call.response()))) {
      throw RetryableException.create("the store's answer was cut off");
    }
  }

  private static boolean isDelimited(SdkHttpResponse head) {
    return head.firstMatchingHeader("Content-Length").isPresent()
        || head.firstMatchingHeader("Transfer-Encoding").isPresent();
  }

  private static boolean isComplete(SdkResponse response) {
    if (response instanceof ListObjectsV2Response page) {
      return page.isTruncated() != null
          && (!page.isTruncated() || page.nextContinuationToken() != null);
    }
    return !(response instanceof CompleteMultipartUploadResponse upload) || upload.eTag() != null;
  }
}
