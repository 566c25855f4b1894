# The admin client failed on IPv6 literals

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** `ecvol --socket` reached neither `http://[fd00::1]:9809` nor `https://[::1]:8809`. With such addresses in `controllers`, the hand-over and the failback found no standby.

**Cause.** cpp-httplib 0.11.4 accepts only digits and colons between a URL's brackets. It also sends every host as the TLS server name, and GnuTLS refuses an IPv6 literal there.

**Fix.** The client gets the host and the port separately, and sends no server name for an IPv6 literal. The certificate must still name the address. For that, the programs now link to libssl directly, and not only through cpp-httplib.

**Test.** `test_admin_client_reaches_ipv6_literals` failed without the fix.
