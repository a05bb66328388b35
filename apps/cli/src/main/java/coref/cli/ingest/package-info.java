/** The command that sends mentions to a service: its inputs, their lines, and the rejects. */
package coref.cli.ingest;
