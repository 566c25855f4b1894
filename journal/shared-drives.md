# A pod's sets share its blank drives

## Problem

A spare belongs to one set, which writes its superblock several times a second so that other sets leave it alone. A pod of 13 sets on 14 servers has 12 blank drives.
With one spare for each set, a second dead drive in a set found no spare while 11 were idle. And a spare replaces any member that is absent for 60 s, so each
reboot would have started 12 rebuilds of 7.68 TB.

## Who decides

| Option | Outcome |
|---|---|
| A manager assigns drives | Rejected with [the manager](no-manager.md). |
| The engine's `SparePool` takes drives that it has not reserved | Rejected. It would need the other sets' statuses, which come over HTTP, and a second path for claims in the code that can lose data. |
| `ecvold` calls `disk replace` | Rejected. That command is for an operator: it also replaces a member that has returned in the meantime. |
| **`ecvold` adds a spare when a member is due, and removes it if unused** | Chosen. The engine only reports `needs_spare`. Every check of a spare applies unchanged, and an outdated view wastes only time. |

The first version returned only the spare that the same process had borrowed, so as not to undo an operator's `disk add-spare`. A tester restarted controllers while members
died and returned, and once a pod did not reach "healthy and without spares". That run's logs were lost, but a restart between the borrowing and the return does leave a spare
behind, and a set with a spare rebuilds at every reboot. The rule now uses only the status: a drive of the pod is a spare only while a member needs it.

## A dead drive or a reboot

The controller probes the other drives of the member's server. The first rule was "the member is given up, and its server answers". It is wrong at the end of
every reboot of over 60 s, because the disk servers start one after another. So the server must have answered for the whole `spare_timeout`. Silence adds up
across short returns, or a server in a boot loop would never be replaced. A set without redundancy does not wait for a reboot: a needless rebuild costs less than its data.

## Which drive

`ecvol fleet plan` lets set i omit the servers i - 2 and i - 1. After the loss of server j, the sets before j must all take the drive on one of these, and the sets
after it the other. So no fixed preference works, and "any server without a member" leaves some sets with two members on one server. Each controller therefore
reads the other sets' statuses and computes the same bipartite matching, in the order of redundancy. That also reserves the last drives for the sets
in most danger. A unit test rebuilds each of 14 servers in two orders without a doubled server.

A set ignores the others after it has waited for `server_timeout`, because a set may be unable to use its assigned drive.

## The file does not know the borrowed drives

A set's `disks` are its first members. An independent test found two outages from that, both for a controller without a record of its set:

- A bay of set0 got a new drive, which set1 borrowed. A reinstalled controller of set0 then saw two sets and served neither, and `fleet status` still exited with 0.
- `fleet plan` put a new set on a drive that set0 had borrowed. The new set's controllers joined set0, and one took it over on a port that no agent asks. Writes stopped for 6.5 s.

| Option | Outcome |
|---|---|
| `fleet plan` draws the UUID, and the file has it | Rejected. A second `fleet format` on replaced drives would create another set with the same UUID, and the same identities of volumes. |
| **Ask the set's other controllers at the start, or else take the set on k or most of the listed disks** | Chosen. The first works however many members have moved, and the second while no controller serves. A majority alone failed where `disks` also lists many blank drives. |

`fleet plan` now asks the sets for their members, and `fleet status` fails for a controller that is down or unavailable.

## Left out

- **Slowing the rebuilds of safer sets.** By the computed link limits at the peak, one rebuild alone reaches 0.50 GB/s and each of twelve 0.45. Holding eleven back would gain the twelfth 10%.
- **Starting nothing while more than p servers are silent.** Three retired servers that are still in the file would end all repairs. A set with more than p lost members replaces none anyway.
- **Copying a failing drive,** and moving a member off a server that has two. Both need `disk replace`.
- **Erasing a replaced drive that returns.** It may hold the only copy of a damaged row.
