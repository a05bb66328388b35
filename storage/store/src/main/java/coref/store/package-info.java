/**
 * Durable storage, as interfaces that local files and a cluster both implement. {@link Storage} has
 * three parts: the ingest log, immutable blobs, and the pointer to the newest snapshot. The formats
 * are specified in docs/storage-format.md.
 */
package coref.store;
