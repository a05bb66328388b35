/**
 * The parameters of a generated corpus. The same {@link CorpusSpec} always gives the same mentions.
 */
package coref.tools.corpus.spec;
