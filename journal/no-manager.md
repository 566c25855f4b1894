# A fleet without a manager, a node service or etcd

## Problem

With local drives, a kernel update of a storage server stops its 300 volumes. Release 4.0.0 could already run a set with each member on another server: on
12 network namespaces with disks of 128 MiB, a killed server stopped its own set's writes for 1.3 to 1.4 s. But its only network disk was the test disk, which
serves files to anyone, and nothing knew which disks fail together. A spare on another member's server was used, and the status still said `OK`.

The target is 32 servers, 10,000 volumes and 200 VM hosts.

## Options

| Option | For | Against |
|---|---|---|
| Three managers with etcd, and a node service on each server | One API, an inventory and a scheduler for 300 servers. A prototype listed 80,000 keys through etcd's JSON gateway in 2.3 s. | Three more kinds of process to install, secure and upgrade. A second record of who owns what, which can disagree with the disks. A watch hung on a member without a quorum unless it had a special header, and the gateway cannot tell client certificates apart. |
| A consensus protocol of our own | No dependency | The most code that can lose data, for state that the sets hold already |
| **The sets hold the truth, and files list them** | Nothing central can fail. systemd starts the processes. | No automatic placement of controllers. A listing has to ask every set. |

A set's disks already decide its controller, its members and each volume's writer, and the claim of a blank drive is atomic: one drive was given to two sets at
once 40 times, and exactly one got it each time. A manager could therefore only have cached those facts, and repeated commands that the controllers must check
anyway. At 27 sets, asking all of them is cheap. The third option was chosen.

## The disk server

| Option | Outcome |
|---|---|
| Give `ecvol-disk` a block device as its file | Rejected. Its reads and writes block their thread, and its reservation is a lock around them. A hung drive would hang the process, and a killed one could write after its successor. |
| **Forward each NBD connection to one connection of the block device driver** | Chosen. The driver's reservation, helper process and classification of errors apply unchanged, and the contract tests of a disk run on the result. |

The programs share the threads, the options, the NBD server and the export names. `ecvol-diskd` stores no reservation key: each session reserves anew, and
the exclusive open waits for the writes of a previous process. It does not hold the device between reservations, because a descriptor of a removed drive would then
outlive that drive's return.

Three things did not carry over by themselves:

- The NBD server told an export about a closed connection only after its requests had ended. On a hung drive, each probe would have left its requests behind.
  `NbdExport::abandon_requests()` closes the driver's connection, which then refuses new ones until the drive has answered.
- A controller cannot see a remote drive's second device node, so `ecvol-diskd` makes that check before it confirms a reservation.
- NBD has no flag for a read that the kernel must not merge with its neighbours. That remains a difference from a local drive.

## TLS

The [measurements](../docs/servers.md#the-key) show 0.6 s of CPU time for each GB at each end, and a fifth to two fifths of the plain rate on one thread. The slowest
of the three bulk runs reached 0.59 GB/s. That is more than AES-GCM alone should take, but it was not profiled, and kernel TLS was not tried. There is no
option for plain text: at the peak the cost computes to four cores of a controller.

## The limit for a server

A server may hold p members, and not only one, so that three servers can run 4+2. A disk may always be replaced on its own server. Otherwise a set that was forced onto
one server could never use a spare. A spare is refused when it is needed and not when it is added, because it can always replace a member of its own server.

The claim records a new disk's server. If only its first session did, two dead members could get two spares of one server back to back.
