# Any listed address could refuse or repeat an agent's request

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** A standby with other TLS settings, or another set's controller at a former standby's address, failed opens and running writes. The other set could also supply its own volume of the name. With two addresses of one controller, each request of over 0.5 s was repeated until it failed.

**Cause.** The agent knew controllers only by their addresses, and took the first refusal as final.

**Fix.** Each handshake begins with `kOptController`, whose reply has the set's UUID and the active term. An exchange goes only to the expected set, a refusal counts only from an active controller, and the term tells a second address from a successor.

**Test.** `tests/e2e/test_listed_addresses.py` and `ControllerSearchTest`.

**Cost.** One round trip in each handshake. The agent needs a controller of 6.0.0, and says so.
