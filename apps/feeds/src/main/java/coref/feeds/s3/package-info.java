/** Objects in S3, or in a store with its API. */
package coref.feeds.s3;
