# A standby delayed the errors of an outage until the request timeout

**Found by** an independent test by a model, on 5.0.0. The project's checker had allowed any wait through an agent during an outage.

**Symptom.** With a standby and p + 1 full or failing disks, a write through the agent got its error after 38 to 40 s, with a request timeout of 40 s. Without the standby it took under 5 s.

**Cause.** There were two.

- The standby could read the full disks, so it promised a new term on the others. That deposed the controller, and its own takeover failed. No controller was left to answer.
- Disks whose errors end the connection came back every 0.2 s. No outage lasted for a lease, so the standby never took over. But it said that it was able to, and the agent held each error or repeated its request.

**Fix.** The checkpoint lists the members whose disks have answered with `EIO` or `ENOSPC`, and a standby counts them neither for a displacement nor for its readiness. A controller whose outage has ended twice in 2 s tells the agent that its errors are final.

**Rejected, without a trial.** Failing requests in the agent when every takeover has failed would also fail them during a takeover that only needs a second attempt. Keeping `can_serve` set beyond p failing disks would miss p dead disks and one full one.

**Not covered.** A disk that answers writes with `EPERM` looks like one that a standby has reserved, so it is not listed.

**Test.** `StandbyTest.LeavesAControllerAloneWhoseOutageItCouldNotEnd` and `test_error_of_an_outage_comes_from_the_controller`. The checker now applies the 5 s through an agent too, except around a fault of a controller or a worker.
