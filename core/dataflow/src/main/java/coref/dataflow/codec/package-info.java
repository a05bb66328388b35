/**
 * The binary encoding and the hashes that all rows and messages use. Stored data depends on both,
 * so they must not change.
 */
package coref.dataflow.codec;
