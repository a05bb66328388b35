/**
 * What is asked of one pass over the shards, and what comes of it. Nearly every epoch is one pass.
 * It takes more if its mentions do not fit in memory at once, or if it has kept failing.
 */
package coref.inference.pass;
