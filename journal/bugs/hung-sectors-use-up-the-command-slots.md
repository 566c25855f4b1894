# A few sectors that time out disconnected a working local drive

**Found by** an independent tester (a model) of local drives.

**Symptom.** With p drives dead, eight sectors whose reads take 30 s disconnected a third drive in about two runs of three, and another volume's reads failed.

**Cause.** A connection had eight slots for long transfers. Eight hung reads held them all, every other request waited behind them, and the drive looked silent.
The reads that locate the sector could also be merged by the kernel, and then hung together.

**Fix.** If no command of a full pool has ended for 100 ms, the connection admits as many again, up to 64 long and 256 short ones. Their buffers are
touched only then. The engine marks the reads that locate a hung sector, and the driver keeps those out of batches.

**What remains.** More than 56 such sectors within 30 s on one connection still disconnect the drive.

**Cost.** Each connection has about 50 KiB more of slots. The speed was not measured; the path of a command reads the clock once more when the queue is full.

**Test.** `BlockDeviceTest.StalledCommandsKeepNoRequestFromTheDevice`, which fails without the further slots. The marking has no test of its own.
The tester's script passed four runs of four.
