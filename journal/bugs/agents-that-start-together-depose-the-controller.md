# Hundreds of agents that start together can depose the controller

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** With 4,096 volumes, 300 idle agents started at once. Within 25 s the term rose from 2 to 6, and a client got EIO after 21 s. These numbers are from a busy machine.

**Cause.** Each agent asks for its host's attachments every 10 s. `list_host_entries` copies every volume for that on the control thread, which also renews the lease. `NBD_OPT_LIST` does the same.

**Open.** No fix has been tried. The other threads could read a shared, immutable list.

**Test.** None: the fault is CPU time, which the simulator does not model, and its size depends on the machine.
