# The good blocks of a member's other disk were ignored and overwritten

**Found by** independent testers (models) of damage, of histories and of the membership.

**Symptom.** Two members were replaced while a survivor had one bad sector. The old disks returned intact, and the row's blocks stayed bad. Their return also made rows unreadable that only the replacements held.

**Cause.** Every damage mark made its row dirty on the member's alternate, every lost mark did so on all alternates, and both invalidated the row on the target of a copy. No window read those disks.

**Fix.** Marks no longer invalidate other disks; only a discard, or the end of placeholders, does. A window that cannot complete a row reads the target of the copy and the alternates as further
sources, verifies the result like any other, and repairs the members. After each change of a session, the walker verifies the rows that have lost marks and no repair mark.

**Cost.** A window with an undecodable row opens each alternate that holds the row. One that hangs delays such windows by at most a fifth of their time. Not measured.

**Tests.** `OtherDiskTest.*`.
