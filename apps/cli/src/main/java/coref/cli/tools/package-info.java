/**
 * The commands of the module {@code tools}. They generate a corpus, evaluate an assignment and run
 * benchmarks.
 */
package coref.cli.tools;
