ecvol_add_test(backup ecvol_backup)
