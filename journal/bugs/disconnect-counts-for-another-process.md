# `NBD_CMD_DISC` counted for another process of the same name

**Found by** an independent tester (a model) of the clients, with QEMU and HAProxy.

**Cause.** The processes of one guest on one host have one name, and the exit of any of them ended that name's fence or hold.

| Symptom | Fix | Cost | Test in `tests/e2e/test_writer_fences.py` |
|---|---|---|---|
| A guest was started twice, and the second process migrated away. The first then overwrote the destination. | A process that may have a predecessor leaves a provisional fence when it exits. | The fence stays listed, like a dead host's. | `test_duplicate_stays_refused_when_its_successor_migrates_away` |
| An abandoned grow released the volume of an idle guest. | A resize stores a guest without a connection as [`growing_client`](online-grow-releases-the-writer.md). Ignoring connections without a request did not stop the tester's script. | If no grow follows, that guest stays the writer after its exit. | `test_abandoned_grow_does_not_release_the_volume_of_an_idle_guest` |
| After a cancelled second start, the guest's exit did not release the volume. | The second process's exit undoes its start notification, if only the writer's connection remains. | None | `test_exit_releases_the_volume_after_a_cancelled_second_start` |
| The controller restarted during a migration on one host. The source's exit released the volume, and the destination was refused as a fenced guest at a new address. Release 3.0.0 served it. | The attribute `guest_host` keeps the name of the guest that released the volume, which needs no start notification. | About 30 bytes while no guest writes | `test_guest_migrates_on_its_host_through_a_restart_beside_an_old_fence` |

**What remains.** The first fix needs the second process's original connection, like [every detection of a duplicate](duplicate-guest-overwrites-its-successor.md).
