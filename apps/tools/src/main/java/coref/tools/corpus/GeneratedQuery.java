package coref.tools.corpus;

import coref.model.mentions.Mention;

/**
 * An analyst's question about a mention of the base.
 *
 * @param byName whether it is a search for the mention's name and type, or a look-up of its id
 */
public record GeneratedQuery(Mention mention, boolean byName) {}
