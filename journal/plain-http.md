# Plain HTTP beyond loopback needs the operator's word

**The problem.** With `--host` and no certificate, tokens and records crossed the network in clear, and the
deployment guide's own commands did just that. We found it by reading. Nothing was measured.

| option | verdict |
| --- | --- |
| Warn at the start | Nobody reads the log of a service that works |
| HTTPS by default, with a certificate derived from the secret, as between nodes | No browser or client trusts it, so users would learn to switch verification off |
| Allow private address ranges | An office or a cloud network is private, and many can read it |
| Refuse to start, unless there is a certificate or the operator allows plain HTTP | Chosen. It costs each such installation one setting at the upgrade |

The commands check before a node or a service writes anything. A check in the gateway would have been in one place, but a
node's gateway is a child process: it would have been restarted for ever, with the reason in a log.
A name counts as loopback only if all of its addresses are.
