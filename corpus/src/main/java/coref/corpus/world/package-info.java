/**
 * Who exists: people and companies, their names, homes and histories. Nothing is stored. Every fact
 * is a function of the seed and of whom it is about, so any can be had alone.
 */
package coref.corpus.world;
