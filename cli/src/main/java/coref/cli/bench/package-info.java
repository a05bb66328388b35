/**
 * The main job as an outside client sees it: {@link coref.cli.bench.MainJob} feeds days of mentions
 * to a running service while analysts ask, times the catch-up, and checks what it was told.
 */
package coref.cli.bench;
