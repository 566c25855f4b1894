ecvol_add_test(admin ecvol_admin ecvol_io)
