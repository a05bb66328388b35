/** The command that keeps watchlists, and reports their changes. */
package coref.cli.watch;
