package coref.inference.blocking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CandidateTest {
  @Test
  void rareKeysOutvoteCommonOnesAndComeFirstInWhateverOrderTheyArrive() {
    List<CandidatePairs> pairs = new ArrayList<>();
    pairs.add(new CandidatePairs(30, 400, new long[] {1, 2, 3}));
    pairs.add(new CandidatePairs(21, 4, new long[] {2}));
    pairs.add(new CandidatePairs(20, 4, new long[] {1, 2}));
    List<Candidate> best = Candidate.best(pairs);
    assertThat(best).map(Candidate::entity).containsExactly(2L, 1L);
    assertThat(best.get(0).keys()).containsExactly(20, 21, 30);
  }

  @Test
  void moreNamesakesAreTriedWhenNoneStandsOut() {
    long[] namesakes = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
    List<CandidatePairs> pairs = new ArrayList<>(List.of(new CandidatePairs(0, 11, namesakes)));
    assertThat(Candidate.best(pairs)).hasSize(10);
    pairs.add(new CandidatePairs(1, 2, new long[] {7}));
    pairs.add(new CandidatePairs(2, 2, new long[] {7}));
    assertThat(Candidate.best(pairs)).map(Candidate::entity).hasSize(5).startsWith(7L);
  }

  @Test
  void eachMismatchOfSignaturesTakesMoreVotes() {
    List<CandidatePairs> pairs = new ArrayList<>();
    pairs.add(new CandidatePairs(0, 6, new long[] {1, 2}, new byte[] {0, 1}));
    pairs.add(new CandidatePairs(1, 2, new long[] {3, 4, 5}, new byte[] {1, 2, 2}));
    pairs.add(new CandidatePairs(2, 3, new long[] {5}, new byte[] {2}));
    assertThat(Candidate.best(pairs)).map(Candidate::entity).containsExactly(5L, 3L, 1L);
  }

  @Test
  void besideACandidateThatStandsOutNoOneKeyOutweighsAMismatch() {
    List<CandidatePairs> pairs =
        new ArrayList<>(List.of(new CandidatePairs(0, 2, new long[] {1}, new byte[] {1})));
    assertThat(Candidate.best(pairs)).hasSize(1);
    for (long key = 1; key <= 3; key++) {
      pairs.add(new CandidatePairs(key, 2, new long[] {2}));
    }
    assertThat(Candidate.best(pairs)).map(Candidate::entity).containsExactly(2L);
  }

  @Test
  void anOutdatedSignatureUnderOneKeyDoesNotCount() {
    List<CandidatePairs> pairs = new ArrayList<>();
    pairs.add(new CandidatePairs(0, 6, new long[] {1}, new byte[] {0}));
    pairs.add(new CandidatePairs(1, 7, new long[] {1}, new byte[] {4}));
    assertThat(Candidate.best(pairs)).hasSize(1);
  }

  @Test
  void eachBitOfDoubtTakesTwiceTheVotes() {
    byte[] evidence = {PairEvidence.of(0, 5), PairEvidence.of(0, 6), PairEvidence.of(0, 6)};
    List<CandidatePairs> pairs = new ArrayList<>();
    for (long key = 0; key < 2; key++) {
      pairs.add(new CandidatePairs(key, 4, new long[] {1, 2, 3}, evidence));
    }
    assertThat(Candidate.best(pairs)).map(Candidate::entity).containsExactly(1L);
    for (long key = 2; key < 4; key++) {
      pairs.add(new CandidatePairs(key, 4, new long[] {3}, new byte[] {evidence[2]}));
    }
    assertThat(Candidate.best(pairs)).map(Candidate::entity).containsExactly(3L);
  }

  @Test
  void theBestCandidateWithoutDoubtIsScoredHoweverCrowdedItsOneKeyIs() {
    byte[] evidence = {PairEvidence.of(0, 0), PairEvidence.of(0, 1)};
    CandidatePairs namesakes = new CandidatePairs(0, 500, new long[] {1, 2}, evidence);
    assertThat(Candidate.best(List.of(namesakes))).map(Candidate::entity).containsExactly(1L);
  }

  @Test
  void oneRareKeyIsEnoughBesideACandidateThatSharesMany() {
    List<CandidatePairs> pairs = new ArrayList<>();
    for (long key = 0; key < 8; key++) {
      pairs.add(new CandidatePairs(key, 2, new long[] {1}));
    }
    pairs.add(new CandidatePairs(8, 3, new long[] {2}));
    pairs.add(new CandidatePairs(9, 20, new long[] {3}));
    assertThat(Candidate.best(pairs)).map(Candidate::entity).containsExactly(1L, 2L);
  }
}
