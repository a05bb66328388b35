/**
 * What long work has finished, so that a failed attempt or a new distributor need not repeat it.
 */
package coref.distributor.checkpoint;
