/** Tells the operating system which parts of a file will be read. */
package coref.store.pagecache;
