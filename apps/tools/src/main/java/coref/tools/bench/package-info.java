/**
 * Benchmarks the service from outside. {@link MainJobBenchmark} feeds it days of mentions while
 * queries run, times the catch-up, and checks the answers. {@link Baseline} lists the searches that
 * ours is compared with.
 */
package coref.tools.bench;
