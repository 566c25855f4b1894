ecvol_add_test(daemon ecvol_daemon)
