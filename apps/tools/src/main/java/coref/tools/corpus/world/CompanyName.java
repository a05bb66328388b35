package coref.tools.corpus.world;

/**
 * A company's name in full, such as "Apex Roofing Holdings Ltd".
 *
 * @param trade may be empty
 * @param sister what tells it from the others of its group; empty for the main company
 */
public record CompanyName(
    WordSpellings brand, WordSpellings trade, WordSpellings sister, WordSpellings legalForm) {}
