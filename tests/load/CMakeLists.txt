ecvol_add_test(load ecvol_load)
