# Concurrent lists keep guests from connecting

**Found by** an independent test by a model, on a loaded machine. It was not new, but the [time slices](agents-that-start-together-depose-the-controller.md) halved the number of clients that it took.

**How it showed.** With 4,096 volumes, 128 clients that repeated an admin list, or 600 that repeated `NBD_OPT_LIST`, made an open through the agent fail after 20 s. After a restart, a guest's write waited for 46 s, until the lists stopped.

**Cause.** All operations shared one queue. A list takes milliseconds, and an open needs several turns, so its handshake timed out and began again.

**Fix.** Lists of all volumes have a queue of their own. In the same three cases an open then took 0.05 to 0.19 s, and the write across a restart 1.5 to 1.8 s.

**Test.** `ListBurstTest.OperationOnOneVolumeDoesNotWaitForTheQueuedLists`.
