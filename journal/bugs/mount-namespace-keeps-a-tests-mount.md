# Another process's mount namespace keeps a test's mount

**Found by** one failure of `BadSectorTest.DriveWithoutAReadableBlockIsUnavailable`, whose `nbdfuse` did not exit within 30 s while tests of VM hosts ran beside it.

**Cause.** `unshare --mount` copies every mount, and `umount` leaves that copy, which kept the FUSE file system alive. Starting such namespaces during the test reproduced it at the first attempt.

**Fix.** The test removes its mount point, which detaches the copies too. It then passed beside the same namespaces. `test_ext4.py` also relies on the end of its mounts, and does the same.
