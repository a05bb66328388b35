/**
 * The {@code coref} command. {@link Main} lists the subcommands, which only parse options and call
 * the other modules.
 */
package coref.cli;
