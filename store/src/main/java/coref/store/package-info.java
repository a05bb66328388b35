/** The log, segments, epochs and snapshots, on local files. */
package coref.store;
