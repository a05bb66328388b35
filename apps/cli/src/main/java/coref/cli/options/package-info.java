/** The options that several commands share. docs/commands.md describes them for users. */
package coref.cli.options;
