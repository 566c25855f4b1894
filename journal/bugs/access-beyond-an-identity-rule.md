# An identity learned of and changed other tenants' volumes

**Found by** an independent test by a model, on 5.0.0, for the first part.

**Symptom.** During a rollback, a refusal named another tenant's volume and snapshot. A host that a rule restricted to some volumes could still evict and detach the clients of all.

**Cause.** The controller opened the volume before it authorized the client. The admin API checked only the role.

**Fix.** The client is authorized first. A restricted host needs the right to write the volume, or every volume for `--host`.

The other documented defaults stay, because each is what its setting says: anonymous access on loopback, the socket's group, a `host` certificate without a rule, shell patterns, and a monitoring listener that is off unless configured. A removed key still keeps its open connections, and `access.revoked_identities` closes them.

**Test.** `test_refusal_during_a_rollback_reveals_nothing` and `test_host_with_an_identity_rule_changes_only_the_attachments_of_its_volumes`.
