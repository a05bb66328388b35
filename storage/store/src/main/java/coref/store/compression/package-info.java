/** Compression of bytes that travel between machines. */
package coref.store.compression;
