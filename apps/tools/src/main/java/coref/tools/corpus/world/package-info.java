/**
 * Who exists in a generated corpus: people and companies, with their names, addresses and
 * histories. Nothing is stored. Every fact is a function of the seed and of whom it is about, so
 * any one can be computed alone.
 */
package coref.tools.corpus.world;
