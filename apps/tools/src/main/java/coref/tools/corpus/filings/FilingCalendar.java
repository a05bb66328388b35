package coref.tools.corpus.filings;

import coref.tools.corpus.world.BasePeriod;

/** Numbers all mentions in the order of filing: the base, which is day 0, and then each day. */
public record FilingCalendar(long baseMentions, long dayMentions) {

  public long start(int day) {
    return day == 0 ? 0 : baseMentions + (day - 1) * dayMentions;
  }

  public long size(int day) {
    return day == 0 ? baseMentions : dayMentions;
  }

  public int dayOf(long mention) {
    return mention < baseMentions ? 0 : 1 + (int) ((mention - baseMentions) / dayMentions);
  }

  int dateOf(long mention) {
    return mention < baseMentions
        ? BasePeriod.FIRST_DAY
            + (int) (mention * (BasePeriod.LAST_DAY - BasePeriod.FIRST_DAY) / baseMentions)
        : BasePeriod.LAST_DAY + dayOf(mention);
  }
}
