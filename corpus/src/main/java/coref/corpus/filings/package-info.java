/** Who is named in which filing, and how a clerk writes them down. */
package coref.corpus.filings;
