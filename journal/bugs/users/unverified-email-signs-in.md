# An unverified address signed in as an analyst

**Found by** an independent test of the clients.

**How it showed.** Behind the shipped configuration of Apache httpd, an account that gave an analyst's address with `email_verified: false` had her rights.

**Cause.** The configuration required only a valid user.

**Fix.** It refuses that claim. It does not require `true`, since some providers omit the claim. It also sends `X-Forwarded-Proto`, without which the links of the reconciliation manifest began with `http`.

**Test.** The case `unverified-email-signs-in`.
