package coref.model.text;

import java.util.List;
import java.util.Set;

/**
 * Words for a role or for a name's absence. A chain's branches and a role have the same pattern of
 * addresses, so among companies only such a word tells "Cash Customer" from "Deutsche Bahn".
 */
public final class RoleWords {
  private static final Set<String> WORDS =
      Set.of(
          """
          not no none unknown unnamed unidentified unlisted undisclosed unspecified anonymous name
          withheld redacted confidential missing pending various miscellaneous misc sundry vacant
          owner owners occupant occupier resident tenant landlord proprietor taxpayer holder bearer
          customer client vendor supplier payee employer employed applicant
          customers clients vendors suppliers tenants occupants residents creditor creditors debtor
          debtors buyer purchaser seller lessee lessor licensee consignee consignor recipient payer
          beneficiary claimant defendant respondent shareholder subscriber subcontractor bidder
          unassigned unallocated unavailable undefined undetermined unregistered deleted dummy
          placeholder tba tbc tbd
          nicht ohne keine unbekannt diverse eigentumer eigentuemer inhaber mieter kunde lieferant
          non inconnu divers proprietaire locataire fournisseur
          desconocido varios propietario titular cliente proveedor desconhecido proprietario sconosciuto
          onbekend eigenaar klant ukendt ukjent okand nieznany sobstvennik
          """
              .split("\\s+"));

  private RoleWords() {}

  /** Takes a name's normalized words. One of them is no proof, as "Ann's Customer Care" shows. */
  public static boolean anyIn(List<String> words) {
    return words.stream().anyMatch(WORDS::contains);
  }
}
